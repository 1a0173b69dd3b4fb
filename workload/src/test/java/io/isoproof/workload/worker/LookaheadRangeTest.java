package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.generator.KeyLayout;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LookaheadRangeTest {
  private static final WorkloadOptions STANDARD = WorkloadOptions.createStandard(400);

  @ParameterizedTest
  @CsvSource({"4, 0, 2", "4, 100, 2", "21, 5, 5", "5000, 5, 16"})
  void coversTheRecordingLatencyByDefault(long recording, long transaction, int expected) {
    assertThat(createRange(STANDARD).selectLookahead(recording, transaction)).isEqualTo(expected);
  }

  @Test
  void keepsAnExplicitLookahead() {
    assertThat(createRange(STANDARD.withLookahead(0)).selectLookahead(50, 1)).isZero();
  }

  @Test
  void doesNotGrowWhenKeysRetireQuickly() {
    assertThat(createRange(WorkloadOptions.createStandard(1)).maximum()).isEqualTo(2);
  }

  @Test
  void shrinksAfterAnOutage() {
    LookaheadRange range = createRange(STANDARD);
    LatencyEstimator latency = new LatencyEstimator();
    latency.addSample(Duration.ofSeconds(60).toNanos());
    assertThat(range.selectLookahead(latency.getUpperBoundNanos(), 4_000_000)).isEqualTo(16);

    for (int batch = 0; batch < 200; batch++) {
      latency.addSample(2_000_000);
    }

    assertThat(range.selectLookahead(latency.getUpperBoundNanos(), 4_000_000)).isEqualTo(2);
  }

  @Test
  void batchIntervalDoesNotGrowWithTheFleet() {
    assertThat(FlushPolicy.computeInterval(1_000, 2)).isEqualTo(Duration.ofMillis(11));
  }

  @Test
  void onlyALargePacedRunHasALongerBatchInterval() {
    assertThat(FlushPolicy.computePacedInterval(10_000, 10_000)).hasMillis(25);
    assertThat(FlushPolicy.computePacedInterval(10_000, 200_000)).hasNanos(12_500_000);
    assertThat(FlushPolicy.computePacedInterval(10_000, 0)).isZero();
    assertThat(FlushPolicy.computePacedInterval(9_999, 10_000)).isZero();
  }

  private static LookaheadRange createRange(WorkloadOptions options) {
    return LookaheadRange.forWorkload(
        options, new KeyLayout(options, 400).getKeySpace(0).getRotationPeriod(), 400);
  }
}
