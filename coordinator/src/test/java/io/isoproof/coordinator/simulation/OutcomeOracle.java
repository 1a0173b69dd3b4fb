package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.InjectedFailure;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultKind;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Compares the outcomes of a finished run with what really happened in it.
 *
 * @param healed whether the run needed {@code isoproof heal}
 */
record OutcomeOracle(SimulatedRun run, List<InjectedFailure> failures, boolean healed) {
  void checkOutcomes() {
    List<RunOutcome.Kind> kinds = run.outcomes.stream().map(RunOutcome::kind).toList();
    if (run.database.defect == DatabaseDefect.NONE) {
      assertThat(kinds)
          .as("a correct database is never blamed")
          .doesNotContain(RunOutcome.Kind.INVALID, RunOutcome.Kind.UNHEALTHY);
    }
    if (isDefectObservable()) {
      assertThat(kinds).as("a broken database never passes").doesNotContain(RunOutcome.Kind.VALID);
    }
    if (isTestEmpty()) {
      assertThat(kinds).as("an empty test never passes").doesNotContain(RunOutcome.Kind.VALID);
    }
    if (run.database.isDataDeleted() && failures.size() <= 1) {
      assertThat(kinds)
          .as("only a run that passes deletes its nodes' data")
          .contains(RunOutcome.Kind.VALID);
    }
    if (failures.size() <= 1
        && !isStartPrevented()
        && failures.stream().noneMatch(this::isCompounded)) {
      checkDefiniteOutcome(run.findOutcome().map(RunOutcome::kind).orElse(null));
    }
  }

  private void checkDefiniteOutcome(RunOutcome.Kind kind) {
    String claim = "at most one harness failure";
    assertThat(healed && failures.stream().allMatch(this::isTolerated))
        .as("%s needs no heal", claim)
        .isFalse();
    assertThat(
            run.hasWorkloadStarted()
                && (kind != RunOutcome.Kind.UNKNOWN || run.recorders.isSealed()))
        .as("%s leaves a sealed history", claim)
        .isTrue();
    RunLog log = run.readLog();
    DatabaseDefect defect =
        run.database.hasDefectOccurred() ? run.database.defect : DatabaseDefect.NONE;
    if ((healed || !plansNodeCrash())
        && defect.expectedKind == RunOutcome.Kind.INVALID
        && kind == RunOutcome.Kind.UNKNOWN
        && run.recorders.getRecords().stream()
            .anyMatch(ControlRecord.DatabaseInterrupted.class::isInstance)) {
      return; // The nodes stopped with the harness, which may explain what their data lacks.
    }
    if (run.database.defect.expectedKind.getExitCode() > 2
        && failures.stream().anyMatch(OutcomeOracle::affectsAgent)) {
      return; // With its defective node and one more away, the database has no quorum.
    }
    assertThat(
            kind == RunOutcome.Kind.INVALID
                || log.findRereads().filter(end -> end.failure() == null).isPresent())
        .as("%s leaves a complete sweep", claim)
        .isTrue();
    Set<RunOutcome.Kind> expectedKinds = EnumSet.of(defect.expectedKind);
    if (!isTestThorough() && defect != DatabaseDefect.ANOMALY) {
      expectedKinds.add(RunOutcome.Kind.UNKNOWN);
    }
    if (!isDefectObservable()) {
      expectedKinds.add(RunOutcome.Kind.VALID);
    }
    if (defect == DatabaseDefect.STALLED_REPLICA) {
      expectedKinds.add(RunOutcome.Kind.INVALID); // Its votes count for appends that it lacks.
    }
    if (failures.stream().anyMatch(OutcomeOracle::canPreventHeal)) {
      expectedKinds.add(RunOutcome.Kind.STUCK_FAULT);
    }
    assertThat(kind).as("%s leaves the right verdict", claim).isIn(expectedKinds);
  }

  /**
   * Returns whether scheduled faults add to {@code failure}: any number of them stay stuck, or one
   * hits a recorder before the coordinator can know of the failure.
   */
  private boolean isCompounded(InjectedFailure failure) {
    return (failure.kind() == FailureKind.FAILING_UNDO && isLong(failure))
        || ((affectsAgent(failure) || failure.victim() == Victim.RECORDER)
            && listFaultIds(TargetRole.RECORDER).stream()
                .map(run.effectSecondsByFaultId::get)
                .anyMatch(
                    second ->
                        second != null
                            && Math.abs(
                                    run.getStartMillis(RunPhase.RUNNING)
                                        + 1_000L * second
                                        - failure.startMillis())
                                < 7_000));
  }

  /** Returns whether the test claims that the database survives the crash of a node. */
  private boolean plansNodeCrash() {
    return run.configuration.generateSchedule().stream()
        .map(ScheduledFault::specification)
        .anyMatch(fault -> fault.kind() == FaultKind.CRASH && fault.role() == TargetRole.DATABASE);
  }

