package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.coordinator.supervisor.RecorderSupervisor;
import io.isoproof.coordinator.supervisor.WorkerSupervisor;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.KeySpace;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Reads every key after the last heal, once the database commits again. Owned by the event loop.
 */
public final class FinalSweep {
  /** The live keys, and about this many of those that retired last, are read on every node. */
  private static final int RECENT_RETIRED_KEY_COUNT = 10_000;

  /** Several clusters share that count, but each gets at least this fraction of it. */
  private static final int MAX_RECENT_KEY_DIVISOR = 10;

  /** Bounds the size of a request. */
  private static final int MAX_UNDIGESTIBLE_KEYS_PER_SHARE = 100_000;

  /** Bounds the coordinator's heap. With more such keys, the sweep records every list. */
  private static final int MAX_UNDIGESTIBLE_KEY_COUNT = 4_000_000;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

  private final RunContext context;
  private final WorkerSupervisor workers;
  private final RecorderSupervisor recorders;
  private final WorkerTasks tasks;
  private final SweptClusters clusters;
  private final CheckerSupervisor checker;
  private final int clusterCount;
  private final KeySpace keySpace;

  /** For each share, the nodes that have yet to answer for its recent keys. */
  private final Map<Share, List<Integer>> unreadNodesByShare = new LinkedHashMap<>();

  /** One of {@code count} parts of a cluster's keys. */
  private record Share(int clusterIndex, int index, int count) {}

  private OptionalLong invocationTotal = OptionalLong.empty();

  /** For each share, the older keys whose lists are recorded; empty if all are. */
  private List<LongList> undigestibleKeysByShare = List.of();

  public FinalSweep(
      RunContext context,
      WorkerSupervisor workers,
      RecorderSupervisor recorders,
      CheckerSupervisor checker,
      SweptClusters clusters) {
    this.checker = checker;
    this.clusters = clusters;
    this.context = context;
    this.workers = workers;
    this.recorders = recorders;
    tasks = new WorkerTasks(context, workers, recorders);
    TestConfiguration.WorkloadSection workload = context.getConfiguration().workload();
    clusterCount = context.getConfiguration().database().countClusters();
    keySpace = new KeySpace(workload.options(), workload.workerCount(), 0, clusterCount);
  }

  /** Waits until an append commits, and then lets the database settle. Returns any failure. */
  public Optional<String> awaitRecovery() {
    Duration timeout = context.getTimeouts().recovery();
    clusters
        .listIncludedIndexes()
        .forEach(index -> tasks.addTask(index, WorkerRequest.Probe::new, _ -> {}));
    Optional<String> failure =
        runTasks(
            timeout,
            () ->
                "no append committed within "
                    + Quantities.formatDuration(timeout)
                    + " of the last heal");
    workers.stopWorkload();
    if (failure.isEmpty()) {
      Duration settleTime = computeSettleTime();
      context.printMessage(
          "the database commits; waiting "
              + Quantities.formatDuration(settleTime)
              + " for it to settle");
      long settledMillis = context.getClockMillis() + settleTime.toMillis();
      context.loop().runUntil(workers::areAllIdle, IDLE_TIMEOUT);
      planSweep();
      context
          .loop()
          .runUntil(() -> false, Duration.ofMillis(settledMillis - context.getClockMillis()));
      context.loop().runUntil(workers::areAllIdle, IDLE_TIMEOUT);
    }
    return failure;
  }

  /** Asks the recorders and the checker what to read, while the database settles. */
  private void planSweep() {
    invocationTotal = recorders.awaitInvocationTotal();
  }

  private long computeRecentTotal() {
    double recentPeriod =
        (double) RECENT_RETIRED_KEY_COUNT
            * keySpace.getRotationPeriod()
            / keySpace.getSlotCount()
            / Math.min(clusterCount, MAX_RECENT_KEY_DIVISOR);
    return context.getConfiguration().sweepAllNodes()
        ? 0
        : Math.max(0, invocationTotal.orElseThrow() - (long) recentPeriod);
  }

  private boolean permitsDirtyReads() {
    return context.getConfiguration().consistencyModels().stream()
        .noneMatch(model -> model.forbids(AnomalyType.G1A));
  }

