package io.isoproof.coordinator.run;

import io.isoproof.proof.AnomalyType;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.KeySpace;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Reads every key after the last heal, once the database commits again. Owned by the event loop.
 */
final class FinalSweep {
  /** The live keys, and about this many of those that retired last, are read on every node. */
  private static final int RECENT_RETIRED_KEY_COUNT = 10_000;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

  private final RunContext context;
  private final WorkerSupervisor workers;
  private final RecorderSupervisor recorders;
  private final WorkerTasks tasks;
  private final SweepSample sample;

  /** For each share, the nodes that have yet to answer for its recent keys. */
  private final SortedMap<Integer, List<Integer>> unreadNodesByShare = new TreeMap<>();

  private int shareCount;

  FinalSweep(
      RunContext context,
      WorkerSupervisor workers,
      RecorderSupervisor recorders,
      SweepSample sample) {
    this.sample = sample;
    this.context = context;
    this.workers = workers;
    this.recorders = recorders;
    tasks = new WorkerTasks(context, workers, recorders);
  }

  /** Waits until an append commits, and then lets the database settle. Returns any failure. */
  Optional<String> awaitRecovery() {
    Duration timeout = context.getTimeouts().recovery();
    tasks.addTask(WorkerRequest.Probe::new, _ -> {});
    Optional<String> failure =
        tasks.runTasks(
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
      context.loop().runUntil(() -> false, settleTime);
      context.loop().runUntil(workers::areAllIdle, IDLE_TIMEOUT);
    }
    return failure;
  }

  /** If dirty reads are permitted, the server must also have ended every abandoned transaction. */
  private Duration computeSettleTime() {
    TestConfiguration configuration = context.getConfiguration();
    boolean permitsDirtyReads =
        configuration.consistencyModels().stream()
            .noneMatch(model -> model.forbids(AnomalyType.G1A));
    return context
        .getTimeouts()
        .settle()
        .plusMillis(permitsDirtyReads ? 2 * configuration.workload().options().timeoutMillis() : 0);
  }

  /** Reads every key. Returns why that did not finish, if it did not. */
  Optional<String> sweepKeys() {
    OptionalLong invocationTotal = readInvocationTotal();
    if (invocationTotal.isEmpty()) {
      return Optional.of("no majority of the recorders answered");
    }
    TestConfiguration.WorkloadSection workload = context.getConfiguration().workload();
    KeySpace keySpace = new KeySpace(workload.options(), workload.workerCount());
    long total = invocationTotal.getAsLong();
    double recentPeriod =
        (double) RECENT_RETIRED_KEY_COUNT * keySpace.getRotationPeriod() / keySpace.getSlotCount();
    long recentTotal =
        context.getConfiguration().sweepAllNodes() ? 0 : Math.max(0, total - (long) recentPeriod);
    sample.beginSweep(keySpace.countKeys(total));
    shareCount = tasks.getParallelism();
    for (int share = 0; share < shareCount; share++) {
      unreadNodesByShare.put(share, sample.defaultToAllNodes(sample.listEligibleNodes()));
    }
    Optional<String> failure = readShares(total, recentTotal, false);
    long deadlineMillis = context.getClockMillis() + context.getTimeouts().recovery().toMillis();
    while (failure.isEmpty()
        && !unreadNodesByShare.isEmpty()
        && context.getClockMillis() < deadlineMillis) {
      failure = readShares(total, recentTotal, true);
    }
    if (failure.isEmpty()) {
      unreadNodesByShare.values().stream()
          .flatMap(List::stream)
          .forEach(node -> sample.addFailure(node, "does not answer the sweep's reads"));
    }
    sample.appendToLog();
    return failure;
  }

  private Optional<String> readShares(long invocationTotal, long recentTotal, boolean retry) {

    unreadNodesByShare.forEach(
        (share, nodes) ->
            tasks.addTask(
                taskId ->
                    new WorkerRequest.Sweep(
                        taskId, share, shareCount, invocationTotal, recentTotal, nodes, retry),
                result -> {
                  sample.addReads(result.keyCountsByNode());
                  unreadNodesByShare.put(share, result.unreadNodes());
                }));
    Duration timeout = context.getTimeouts().sweep();
    Optional<String> failure =
        tasks.runTasks(
            timeout,
            () ->
                "%d of %d shares were unread after %s"
                    .formatted(
                        tasks.countPendingTasks(), shareCount, Quantities.formatDuration(timeout)));
    unreadNodesByShare.replaceAll(
        (_, nodes) -> nodes.stream().filter(node -> !sample.isExempt(node)).toList());
    unreadNodesByShare.values().removeIf(List::isEmpty);
    return failure;
  }

  /**
   * Returns a total that bounds every worker's, and with it the keys that the run can have used.
   */
  private OptionalLong readInvocationTotal() {
    return recorders.awaitInvocationTotal().stream()
        .map(total -> Math.max(total, workers.getInvocationTotal()))
        .findFirst();
  }
}
