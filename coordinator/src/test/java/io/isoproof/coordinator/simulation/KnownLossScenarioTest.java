package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.proof.AnomalyType;
import io.isoproof.run.config.KnownAnomaly;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownLossScenarioTest extends SweepScenario {
  /** The replicas lag, so that several pages of incomplete keys follow that of the loss. */
  @ParameterizedTest
  @CsvSource({"LOST_WRITE, KNOWN_ANOMALIES, PASSED", "G1A, INVALID, NOT_CHECKED"})
  void sweepGoesOnAfterALossOnlyIfThatIsKnown(
      AnomalyType knownType, Kind expectedKind, Status expectedStatus) {
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 30, 1, ScheduleOptions.NONE, 1)
                .withKnownAnomalies(
                    List.of(new KnownAnomaly(knownType, List.of(), null, 1, "DB-1"))),
            List.of(DatabaseDefect.LOST_WRITE));
    run.pageKeyCount = 3;
    run.database.lagMillis = 20_000;

    ClusterSwept result = awaitOutcome(expectedKind);

    assertThat(result.lostKey()).isNotNull();
    assertStatuses(result, expectedStatus, expectedStatus, expectedStatus);
  }
}