  /** If dirty reads are permitted, the server must also have ended every abandoned transaction. */
  private Duration computeSettleTime() {
    TestConfiguration configuration = context.getConfiguration();

    return context
        .getTimeouts()
        .settle()
        .plusMillis(
            permitsDirtyReads() ? 2 * configuration.workload().options().timeoutMillis() : 0);
  }

  /** Reads every key. Returns why that did not finish, if it did not. */
  public Optional<String> sweepKeys() {

    if (invocationTotal.isEmpty()) {
      return Optional.of("no majority of the recorders answered");
    }
    // This bounds every worker's total, and with it the keys that the run can have used.
    long total = Math.max(invocationTotal.getAsLong(), workers.getInvocationTotal());
    long recentTotal = computeRecentTotal();
    long keyCount = keySpace.countKeys(total);
    for (int clusterIndex : clusters.listIncludedIndexes()) {
      SweepSample sample = clusters.getSample(clusterIndex);
      sample.beginSweep(keyCount);
      int shareCount =
          undigestibleKeysByShare.isEmpty()
              ? tasks.getParallelism(clusterIndex)
              : undigestibleKeysByShare.size();
      for (int index = 0; index < shareCount; index++) {
        unreadNodesByShare.put(
            new Share(clusterIndex, index, shareCount),
            sample.defaultToAllNodes(sample.listEligibleNodes()));
      }
    }
    Optional<String> failure = readShares(total, recentTotal, false);
    long deadlineMillis = context.getClockMillis() + context.getTimeouts().recovery().toMillis();
    while (failure.isEmpty()
        && !unreadNodesByShare.isEmpty()
        && context.getClockMillis() < deadlineMillis) {
      failure = readShares(total, recentTotal, true);
    }
    if (failure.isEmpty()) {
      unreadNodesByShare.forEach(
          (share, nodes) ->
              nodes.forEach(
                  node -> getSample(share).addFailure(node, "does not answer the sweep's reads")));
    }
    clusters.appendToLog();
    return failure;
  }

  private Optional<String> readShares(long total, long recentTotal, boolean retry) {

    unreadNodesByShare.forEach(
        (share, nodes) ->
            tasks.addTask(
                share.clusterIndex(),
                taskId ->
                    new WorkerRequest.Sweep(
                        taskId,
                        share.index(),
                        share.count(),
                        total,
                        recentTotal,
                        nodes,
                        retry,
                        retry || undigestibleKeysByShare.isEmpty()
                            ? null
                            : undigestibleKeysByShare.get(share.index())),
                result -> {
                  getSample(share).addReads(result.keyCountsByNode());
                  if (!result.digests().isEmpty()) {
                    context
                        .log()
                        .appendRecord(
                            new ControlRecord.RangesDigested(
                                context.getWallTimeMillis(), result.digests()));
                  }
                  unreadNodesByShare.put(share, result.unreadNodes());
                }));
    Duration timeout = context.getTimeouts().sweep();
    int shareCount = tasks.countPendingTasks();
    Optional<String> failure =
        runTasks(
            timeout,
            () ->
                "%d of %d shares were unread after %s"
                    .formatted(
                        tasks.countPendingTasks(), shareCount, Quantities.formatDuration(timeout)));
    unreadNodesByShare.replaceAll(
        (share, nodes) -> nodes.stream().filter(node -> !getSample(share).isExempt(node)).toList());
    unreadNodesByShare.values().removeIf(List::isEmpty);
    unreadNodesByShare.keySet().removeIf(share -> !clusters.isIncluded(share.clusterIndex()));
    return failure;
  }

  private SweepSample getSample(Share share) {
    return clusters.getSample(share.clusterIndex());
  }

  /** Runs the added tasks. Returns a failure only if the sweep cannot continue in any cluster. */
  private Optional<String> runTasks(Duration timeout, Supplier<String> timeoutReason) {
    return tasks
        .runTasks(timeout, timeoutReason)
        .flatMap(
            failure ->
                recorders
                    .findRecordingFailure()
                    .or(() -> clusters.excludeClusters(tasks.cancelPendingTasks(), failure)));
  }
}