  /** A run has no verdict unless its coordinator, its recorders and its nodes all start. */
  private boolean isStartPrevented() {
    return !run.hasWorkloadStarted()
        && failures.stream()
            .anyMatch(
                failure ->
                    failure.phase() == RunPhase.STARTING
                        && (!isTolerated(failure)
                            || (isLong(failure)
                                && (affectsAgent(failure)
                                    || failure.kind() == FailureKind.PARTITION))));
  }

  /** Returns whether the run has what it needs to finish by itself despite {@code failure}. */
  private boolean isTolerated(InjectedFailure failure) {
    boolean hasStandby =
        run.fleet.coordinatorMachines.size() > 1
            && failure.phase() != RunPhase.STARTING
            && failure.phase() != RunPhase.FINISHED;
    boolean hitsCoordinator = failure.machine().equals(run.fleet.coordinatorMachines.getFirst());
    return switch (failure.victim()) {
      case MACHINE ->
          switch (failure.kind()) {
            case CRASH, EMPTY_DISK, HANG, PARTITION -> hasStandby || !hitsCoordinator;
            case FULL_DISK -> !isLong(failure);
            case LOW_SPACE, FAILING_UNDO -> true;
          };
      case COORDINATOR, STANDBY -> hasStandby || failure.kind() != FailureKind.PARTITION;
      case AGENT -> run.fleet.layout != SimulatedFleet.Layout.LOCAL || !isLong(failure);
      case RECORDER, WORKER, CHECKER, NODE -> true;
    };
  }

  private static boolean isLong(InjectedFailure failure) {
    boolean restartsAtOnce =
        failure.kind() == FailureKind.CRASH && failure.victim() != Victim.MACHINE;
    return !restartsAtOnce
        && (failure.durationMillis() == FailureInjector.PERMANENT
            || failure.durationMillis() > 4_000);
  }

  private static boolean affectsAgent(InjectedFailure failure) {
    return failure.victim() == Victim.MACHINE || failure.victim() == Victim.AGENT;
  }

  private static boolean canPreventHeal(InjectedFailure failure) {
    return isLong(failure) && affectsAgent(failure);
  }

  /** A node's own defect can go unseen if its machine or its agent fails. */
  private boolean isDefectObservable() {
    return run.database.hasDefectOccurred()
        && switch (run.database.defect) {
          case NONE, ANOMALY, LOST_WRITE, LOSES_WRITES_IN_REBOOT, HANGS -> true;
          case PANICS_IN_SHUTDOWN, HANGS_IN_SHUTDOWN, DIVERGED_REPLICA, HIDES_LAST_APPENDS -> false;
          case COMMITS_ONLY_AT_FIRST -> isTestEmpty();
          case HANGS_AFTER_RESTART, EXITS_AFTER_RESTART, NODE_EXIT, STALLED_REPLICA ->
              failures.stream()
                  .noneMatch(
                      failure ->
                          affectsAgent(failure)
                              && failure.machine().equals(run.database.getDefectiveMachine()));
        };
  }

  private List<Long> listFaultIds(TargetRole role) {
    List<ScheduledFault> schedule = run.configuration.generateSchedule();
    return LongStream.rangeClosed(1, schedule.size())
        .filter(id -> schedule.get((int) id - 1).specification().role() == role)
        .boxed()
        .toList();
  }

  /** Returns whether nothing committed after the first seconds, or no fault met any load. */
  private boolean isTestEmpty() {
    BitSet commits = run.commitSeconds;
    if (run.isStoppedByUser()) {
      return false;
    }
    List<Long> faultIds = listFaultIds(TargetRole.DATABASE);
    long faultFreeMillis =
        run.configuration.duration().toMillis()
            - run.configuration.generateSchedule().stream()
                .mapToLong(ScheduledFault::durationMillis)
                .sum();
    // A plan with less time between its faults has only one coverage window.
    return commits.length() <= (faultFreeMillis >= 8_000 ? 3 : 0)
        || (!faultIds.isEmpty() && faultIds.stream().noneMatch(id -> countLoadSeconds(id, 4) > 0));
  }

  /** Returns whether the run clearly followed its plan, so that coverage is no reason for doubt. */
  private boolean isTestThorough() {
    List<Long> faultIds = listFaultIds(TargetRole.DATABASE);
    Set<Long> confirmedIds =
        run.readLog().getFaults().stream()
            .filter(FaultRecord::effective)
            .map(fault -> (long) fault.id())
            .collect(Collectors.toSet());
    // The observed commits are those of all clusters together.
    return run.databases.size() == 1
        && !run.isStoppedByUser()
        && run.commitSeconds.cardinality() >= 0.8 * run.configuration.duration().toSeconds()
        && (faultIds.isEmpty()
            || 2
                    * faultIds.stream()
                        .filter(id -> confirmedIds.contains(id) && countLoadSeconds(id, 1) == 3)
                        .count()
                > faultIds.size());
  }

  /** Counts the seconds with load that are at most {@code radiusSeconds} from a fault's effect. */
  private int countLoadSeconds(long faultId, int radiusSeconds) {
    Integer second = run.effectSecondsByFaultId.get(faultId);
    return second == null
        ? 0
        : run.loadSeconds
            .get(Math.max(0, second - radiusSeconds), second + radiusSeconds + 1)
            .cardinality();
  }
}
