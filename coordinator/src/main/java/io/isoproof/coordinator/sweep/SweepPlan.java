package io.isoproof.coordinator.sweep;

import static java.util.Objects.requireNonNull;

import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.coordinator.supervisor.CheckerMessage.ListDigests;
import io.isoproof.coordinator.supervisor.CheckerMessage.ListIncompleteKeys;
import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.coordinator.supervisor.RecorderSupervisor;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.coordinator.supervisor.WorkerSupervisor;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.generator.KeyLayout;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells each cluster's sweep what to read: which keys are recent, which digests the checker expects
 * for the others, and which keys are incomplete. Clusters that ask at the same time share one query
 * to the checker. Owned by the event loop.
 */
public final class SweepPlan {
  /** Clusters share the count of recent keys, but each gets at least this fraction of it. */
  private static final int MAX_RECENT_KEY_DIVISOR = 10;

  final KeyLayout keyLayout;
  private final RunContext context;
  private final CheckerSupervisor checker;
  private final RecorderSupervisor recorders;
  private final WorkerSupervisor workers;
  private final Map<String, Throttle> throttleByFormat = new HashMap<>();
  private Map<Integer, Long> firstKeyByCluster = new TreeMap<>();
  private CompletableFuture<Optional<CheckerMessage>> nextListing = new CompletableFuture<>();
  private @Nullable Supplier<Optional<InvocationCounts>> recordedCounts;
  private @Nullable CompletableFuture<Optional<CheckerMessage>> digests;

  /** A key is older if it had retired at these counts. */
  private InvocationCounts retiredCounts = InvocationCounts.ZERO;

  /**
   * The ranges of the older keys, in the order of their writes, each with its index in that order.
   */
  private final Map<Integer, Integer> indexByOlderRange = new LinkedHashMap<>();

  public SweepPlan(RunContext context, Supervisors supervisors) {
    this.context = context;
    checker = supervisors.checker();
    recorders = supervisors.recorders();
    workers = supervisors.workers();
    TestConfiguration.WorkloadSection workload = context.getConfiguration().workload();
    keyLayout =
        new KeyLayout(workload.options(), workload.workerCount(), 0, context.countClusters());
  }

  /** Starts to choose the older keys and to get their digests, unless that has begun. */
  void requestDigests() {
    if (recordedCounts == null) {
      recordedCounts = recorders.requestInvocationCounts();
    }
  }

  boolean hasChosenOlderKeys() {
    return digests != null;
  }

  /** Returns whether the query for the digests has ended, with or without an answer. */
  boolean hasDigests() {
    return digests != null && digests.isDone();
  }

  /** Readers start while the database settles. On one machine, no list crosses a network. */
  private void startReadersIfLarge(InvocationCounts counts) {
    long readCount = keyLayout.countKeys(counts) * context.getPlacement().nodes().size();
    int processCount = context.getConfiguration().workload().processCount();
    if (context.host().getManifest().usesFleet()
        && context.getConfiguration().database().managesNodes()
        && readsOlderKeysOnEveryNode()
        && readCount / processCount >= context.host().getMinReadCountForReaders()) {
      context.printMessage("starting a reader beside each node");
      workers.getReaders().startReaders();
    }
  }

  private void chooseOlderKeys(InvocationCounts counts) {
    startReadersIfLarge(counts);
    retiredCounts =
        keyLayout.rewindCounts(
            counts,
            (double) context.host().getRecentKeyCount()
                / Math.min(context.countClusters(), MAX_RECENT_KEY_DIVISOR));
    keyLayout
        .listRetiredRanges(retiredCounts)
        .forEach(range -> indexByOlderRange.put(range, indexByOlderRange.size()));
    digests =
        indexByOlderRange.isEmpty()
            ? CompletableFuture.completedFuture(Optional.empty())
            : checker.startQuery(
                (requestId, batchCounts) ->
                    new ListDigests(requestId, batchCounts, retiredCounts, counts));
    var _ = digests.thenAccept(answer -> answer.ifPresent(this::printDigestCounts));
  }

  /** Keys outside the digests are recorded as lists, which explains a slow sweep. */
  private void printDigestCounts(CheckerMessage answer) {
    if (answer instanceof CheckerMessage.DigestsListed(_, var expected) && expected != null) {
      List<Integer> ranges = listOlderRanges();
      context.printMessage(
          "the checker has digests for %d of %d key ranges, which exclude %d keys"
              .formatted(
                  expected.selectRanges(Set.copyOf(ranges)).digests().size(),
                  context.countClusters() * ranges.size(),
                  expected.digests().stream()
                      .mapToLong(digest -> digest.excludedKeys().size())
                      .sum()));
    }
  }

  KeySelection selectRecentKeys(InvocationCounts lastCounts, int shareIndex, int shareCount) {
    return new KeySelection.Recent(retiredCounts, lastCounts, shareIndex, shareCount);
  }

  /** Returns empty unless the workload has read through the secondary index. */
  Optional<KeySelection> selectIndexBuckets(InvocationCounts lastCounts) {
    return context.getConfiguration().workload().options().hasIndexQueries()
        ? Optional.of(new KeySelection.IndexBuckets(retiredCounts, lastCounts))
        : Optional.empty();
  }

  List<Integer> listOlderRanges() {
    return List.copyOf(indexByOlderRange.keySet());
  }

  /** Returns the index of {@code range} in {@link #listOlderRanges}. */
  int getRangeIndex(int range) {
    return requireNonNull(indexByOlderRange.get(range));
  }

  long countOlderKeys(Set<Integer> ranges) {

    return ranges.stream()
        .mapToLong(range -> keyLayout.listRetiredKeys(range, retiredCounts).size())
        .sum();
  }

  /** Returns whether every node must answer for the older keys, and not only one. */
  boolean readsOlderKeysOnEveryNode() {
    return context.getConfiguration().sweepAllNodes();
  }

  KeySelection selectOlderKeys(List<Integer> ranges) {
    return new KeySelection.Older(retiredCounts, ranges);
  }

  /** Returns null if {@code ranges} is empty, or if no checker has answered with digests. */
  @Nullable ExpectedDigests selectDigests(int clusterIndex, Set<Integer> ranges) {
    return ranges.isEmpty()
        ? null
        : requireNonNull(digests)
            .getNow(Optional.empty())
            .map(answer -> ((CheckerMessage.DigestsListed) answer).digests())
            .map(expected -> expected.selectCluster(clusterIndex).selectRanges(ranges))
            .orElse(null);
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

  /** Sends the next query, once the checker has answered the previous one. */
  public void sendRequests() {
    if (recordedCounts != null && digests == null) {
      recordedCounts.get().ifPresent(this::chooseOlderKeys);
    }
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
