package io.isoproof.coordinator.simulation;

import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.FaultKind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restarted node passes one readiness check, and then its peers hang for 4 s. */
class UnmarkedNodeExitScenarioTest {
  /** With some of these durations, the check precedes the agent's report of the new process. */
  @Test
  @ExpectedToFail(
      value = "only a check after that report marks the node ready",
      withExceptions = AssertionError.class)
  void exitRightAfterAQuorumReturnsFailsNodeExits() {
    for (int crashMillis = 2_000; crashMillis < 4_000; crashMillis += 50) {
      Scenario scenario = new Scenario();
      try {
        scenario.startCrash(crashMillis);

        scenario.awaitOutcome(Kind.UNHEALTHY);
      } finally {
        scenario.closeFleet();
      }
    }
  }

  private static final class Scenario extends SweepScenario {
    void startCrash(int crashMillis) {
      FaultSpecification crash =
          new FaultSpecification(FaultKind.CRASH, TargetRole.DATABASE, TargetSelector.NAMED)
              .withTargets(TargetSelector.NAMED, List.of("n3"));
      startRun(
          new ScheduleOptions(
              List.of(),
              Duration.ZERO,
              Duration.ZERO,
              List.of(new ScheduledFault(5_000, crashMillis, crash))),
          DatabaseDefect.NODE_EXIT);
      run.database.defectDelayMillis = Integer.MAX_VALUE;
      run.scheduleInPhase(
          RunPhase.RUNNING,
          6_000,
          () ->
              runWhen(
                  () ->
                      run.database.getNode(2).isRunning()
                          && run.database.getNode(2).hasPassedCheck(),
                  () -> {
                    setPeersHung(true);
                    run.database.defectDelayMillis = 0;
                    simulator.scheduleAction(4_000, () -> setPeersHung(false));
                  }));
    }

    private void setPeersHung(boolean isHung) {
      run.database.getNode(0).hung = isHung;
      run.database.getNode(1).hung = isHung;
    }
  }
}
