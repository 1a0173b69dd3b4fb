package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import org.junit.jupiter.api.Test;

/** One cell's ten clusters in the simulator. {@code -Disoproof.longRunSeconds=7200} is a night. */
class LongRunScenarioTest {
  private static final int DURATION_SECONDS = Integer.getInteger("isoproof.longRunSeconds", 600);
  private static final int CLUSTER_COUNT = 10;

  @Test
  void takeoverNearTheEndRepeatsOnlyRecentFaultsAndLosesNone() {
    try (SimulatedFleet fleet =
        new SimulatedFleet(new Simulator(1), SimulatedFleet.Layout.DEDICATED, false)) {
      fleet.addMachines("shared-", 3 * (CLUSTER_COUNT - 1), Role.NODE, Role.WORKER);
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(
                  1, DURATION_SECONDS, CLUSTER_COUNT, ScheduleOptions.DEFAULT, CLUSTER_COUNT),
              DatabaseDefect.NONE);
      run.scheduleInPhase(
          RunPhase.RUNNING,
          1_000L * (DURATION_SECONDS - 20),
          () -> new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));
      run.awaitEnd();

      RunLog log = run.readLog();
      assertThat(run.findOutcome().map(RunOutcome::kind)).contains(RunOutcome.Kind.VALID);
      assertThat(log.getCoordinatorStarts()).hasSize(2);
      assertThat(log.getCoordinatorStarts().getLast().faults()).hasSizeBetween(1, 500);
      assertThat(log.getFaults().stream().map(fault -> (long) fault.id()))
          .containsAll(run.effectMillisByFaultId.keySet());
      long punctualCount =
          log.getFaults().stream()
              .filter(FaultRecord::effective)
              .filter(fault -> fault.timing().applicationLatenessMillis() < 1_000)
              .count();
      assertThat(100 * punctualCount)
          .isGreaterThanOrEqualTo(99L * run.configuration.generateSchedule().size());
    }
  }
}
