package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.history.SweepKind;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Simulated runs in which a worker process or a checker hangs before the final sweep. */
class SilentProcessScenarioTest extends SweepScenario {
  private SimulatedWorker hungWorker;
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
  @ExpectedToFail("No agent can kill the process, and the sweep does not wait for its machine")
  void workerOnAHungMachineCannotAppendAfterTheSweep() {
    startTwoWorkers();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        27_000,
        () -> {
          suspendWorker();
          injector.injectMachineFailure(hungWorker.machine, FailureKind.HANG, PERMANENT);
        });

    assertNoLateAppend();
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
  }

  /** Keeps every checker, including each replacement, hung while {@code suspendsCheckers}. */
  private void suspendCheckers() {
    listProcesses(SimulatedChecker.class).forEach(checker -> checker.hung = suspendsCheckers);
    if (suspendsCheckers) {
      simulator.scheduleAction(50, this::suspendCheckers);
    }
  }

  /** Resumes {@code hungWorker} for one append at the sweep's end, unless it has been killed. */
  private void assertNoLateAppend() {
    runWhen(
        () ->
            run.hasStartedPhase(RunPhase.SWEEPING)
                && run.readLog().listSweeps().getLast().failure() == null,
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
