package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Simulated runs in which a worker process or a checker hangs before the final sweep. */
class SilentProcessScenarioTest extends SweepScenario {
  private SimulatedWorker hungWorker;
  private long suspensionStamp;
  private boolean hasLateAppend;
  private boolean suspendsCheckers = true;

  @Test
  void workerThatHangsInTheWorkloadCannotAppendAfterTheSweep() {
    startTwoWorkers();
    run.scheduleInPhase(RunPhase.RUNNING, 27_000, this::suspendWorker);

    assertNoLateAppend();
  }

  @Test
  void workerThatHangsBeforeATakeoverCannotAppendAfterTheSweep() {
    startTwoWorkers();
    run.scheduleInPhase(RunPhase.RUNNING, 27_000, this::suspendWorker);
    run.scheduleInPhase(RunPhase.RUNNING, 29_000, this::crashCoordinator);

    assertNoLateAppend();
  }

  @Test
  void workerThatHangsInTheProbeCannotAppendAfterTheSweep() {
    startTwoWorkers();
    run.nextProbeMillis = 1_000;
    runWhen(() -> run.nextProbeMillis == 0, this::suspendWorker);

    assertNoLateAppend();
  }

  @Test
  void lateAppendOfAWorkerOnAHungMachineIsNoLostWrite() {
    startTwoWorkers();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        27_000,
        () -> {
          suspendWorker();
          injector.injectMachineFailure(hungWorker.machine, FailureKind.HANG, PERMANENT);
        });
    runAtSweepEnd(this::finishOpenInvocation);

    awaitOutcome(Kind.VALID);

    assertThat(hasLateAppend).isTrue();
  }

  @Test
  void lateAppendOfAWorkerThatCannotRecordIsNoLostWrite() {
    startTwoWorkers();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        29_000,
        () -> {
          suspendWorker();
          // The process reports its status, and only its transaction is slow.
          hungWorker.hung = false;
          hungWorker.throttled = true;
        });
    runAtSweepEnd(this::finishOpenInvocation);

    awaitOutcome(Kind.VALID);

    assertThat(hasLateAppend).isTrue();
  }

  @Test
  void sweepAwaitsAWorkerThatResumesBeforeItsStatusTimeout() {
    startTwoWorkers();
    run.scheduleInPhase(RunPhase.RUNNING, 29_000, this::suspendWorker);
    run.scheduleInPhase(RunPhase.HEALING, 7_000, () -> hungWorker.hung = false);

    awaitOutcome(Kind.VALID);

    assertThat(run.getStartMillis(RunPhase.SWEEPING) - run.getStartMillis(RunPhase.HEALING))
        .isGreaterThan(7_000);
    assertThat(run.readLog().getWorkerAssignments()).hasSize(2);
  }

  @Test
  void healRepeatsASweepWhoseCheckersListNoKeys() {
    startRun(DatabaseDefect.NONE);
    run.scheduleInPhase(RunPhase.SWEEPING, 0, this::suspendCheckers);

    assertThat(awaitOutcome(Kind.UNKNOWN).failure()).contains("got no keys to reread");
    assertThat(run.recorders.isSealed()).isFalse();

    suspendsCheckers = false;
    run.healRun();
    awaitOutcome(Kind.VALID);
  }

  private void startTwoWorkers() {
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 30, 2, ScheduleOptions.NONE),
            DatabaseDefect.NONE);
    injector = new FailureInjector(run);
  }

  private void suspendWorker() {
    hungWorker =
        listProcesses(SimulatedWorker.class).stream()
            .filter(worker -> worker.streamId == 0)
            .findFirst()
            .orElseThrow();
    hungWorker.hung = true;
    suspensionStamp = 2L * run.history.transactions.size();
  }

  /** Keeps every checker, including each replacement, hung while {@code suspendsCheckers}. */
  private void suspendCheckers() {
    listProcesses(SimulatedChecker.class).forEach(checker -> checker.hung = suspendsCheckers);
    if (suspendsCheckers) {
      simulator.scheduleAction(50, this::suspendCheckers);
    }
  }

  private void runAtSweepEnd(Runnable action) {
    runWhen(
        () ->
            run.hasStartedPhase(RunPhase.SWEEPING)
                && run.readLog().listSweeps().getLast().failure() == null,
        action);
  }

  /** Commits an append that {@code hungWorker} began before its hang, which nothing can prevent. */
  private void finishOpenInvocation() {
    hungWorker.hung = false;
    hungWorker.machine.hung = false;
    hasLateAppend =
        hungWorker.runTransaction(List.of(hungWorker.generateAppend()), SweepKind.NONE).outcome()
            == Outcome.OK;
    RecordedTransaction late = run.history.transactions.removeLast();
    boolean isCompletionRecorded = !run.closedStreamIds.contains(hungWorker.streamId);
    run.history.transactions.add(
        RecordedTransaction.of(
            late.id(),
            late.process(),
            isCompletionRecorded ? Outcome.OK : Outcome.INDETERMINATE,
            late.microOperations(),
            Timing.of(
                suspensionStamp, isCompletionRecorded ? late.timing().endStamp() : Timing.NO_END)));
  }

  /** Resumes {@code hungWorker} for one append at the sweep's end, unless it has been killed. */
  private void assertNoLateAppend() {
    runAtSweepEnd(
        () -> {
          if (hungWorker.isAlive()) {
            hungWorker.hung = false;
            hungWorker.machine.hung = false;
            hungWorker.runTransaction(List.of(hungWorker.generateAppend()), SweepKind.NONE);
            hasLateAppend = true;
          }
        });

    awaitOutcome(Kind.VALID);

    assertThat(hasLateAppend).as(simulator::formatTrace).isFalse();
  }

  private <T> List<T> listProcesses(Class<T> type) {
    return fleet.machines.stream()
        .flatMap(machine -> machine.listProcesses().stream())
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }
}
