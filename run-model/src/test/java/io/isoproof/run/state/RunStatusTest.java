package io.isoproof.run.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.MetricsSample.Latency;
import io.isoproof.run.log.MetricsSample.RecorderHealth;
import io.isoproof.run.log.MetricsSample.RoleUsage;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunStatusTest {
  private static RunStatus createStatus(
      long okCount, Latency latency, RecorderHealth... recorders) {
    return createStatus(okCount, latency, List.of(recorders), List.of());
  }

  private static RunStatus createStatus(
      long okCount, Latency latency, List<RecorderHealth> recorders, List<RoleUsage> roles) {
    MetricsSample sample =
        new MetricsSample(
            0, 5_000, 1_000, okCount, 0, 0, 900, latency, latency, recorders, roles, List.of());
    return new RunStatus(
        "run", RunPhase.RUNNING, 1, 5_000, 30_000, 1, sample, null, List.of(), List.of(), null);
  }

  @Test
  void progressShowsRateAndLatency() {
    assertThat(createStatus(200, new Latency(1_500, 2_000, 8_000, 9_000)).formatProgress())
        .isEqualTo("5/30 s | 200 txn/s, 100% ok | p50 1.5 ms, p99 8.0 ms | 900 recorded");
  }

  @Test
  void progressNamesTheSaturatedRoles() {
    List<RoleUsage> roles =
        List.of(
            new RoleUsage(TargetRole.DATABASE, 3, 1, 1, 1, 1, 0.5, false),
            new RoleUsage(TargetRole.RECORDER, 3, 1, 1, 1, 1, 0.5, true));

    assertThat(createStatus(200, Latency.UNMEASURED, List.of(), roles).formatProgress())
        .endsWith("900 recorded | saturated: recorder");
  }

  @Test
  void sweepShowsTheFractionDoneAndTheTimeLeft() {
    SweepProgress first = new SweepProgress(30_000, 40_000, 1_500);

    assertThat(first.mergeProgress(new SweepProgress(0, 80_000, 0)).formatProgress())
        .isEqualTo("25% of 120,000 reads, 5 s left");
    assertThat(new SweepProgress(0, 9, 0).formatProgress()).isEqualTo("0% of 9 reads");
  }

  @Test
  void progressOmitsWhatAnIntervalWithoutTransactionsCannotMeasure() {
    assertThat(createStatus(0, Latency.UNMEASURED).formatProgress())
        .isEqualTo("5/30 s | 0 txn/s | 900 recorded");
  }

  @Test
  void progressShowsTheCheckerLagUntilTheVerdict() {
    CheckerLag lag = new CheckerLag(95_400, 4_700_000);
    RunStatus status =
        new RunStatus("run", RunPhase.CHECKING, 1, 0, 0, 1, null, lag, List.of(), List.of(), null);

    assertThat(status.formatProgress()).isEqualTo("checking | checker 95 s behind (4,700,000 txn)");
  }

  @Test
  void detailsShowNoSizesForAnUnreachableRecorder() {
    RunStatus status =
        createStatus(
            0,
            Latency.UNMEASURED,
            new RecorderHealth("r1", true, true, 1 << 20, 2 << 20, null),
            new RecorderHealth("r2", false, false, 0, 0, "spare"));
    assertThat(status.formatDetails().lines())
        .endsWith(
            "r1           active, 1.0 MiB stored, 2.0 MiB free",
            "r2           unreachable, moved to spare");
  }
}
