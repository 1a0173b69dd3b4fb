package io.isoproof.coordinator.simulation;

import static io.isoproof.coordinator.simulation.Invariants.require;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.InjectedFailure;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;

/** Checks that no phase of a finished run waited for a lost machine or for another cluster. */
record TimingOracle(SimulatedRun run, RunTruth truth) {
  private static final long START_MILLIS = 11_000;

  /** From the end of the workload to a cluster's result, with a short lag. */
  private static final long SWEEP_MILLIS = 10_000;

  private static final long VERDICT_MILLIS = 7_000;

  /** From the start of {@code isoproof heal} until the recorders, workers and nodes run again. */
  private static final long RESTART_MILLIS = 6_000;

  /** The round trip for each further page, where production has a thousand times as many keys. */
  private static final long PAGE_MILLIS = 2L * SimulatedFleet.TICK_MILLIS;

  void checkDurations() {
    long startMillis = run.getStartMillis(RunPhase.RUNNING);
    // The fleet's join timeout is a wait that the user has asked for.
    requireDuration(
        "the start", run.observer.firstRecordMillis, startMillis, START_MILLIS, run.databases);
    long attemptMillis = truth.observer.attemptStartMillis;
    if (!truth.healed) {
      requireDuration(
          "the workload",
          startMillis,
          attemptMillis,
          run.configuration.duration().toMillis() + 2_000,
          List.of());
    }
    long lastSweptMillis = attemptMillis;
    for (SimulatedDatabase database : run.databases) {
      long sweptMillis =
          truth.observer.sweptMillisByCluster.getOrDefault(database.clusterIndex, attemptMillis);
      lastSweptMillis = Math.max(lastSweptMillis, sweptMillis);
      if (isPrompt(database)) {
        requireDuration(
            "the sweep of a prompt cluster",
            attemptMillis,
            sweptMillis,
            computeSweepLimitMillis(database),
            List.of(database));
      }
    }
    if (run.configuration.durability() && run.databases.stream().allMatch(this::isPrompt)) {
      requireDuration(
          "the verdict",
          lastSweptMillis,
          run.getStartMillis(RunPhase.FINISHED),
          VERDICT_MILLIS + (truth.healed ? RESTART_MILLIS : 0),
          run.databases);
    }
  }

  private long computeSweepLimitMillis(SimulatedDatabase database) {
    return SWEEP_MILLIS
        + run.observer.truncatedQueryIds.size() * PAGE_MILLIS
        + (truth.healed ? RESTART_MILLIS : 0)
        + (database.hasOccurred(DatabaseDefect.LOST_WRITE)
            ? run.configuration.timeouts().resolveReread().toMillis()
            : 0);
  }

  /** Returns whether nothing in the cluster itself needs one of the long timeouts. */
  private boolean isPrompt(SimulatedDatabase database) {
    return (!database.hasDefectOccurred()
            || database.defect == DatabaseDefect.LOST_WRITE
            || database.defect == DatabaseDefect.ANOMALY)
        && database.lagMillis + database.recoveryMillis + database.publishDelayMillis <= 2_500
        && !database.alsoStalls
        && database.cutOffMachine == null
        && (!truth.healed
            || (database.hasMarker()
                && !truth
                    .streamNodes(database)
                    .anyMatch(node -> truth.hasLostDisk(node.machine()))));
  }

  /**
   * Each failure may cost the time to notice it, and to start its processes elsewhere. One that
   * nothing can make up for may also cost its own duration.
   *
   * @param clusters those whose nodes the step needs
   */
  private void requireDuration(
      String step,
      long startMillis,
      long endMillis,
      long limitMillis,
      List<SimulatedDatabase> clusters) {
    long detectionMillis = truth.agentTimeoutMillis + RunTruth.DETECTION_MILLIS;
    long delayMillis =
        detectionMillis
            * truth.schedule.stream()
                .filter(fault -> fault.specification().role() != TargetRole.DATABASE)
                .count();
    for (InjectedFailure failure : truth.failures) {
      long delayEndMillis =
          isAwaited(failure, clusters) ? truth.getEndMillis(failure) : failure.startMillis();
      if (failure.startMillis() < endMillis && delayEndMillis > startMillis - detectionMillis) {
        delayMillis +=
            detectionMillis
                + Math.max(
                    0,
                    Math.min(endMillis, delayEndMillis)
                        - Math.max(startMillis, failure.startMillis()));
      }
      if (failure.victim() == Victim.STANDBY) {
        // The run needs its standby only while it has no other coordinator.
        delayMillis +=
            truth.observer.coordinated.measureLongestMillis(
                Math.max(startMillis, failure.startMillis()),
                Math.min(endMillis, truth.getEndMillis(failure)),
                false);
      }
    }
    require(
        endMillis - startMillis <= limitMillis + delayMillis,
        "%s takes %d ms",
        step,
        endMillis - startMillis);
  }

  /** Returns whether a step that needs the nodes of {@code clusters} may wait for its repair. */
  private boolean isAwaited(InjectedFailure failure, List<SimulatedDatabase> clusters) {
    boolean isLoss =
        failure.silencesMachine()
            && failure.durationMillis() == FailureInjector.PERMANENT
            && !truth.disturbsCoordinator(failure);
    boolean hitsOtherNodes =
        failure.machine().roles.equals(List.of(Role.NODE))
            && failure.kind() != FailureKind.FULL_DISK
            && failure.kind() != FailureKind.LOW_SPACE
            && clusters.stream()
                .flatMap(truth::streamNodes)
                .noneMatch(node -> node.machine().equals(failure.machine()));
    boolean isReplaced =
        List.of(Victim.STANDBY, Victim.WORKER).contains(failure.victim())
            || (failure.victim() == Victim.RECORDER && !overlapsOtherRecorderFailure(failure))
            || (failure.victim() == Victim.CHECKER
                && run.fleet.layout != SimulatedFleet.Layout.LOCAL);
    return !isLoss && !hitsOtherNodes && !isReplaced;
  }

  /** Without a majority, no recorder is replaced. */
  private boolean overlapsOtherRecorderFailure(InjectedFailure failure) {
    return truth.hasFailure(
        failure.startMillis(),
        truth.getEndMillis(failure),
        other ->
            !other.equals(failure)
                && (other.victim() == Victim.RECORDER
                    || (other.silencesMachine() && other.machine().roles.contains(Role.RECORDER))));
  }
}
