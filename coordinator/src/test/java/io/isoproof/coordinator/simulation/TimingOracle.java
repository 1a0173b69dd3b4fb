package io.isoproof.coordinator.simulation;

import static io.isoproof.coordinator.simulation.Invariants.require;

import io.isoproof.coordinator.simulation.FailureInjector.InjectedFailure;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.TargetRole;

/** Checks that no phase of a finished run waited for a lost machine or for another cluster. */
record TimingOracle(SimulatedRun run, RunTruth truth) {
  private static final long START_MILLIS = 11_000;

  /** From the end of the workload to a cluster's result, with a short lag. */
  private static final long SWEEP_MILLIS = 10_000;

  private static final long VERDICT_MILLIS = 7_000;

  void checkDurations() {
    if (truth.healed || !truth.failures.stream().allMatch(this::isLossOrCrash)) {
      return;
    }
    long startMillis = run.getStartMillis(RunPhase.RUNNING);
    // The fleet's join timeout is a wait that the user has asked for.
    requireDuration("the start", run.observer.firstRecordMillis, startMillis, START_MILLIS);
    long workloadEndMillis = truth.observer.workloadEndMillis;
    requireDuration(
        "the workload",
        startMillis,
        workloadEndMillis,
        run.configuration.duration().toMillis() + 2_000);
    long lastSweptMillis = workloadEndMillis;
    for (SimulatedDatabase database : run.databases) {
      long sweptMillis =
          truth.observer.sweptMillisByCluster.getOrDefault(
              database.clusterIndex, workloadEndMillis);
      lastSweptMillis = Math.max(lastSweptMillis, sweptMillis);
      if (isPrompt(database)) {
        requireDuration(
            "the sweep of a prompt cluster",
            workloadEndMillis,
            sweptMillis,
            (database.hasDefectOccurred() ? 2 : 1) * SWEEP_MILLIS);
      }
    }
    if (run.configuration.durability() && run.databases.stream().allMatch(this::isPrompt)) {
      requireDuration(
          "the verdict", lastSweptMillis, run.getStartMillis(RunPhase.FINISHED), VERDICT_MILLIS);
    }
  }

  private boolean isLossOrCrash(InjectedFailure failure) {
    return failure.victim() == Victim.MACHINE
        ? failure.silencesMachine()
            && failure.durationMillis() == FailureInjector.PERMANENT
            && !truth.disturbsCoordinator(failure)
        : failure.kind() == FailureInjector.FailureKind.CRASH;
  }

  /** Returns whether nothing in the cluster itself needs one of the long timeouts. */
  private boolean isPrompt(SimulatedDatabase database) {
    return (!database.hasDefectOccurred()
            || database.defect == DatabaseDefect.LOST_WRITE
            || database.defect == DatabaseDefect.ANOMALY)
        && database.lagMillis + database.recoveryMillis + database.publishDelayMillis <= 2_500
        && !database.alsoStalls
        && !(database.hasDefectOccurred() && database.hasIndeterminateSweepAppend)
        && database.cutOffMachine == null;
  }

  /** Each failure may cost the time to notice it, and to start its processes elsewhere. */
  private void requireDuration(String step, long startMillis, long endMillis, long limitMillis) {
    long detectionMillis = truth.agentTimeoutMillis + RunTruth.DETECTION_MILLIS;
    long failureCount =
        truth.failures.stream()
                .filter(
                    failure ->
                        failure.startMillis() > startMillis - detectionMillis
                            && failure.startMillis() < endMillis)
                .count()
            + truth.schedule.stream()
                .filter(fault -> fault.specification().role() != TargetRole.DATABASE)
                .count();
    require(
        endMillis - startMillis <= limitMillis + failureCount * detectionMillis,
        "%s takes %d ms",
        step,
        endMillis - startMillis);
  }
}
