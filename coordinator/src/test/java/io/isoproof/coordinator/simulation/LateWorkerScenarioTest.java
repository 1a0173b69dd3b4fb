package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A worker process is suspended from before the workload's end until the sweep has read. */
class LateWorkerScenarioTest {
  @Test
  void workerThatResumesAfterTheSweepLeavesTheRunValid() {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet =
        new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 30, 2, ScheduleOptions.NONE),
              DatabaseDefect.NONE);
      run.scheduleInPhase(RunPhase.RUNNING, 27_000, () -> suspendWorkerUntilFinalStop(run));

      run.awaitEnd();

      RunOutcome outcome = run.findOutcome().orElseThrow();
      assertThat(outcome.kind()).as("%s", outcome).isEqualTo(RunOutcome.Kind.VALID);
    }
  }

  /** The worker is suspended between an append's start stamp and its request. */
  private static void suspendWorkerUntilFinalStop(SimulatedRun run) {
    SimulatedFleet fleet = run.fleet;
    long startStamp = run.history.transactions.getLast().timing().startStamp();
    SimulatedWorker worker = fleet.listProcesses(SimulatedWorker.class).getLast();
    var operations = List.of(worker.generateAppend());
    worker.hung = true;
    for (SimulatedMachine machine : fleet.machines) {
      machine.beforeStopRequest =
          () -> {
            if (worker.hung && worker.isAlive()) {
              worker.hung = false;
              worker.runTransaction(operations, SweepKind.NONE);
              RecordedTransaction append = run.history.transactions.removeLast();
              run.history.transactions.add(
                  RecordedTransaction.of(
                      append.id(),
                      append.process(),
                      append.outcome(),
                      append.microOperations(),
                      Timing.of(startStamp, append.timing().endStamp())));
            }
          };
    }
  }
}
