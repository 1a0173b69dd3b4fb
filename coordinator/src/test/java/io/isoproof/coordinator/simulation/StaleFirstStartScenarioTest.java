package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.ScheduleOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A coordinator has missed everything since the recorders' first start, so it knows of no epoch.
 */
class StaleFirstStartScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.SHARED, true);
  private final SimulatedRun run =
      new SimulatedRun(
          fleet,
          SimulatedRun.createConfiguration(1, 30, 2, ScheduleOptions.NONE),
          DatabaseDefect.NONE);
  private final FailureInjector injector = new FailureInjector(run);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void cutOffStandbyMovesNoRecorder() {
    runAfterMessage(
        "machine-2: standing by", () -> failMachine("machine-2", FailureKind.PARTITION));

    run.awaitEnd();

    assertThat(simulator.formatTrace())
        .contains("machine-2: cannot read the run's log")
        .doesNotContainPattern("machine-2: recorder r. moves");
  }

  /** The first three machines have the recorders, and machine-4 is the spare. */
  @ParameterizedTest
  @CsvSource({"machine-2, machine-1", "machine-1, machine-2"})
  void coordinatorThatIsCutOffWithASpareMovesNoRecorder(String minorityName, String majorityName) {
    runAfterMessage(
        "machine-2: standing by",
        () -> {
          fleet.getMachine(minorityName).partitionIndex = 1;
          fleet.getMachine("machine-4").partitionIndex = 1;
        });

    run.awaitEnd();

    assertThat(simulator.formatTrace())
        .containsPattern(majorityName + ": recorder r. moves from " + minorityName)
        .doesNotContainPattern(minorityName + ": recorder r. moves");
  }

  @Test
  void coordinatorThatResumesAfterTheEndMovesNoRecorder() {
    runAfterMessage("machine-2: standing by", () -> failMachine("machine-1", FailureKind.HANG));
    run.scheduleInPhase(
        RunPhase.RUNNING, 2_000, () -> failMachine("machine-3", FailureKind.FULL_DISK));
    run.awaitEnd();
    injector.repairAll();
    run.awaitEnd();

    assertThat(simulator.formatTrace())
        .contains("has ended on agent")
        .doesNotContainPattern("machine-1: recorder r. moves from machine-. to machine-1");
    assertThat(run.healRun()).isTrue();
    assertThat(run.recorders.isSealed()).as(simulator::formatTrace).isTrue();
  }

  private void failMachine(String name, FailureKind kind) {
    injector.injectMachineFailure(fleet.getMachine(name), kind, FailureInjector.PERMANENT);
  }

  private void runAfterMessage(String message, Runnable action) {
    if (simulator.formatTrace().contains(message)) {
      simulator.scheduleAction(300, action);
    } else {
      simulator.scheduleAction(10, () -> runAfterMessage(message, action));
    }
  }
}
