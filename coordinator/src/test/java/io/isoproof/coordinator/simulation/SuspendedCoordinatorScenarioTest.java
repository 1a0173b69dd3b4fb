package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.ScheduleOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator that is suspended during the recorders' first start, in the simulator. */
class SuspendedCoordinatorScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.SHARED, true);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  /**
   * The standby replaces r1 and records. The first coordinator resumes with closed connections and
   * an old poll.
   */
  @ParameterizedTest
  @ValueSource(ints = {300, 1_000, 2_000})
  void resumedCoordinatorReplacesNoRecorderOfItsSuccessor(int suspensionDelayMillis) {
    SimulatedRun run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 30, 2, ScheduleOptions.NONE, 1),
            DatabaseDefect.NONE);
    SimulatedMachine machine = fleet.getMachine("machine-1");
    runAfterPlacement(
        run, () -> simulator.scheduleAction(suspensionDelayMillis, () -> machine.hung = true));
    run.scheduleInPhase(
        RunPhase.RUNNING,
        25_000,
        () -> {
          machine.hung = false;
          fleet.connections.removeIf(SimulatedConnection::pollClosure);
        });

    run.awaitEnd();

    assertThat(run.recorders.isSealed()).as(simulator::formatTrace).isTrue();
    assertThat(new RunLog(run.recorders.getRecords()).getRecorderReplacements())
        .as(simulator::formatTrace)
        .extracting(replacement -> replacement.location().name())
        .containsExactly("r1");
  }

  private void runAfterPlacement(SimulatedRun run, Runnable action) {
    if (run.streamHosts().findAny().isPresent()) {
      action.run();
    } else {
      simulator.scheduleAction(1, () -> runAfterPlacement(run, action));
    }
  }
}
