package io.isoproof.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.Histograms;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.WorkerStatus.Saturation;
import java.util.List;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class WorkloadMetricsTest {
  private final WorkloadMetrics metrics = new WorkloadMetrics();
  private Saturation saturation = Saturation.NONE;

  private void addStatus(long okCount, long nowMillis, long... latenciesMicros) {
    Histogram latencies = new Histogram(Histograms.SIGNIFICANT_DIGITS);
    LongStream.of(latenciesMicros).forEach(latencies::recordValue);
    String histogram = Histograms.encodeHistogram(latencies);
    metrics.addStatus(
        new WorkerStatus(
            0,
            WorkerStatus.Phase.RUNNING,
            null,
            okCount,
            0,
            0,
            okCount,
            0,
            0,
            histogram,
            histogram,
            null,
            false,
            true,
            okCount,
            nowMillis,
            0,
            true,
            1,
            0L,
            null,
            saturation),
        nowMillis);
  }

  @Test
  void steadyRateStaysSteadyWhenStatusesArriveAroundSampleTimes() {
    addStatus(1_000, 990);
    metrics.takeCounts(1_000);
    assertThat(metrics.takeCounts(2_000).okCount()).isBetween(980L, 1_020L);
    addStatus(2_000, 2_010);
    addStatus(3_000, 2_990);
    assertThat(metrics.takeCounts(3_000).okCount()).isBetween(980L, 1_020L);
  }

  @Test
  void sampleHasALatencyExactlyIfItHasTransactions() {
    addStatus(1_000, 990, 70);
    for (long nowMillis : new long[] {1_000, 2_000}) {
      assertThat(metrics.takeCounts(nowMillis).okCount()).isPositive();
      assertThat(metrics.takeTransactionLatency().p50Micros()).isEqualTo(70);
    }
    assertThat(metrics.takeCounts(3_000).okCount()).isZero();
    assertThat(metrics.takeTransactionLatency()).isEqualTo(MetricsSample.Latency.UNMEASURED);
  }

  @Test
  void namesTheRoleThatLimitsHalfOfTheRecentStatuses() {
    addStatus(100, 100);
    addStatus(200, 200);
    saturation = Saturation.RECORDERS;
    addStatus(300, 900);

    metrics.takeCounts(1_000);
    assertThat(metrics.findSaturatedRoles()).isEmpty();
    metrics.takeCounts(1_150);
    assertThat(metrics.findSaturatedRoles()).containsExactly(TargetRole.RECORDER);
    metrics.takeCounts(2_000);
    assertThat(metrics.findSaturatedRoles()).isEmpty();
  }

  @Test
  void resentStatusesAreCountedOnce() {
    LongStream.of(100, 250, 100, 250, 300).forEach(okCount -> addStatus(okCount, 0));
    assertThat(metrics.takeCounts(333).okCount() + metrics.takeCounts(5_000).okCount())
        .isEqualTo(300);
  }

  @Test
  void recordedTotalKeepsTheStreamsThatDiedWithThePredecessor() {
    MetricsSample.Latency latency = MetricsSample.Latency.UNMEASURED;
    metrics.inheritRecordedTotal(
        List.of(
            new MetricsSample(
                0, 0, 0, 0, 0, 0, 5_000, latency, latency, List.of(), List.of(), List.of())));
    metrics.addInheritedStream(7, 0);
    addStatus(100, 100);

    assertThat(metrics.computeRecordedTotal()).isEqualTo(5_100);
  }

  @Test
  void inheritedStreamCountsOnlyNewTransactions() {
    metrics.addInheritedStream(0, 0);
    metrics.addInheritedStream(7, 50);
    addStatus(9_000, 0);
    addStatus(9_100, 1_000);
    assertThat(metrics.takeCounts(5_000).okCount()).isEqualTo(100);
    assertThat(metrics.computeRecordedTotal()).isEqualTo(9_150);
  }
}
