package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Simulated runs in which n3 skips one of the last appends, and every node returns those appends
 * only after the sweep's confirming appends.
 */
class DivergedReplicaScenarioTest {
  private record RunResult(Kind kind, Status replicaStatus) {}

  private static List<RunResult> results;

  /** Only half of the keys get a confirming append, so each run skips a different append. */
  @BeforeAll
  static void simulateRuns() {
    results =
        IntStream.rangeClosed(1, 10)
            .mapToObj(tickCount -> simulateRun(10_000 - tickCount * SimulatedFleet.TICK_MILLIS))
            .toList();
  }

  private static RunResult simulateRun(int defectDelayMillis) {
    SimulatedFleet fleet =
        new SimulatedFleet(new Simulator(1), SimulatedFleet.Layout.DEDICATED, false);
    try {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 10, 1, ScheduleOptions.NONE),
              DatabaseDefect.DIVERGED_REPLICA);
      run.database.defectDelayMillis = defectDelayMillis;
      run.database.publishDelayMillis = 7_000;
      run.awaitEnd();
      return new RunResult(
          run.findOutcome().orElseThrow().kind(),
          run.readLog().listSweeps().getLast().nodes().getLast().status());
    } finally {
      fleet.close();
    }
  }

  @Test
  void everyRunIsInvalidOrUnhealthy() {
    assertThat(results).extracting(RunResult::kind).isSubsetOf(Kind.INVALID, Kind.UNHEALTHY);
  }

  @Test
  void replicaThatSkippedAnAppendIsNeverPassed() {
    assertThat(results).extracting(RunResult::replicaStatus).doesNotContain(Status.PASSED);
  }
}
