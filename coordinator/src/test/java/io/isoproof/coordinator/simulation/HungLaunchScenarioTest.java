package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.Role;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An agent reports, but never finishes the launch of a process, as when its disk hangs. */
class HungLaunchScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void workerProcessMovesToAnotherMachine() {
    SimulatedRun run = startRun(24);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        2_000,
        () -> {
          SimulatedWorker worker = fleet.listProcesses(SimulatedWorker.class).getFirst();
          worker.machine.getAgent().hangsInLaunch = true;
          worker.killProcess();
        });

    awaitValidOutcome(run);

    var assignments = run.readLog().getWorkerAssignments();
    assertThat(assignments).hasSize(3);
    assertThat(assignments.get(2).timeMillis() - assignments.get(1).timeMillis())
        .isLessThan(run.configuration.timeouts().agent().toMillis() + 1_000);
  }

  @Test
  void replacementRecorderMovesToTheNextSpare() {
    fleet.addMachines("spare-", 2, Role.RECORDER, Role.CHECKER);
    SimulatedRun run = startRun(100);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        2_000,
        () -> {
          fleet.getMachine("spare-1").getAgent().hangsInLaunch = true;
          fleet.getMachine("recorder-1").cutPower();
        });

    awaitValidOutcome(run);

    assertThat(run.readLog().getRecorderReplacements())
        .extracting(replacement -> replacement.location().agent())
        .containsExactly("spare-1", "spare-2");
  }

  private SimulatedRun startRun(int durationSeconds) {
    return new SimulatedRun(
        fleet,
        SimulatedRun.createConfiguration(1, durationSeconds, 1, ScheduleOptions.NONE),
        DatabaseDefect.NONE);
  }

  private void awaitValidOutcome(SimulatedRun run) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(RunOutcome.Kind.VALID);
  }
}
