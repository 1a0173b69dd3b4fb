package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Simulated runs whose only coordinator is cut off with one recorder, while the workers go on. */
class CutOffCoordinatorScenarioTest {
  /** The seed decides whether the heal adopts the records that only the cut-off recorder has. */
  @Test
  void durationIncludesTheWorkloadAfterTheCoordinatorGaveUp() {
    assertThat(LongStream.range(0, 5).map(CutOffCoordinatorScenarioTest::measureDurationMillis))
        .allMatch(durationMillis -> durationMillis > 95_000);
  }

  /**
   * Before the workload no record is pending, so the log of a cut-off coordinator does not stall.
   */
  @Test
  void coordinatorThatIsCutOffDuringTheStartDeclaresNoMachineLost() {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet = new SimulatedFleet(simulator, SimulatedFleet.Layout.SHARED, true)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 20, 2, ScheduleOptions.NONE),
              DatabaseDefect.NONE);
      fleet.machines.forEach(machine -> machine.workerStartupMillis = 30_000);
      run.scheduleInPhase(
          RunPhase.STARTING, 8_000, () -> fleet.getMachine("machine-1").isolated = true);

      simulator.sleepMillis(22_000);

      assertThat(simulator.formatTrace())
          .contains("machine-1: waiting for the database")
          .doesNotContain("machine-1: the machine of agent");
    }
  }

  private static long measureDurationMillis(long seed) {
    try (SimulatedFleet fleet =
        new SimulatedFleet(new Simulator(seed), SimulatedFleet.Layout.SHARED, false)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 100, 2, ScheduleOptions.NONE),
              DatabaseDefect.NONE);
      FailureInjector injector = new FailureInjector(run);
      injector.scheduleMachineFailure(
          2_000, "machine-1", FailureKind.PARTITION, FailureInjector.PERMANENT);
      run.awaitEnd();
      run.simulator.sleepMillis(60_000);
      injector.repairAll();
      run.healRun();
      return run.checkStoredHistory().run().duration().actualMillis();
    }
  }
}
