package io.isoproof.coordinator.sweep;

import static java.util.Objects.requireNonNull;

import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.coordinator.supervisor.CheckerMessage.ListDigests;
import io.isoproof.coordinator.supervisor.CheckerMessage.ListIncompleteKeys;
import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.generator.KeySpace;
import io.isoproof.workload.generator.RangeKeys;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells each cluster's sweep what to read: which keys are recent, which digests the checker expects
 * for the others, and which keys are incomplete. Clusters that ask at the same time share one query
 * to the checker. Owned by the event loop.
 */
public final class SweepPlan {
  /** Clusters share the count of recent keys, but each gets at least this fraction of it. */
  private static final int MAX_RECENT_KEY_DIVISOR = 10;

  final KeySpace keySpace;
  private final RunContext context;
  private final CheckerSupervisor checker;
  private final Map<String, Throttle> throttleByFormat = new HashMap<>();
  private Map<Integer, Long> firstKeyByCluster = new TreeMap<>();
  private CompletableFuture<Optional<CheckerMessage>> nextListing = new CompletableFuture<>();
  private @Nullable CompletableFuture<Optional<CheckerMessage>> digests;

  /** A key is older if it had retired at this invocation total. */
  private long retiredTotal;

  public SweepPlan(RunContext context, CheckerSupervisor checker) {
    this.context = context;
    this.checker = checker;
    TestConfiguration.WorkloadSection workload = context.getConfiguration().workload();
    keySpace = new KeySpace(workload.options(), workload.workerCount(), 0, context.countClusters());
  }

  /**
   * Chooses the older keys at the first call. Returns whether the query for their digests has
   * ended.
   */
  boolean pollDigests(long invocationTotal) {
    if (digests == null) {
      double recentPeriod =
          (double) context.host().getRecentKeyCount()
              * keySpace.getRotationPeriod()
              / keySpace.getSlotCount()
              / Math.min(context.countClusters(), MAX_RECENT_KEY_DIVISOR);
      retiredTotal =
          context.getConfiguration().sweepAllNodes()
              ? 0
              : Math.max(0, invocationTotal - (long) recentPeriod);
      digests =
          retiredTotal == 0
              ? CompletableFuture.completedFuture(Optional.empty())
              : checker.startQuery(
                  (requestId, batchCounts) ->
                      new ListDigests(requestId, batchCounts, retiredTotal, invocationTotal));
    }
    return digests.isDone();
  }

  KeySelection selectRecentKeys(long invocationTotal, int shareIndex, int shareCount) {
    return new KeySelection.Recent(retiredTotal, invocationTotal, shareIndex, shareCount);
  }

  List<Integer> listOlderRanges() {
    int count = retiredTotal == 0 ? 0 : new RangeKeys(keySpace, retiredTotal).countRanges();
    return IntStream.range(0, count).boxed().toList();
  }

  KeySelection selectOlderKeys(int clusterIndex, List<Integer> ranges) {
    return new KeySelection.Older(
        retiredTotal,
        ranges,
        requireNonNull(digests)
            .getNow(Optional.empty())
            .map(answer -> ((CheckerMessage.DigestsListed) answer).digests())
            .map(expected -> expected.selectCluster(clusterIndex).selectRanges(Set.copyOf(ranges)))
            .orElse(null));
  }

  /** Returns the cluster's incomplete keys from {@code firstKey} on, or empty if no checker can. */
  CompletableFuture<Optional<CheckerMessage.IncompleteKeys.Page>> requestPage(
      int clusterIndex, long firstKey) {
    firstKeyByCluster.put(clusterIndex, firstKey);
    return nextListing.thenApply(
        answer ->
            answer.map(
                keys -> ((CheckerMessage.IncompleteKeys) keys).pageByCluster().get(clusterIndex)));
  }

  /** Sends the requests for pages, once the checker has answered the previous query. */
  public void sendRequests() {
    if (!firstKeyByCluster.isEmpty() && !checker.hasQuery()) {
      Map<Integer, Long> firstKeys = firstKeyByCluster;
      var _ =
          checker
              .startQuery(
                  (requestId, batchCounts) ->
                      new ListIncompleteKeys(requestId, batchCounts, firstKeys))
              .thenAccept(nextListing::complete);
      firstKeyByCluster = new TreeMap<>();
      nextListing = new CompletableFuture<>();
    }
  }

  /** Prints a message that every cluster has, at most once in 10 s. */
  void printProgress(String format, Object argument) {
    if (throttleByFormat
        .computeIfAbsent(format, _ -> context.createThrottle(Duration.ofSeconds(10)))
        .tryAcquire()) {
      context.printMessage(format.formatted(argument));
    }
  }
}
