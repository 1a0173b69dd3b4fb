package io.isoproof.run.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.ControlRecord.CoordinatorStarted;
import io.isoproof.run.log.ControlRecord.PhaseStarted;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The time that a partition, planned from 21 s to 31 s, excuses if a successor heals it. */
class InheritedFaultDurationTest {
  @Test
  void faultThatHealEndsExcusesNoTimeAfterTheWorkload() {
    assertThat(measureExcludedMillis(RunPhase.HEALING, 25_000, 25_000)).isEqualTo(4_000);
  }

  @Test
  void faultThatATakeoverProlongsIsExcusedUntilItsHeal() {
    assertThat(measureExcludedMillis(RunPhase.RUNNING, 39_000, 60_000)).isEqualTo(18_000);
  }

  @Test
  void faultThatATakeoverProlongsExcusesNoTimeAfterItsLease() {
    assertThat(measureExcludedMillis(RunPhase.RUNNING, 55_000, 60_000)).isEqualTo(20_000);
  }

  private static long measureExcludedMillis(RunPhase phase, long healMillis, long workloadMillis) {
    LoggedRun run = new LoggedRun("faults.schedule=[{at: 21s, duration: 10s, kind: partition}]");
    run.isSkipped = _ -> true; // Omits the default record, which has a heal.
    CoordinatorStarted start = run.createLog().findRunStart().orElseThrow();
    MetricsSample sample = run.createLog().getSamples().getLast();
    var fault = start.configuration().generateSchedule().getFirst().specification();
    RunLog log =
        run.addRecord(
                new CoordinatorStarted(
                    healMillis,
                    2,
                    start.runId(),
                    start.configuration(),
                    start.placement(),
                    List.of()))
            .addRecord(new PhaseStarted(healMillis, phase, null))
            .addRecord(
                FaultRecord.createIntent(1, fault, List.of(), 0)
                    .toApplied(21_000, 0, new FaultRecord.Timing(21_000, 0, 0), true, null)
                    .toHealed(healMillis))
            .addRecord(sample)
            .createLog();
    RunDuration duration = new RunDuration(60_000, workloadMillis, null, false);
    return ClusterWorkload.listWorkloads(start.configuration(), log, duration)
        .getFirst()
        .faults()
        .getFirst()
        .durationMillis();
  }
}
