package io.isoproof.coordinator.sweep;

import static java.util.Objects.requireNonNull;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.ConvergenceSampled;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.ClusterNames;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The {@link SweepSample} of each cluster. A cluster that cannot be swept is excluded, so that a
 * lost write in another is still proven. The run cannot pass then. Owned by the event loop.
 */
public final class SweptClusters {
  private final RunContext context;
  private final List<SweepSample> samples;
  private final Set<Integer> excludedIndexes = new HashSet<>();
  private Optional<String> firstExclusion = Optional.empty();

  public SweptClusters(RunContext context, Predicate<String> isNodeExempt, RunLog predecessorLog) {
    this.context = context;
    samples =
        IntStream.range(0, context.getConfiguration().database().countClusters())
            .mapToObj(index -> new SweepSample(context, index, isNodeExempt, predecessorLog))
            .toList();
  }

  SweepSample getSample(int clusterIndex) {
    return samples.get(clusterIndex);
  }

  List<Integer> listIncludedIndexes() {
    return IntStream.range(0, samples.size()).filter(this::isIncluded).boxed().toList();
  }

  boolean isIncluded(int clusterIndex) {
    return !excludedIndexes.contains(clusterIndex);
  }

  /** Excludes the clusters that have {@code failure}. Returns it if no cluster would remain. */
  Optional<String> excludeClusters(Set<Integer> clusterIndexes, String failure) {
    if (clusterIndexes.containsAll(listIncludedIndexes())) {
      return Optional.of(failure);
    }
    excludedIndexes.addAll(clusterIndexes);
    String description = "in " + ClusterNames.describeClusters(clusterIndexes) + ", " + failure;
    context.printMessage(description);
    firstExclusion = firstExclusion.or(() -> Optional.of(description));
    return Optional.empty();
  }

  /** Returns why the sweep lacks a cluster, if it does. */
  public Optional<String> findExclusion() {
    return firstExclusion;
  }

  /**
   * Fails the nodes that have answered no read and are not ready. A standby may refuse the sweep's
   * reads, but only a broken node fails its readiness check.
   */
  public void checkUnsampledNodes(Function<Set<String>, List<String>> awaitUnreadyNodes) {
    Map<String, Runnable> failureByName = new HashMap<>();
    for (int clusterIndex : listIncludedIndexes()) {
      SweepSample sample = getSample(clusterIndex);
      sample
          .findUnsampledNodes()
          .forEach(
              (name, node) ->
                  failureByName.put(name, () -> sample.addFailure(node, "is not ready")));
    }
    if (!failureByName.isEmpty()) {
      awaitUnreadyNodes
          .apply(failureByName.keySet())
          .forEach(name -> requireNonNull(failureByName.get(name)).run());
      appendToLog();
    }
  }

  void appendToLog() {
    context
        .log()
        .appendRecord(
            new ConvergenceSampled(
                context.getWallTimeMillis(),
                samples.stream().mapToLong(SweepSample::getKeyCount).max().orElseThrow(),
                samples.stream().flatMap(SweepSample::streamNodeSamples).toList(),
                samples.stream().flatMap(SweepSample::streamExemptNames).toList()));
  }
}
