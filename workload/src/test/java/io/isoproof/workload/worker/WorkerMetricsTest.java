package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.Outcome;
import io.isoproof.workload.Histograms;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class WorkerMetricsTest {
  private static final int INTERVAL_COUNT = 100;
  private static final int LATENCY_COUNT = 24;

  private final WorkerMetrics metrics = new WorkerMetrics();

  private Histogram transferLatencies() {
    return Histograms.decodeHistogram(Histograms.encodeHistogram(metrics.takeLatencies()));
  }

  @Test
  void concurrentlyRecordedLatenciesOfEveryMagnitudeCanBeDecoded() {
    for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
      IntStream.range(0, LATENCY_COUNT)
          .parallel()
          .forEach(exponent -> metrics.countTransaction(Outcome.OK, 100L << exponent));

      assertThat(transferLatencies().getTotalCount()).isEqualTo(LATENCY_COUNT);
    }
  }

  @Test
  void latencyBeyondTheRangeIsCounted() {
    metrics.countTransaction(Outcome.INDETERMINATE, Long.MAX_VALUE);

    assertThat(transferLatencies().getTotalCount()).isOne();
  }
}
