package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A correct node exits at the end of its recovery from a reboot, and recovers in its next start.
 */
class RepeatedRecoveryScenarioTest extends SweepScenario {
  @Test
  void twoRecoveriesWithinOneTimeoutPass() {
    startReboot(20_000);

    awaitOutcome(Kind.VALID);
    assertThat(run.database.restartExitMillis).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "a failed start does not restart timeouts.recovery",
      withExceptions = AssertionError.class)
  void twoRecoveriesThatAreEachWithinTheTimeoutPass() {
    startReboot(40_000);

    awaitOutcome(Kind.VALID);
  }

  private void startReboot(int recoveryMillis) {
    startRun(DatabaseDefect.NONE);
    run.restartExit = RestartExit.BEFORE_LISTENING;
    run.database.recoveryMillis = recoveryMillis;
    run.scheduleInPhase(
        RunPhase.RUNNING, 22_000, () -> failNodeMachine("n3", FailureKind.CRASH, 1_000));
  }
}
