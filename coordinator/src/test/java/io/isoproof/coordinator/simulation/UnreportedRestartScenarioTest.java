package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.outcome.RunOutcome.Kind;
import org.junit.jupiter.api.Test;

/** A simulated run in which no report shows that a node has been restarted. */
class UnreportedRestartScenarioTest extends SweepScenario {
  @Test
  void nodeIsUnobservedIfItsAgentIsCutOffAsItRestartsTheNode() {
    startRun(DatabaseDefect.NONE);
    run.database.exitsNormally = true;
    run.database.defectDelayMillis = 5_000;
    runWhen(
        () -> run.database.hasNodeExited && run.database.getNode(2).isAlive(),
        () -> run.database.getNode(2).machine.getAgent().isolated = true);

    awaitOutcome(Kind.UNKNOWN);

    assertThat(run.readLog().getNodeTimeline().listUnobserved()).hasSize(1);
  }
}
