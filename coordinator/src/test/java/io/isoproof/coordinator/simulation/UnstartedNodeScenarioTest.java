package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import org.junit.jupiter.api.Test;

/** The machine of n1 hangs before the node's first start, and returns after the final stop. */
class UnstartedNodeScenarioTest extends SweepScenario {
  @Test
  void successorDoesNotAwaitAReportOnANodeThatNeverStarted() {
    startRun(DatabaseDefect.NONE);
    simulator.scheduleAction(
        2_000,
        () ->
            injector.injectMachineFailure(fleet.getMachine("node-1"), FailureKind.HANG, PERMANENT));
    run.scheduleInPhase(
        RunPhase.SEALING,
        0,
        () -> {
          crashCoordinator();
          injector.repairAll();
        });

    awaitOutcome(Kind.UNKNOWN);

    assertThat(run.database.getNode(0)).isNull();
    assertThat(run.millisByVerdictPhase.get("stop")).as(simulator::formatTrace).isLessThan(5_000);
  }
}
