package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void catchesUpAfterAStallAtTwiceTheRateAndThenHoldsTheRate() {
    Pacer pacer = new Pacer(1_000, new SplittableRandom(1), 0);

    assertThat(countStarts(pacer, 10 * SECOND, 20 * SECOND)).isBetween(19_700, 20_300);
    assertThat(countStarts(pacer, 20 * SECOND, 30 * SECOND)).isBetween(9_700, 10_300);
  }

  @Test
  void startsOnMillisecondTicksWithoutLosingRate() {
    Pacer pacer = new Pacer(125, new SplittableRandom(1), 17);

    assertThat(pacer.scheduleNextStart(17) % 1_000_000).isZero();
    assertThat(countStarts(pacer, 17, 100 * SECOND)).isBetween(12_400, 12_600);
  }

  @ParameterizedTest
  @CsvSource({"10, 3, 1", "10, 10, 4", "10, 500, 8", "50, 500, 2"})
  void ticksGrowWithTheLatencyUpToAnEighthOfTheInterval(
      int rate, long latencyMillis, long expectedTickMillis) {
    Pacer pacer = new Pacer(rate, new SplittableRandom(1), 0);
    pacer.addLatency(latencyMillis * 1_000_000);

    long startMillisBits = 0;
    for (int index = 0; index < 100; index++) {
      startMillisBits |= pacer.scheduleNextStart(0) / 1_000_000;
    }

    assertThat(Long.lowestOneBit(startMillisBits)).isEqualTo(expectedTickMillis);
  }

  @Test
  void rateZeroNeverWaits() {
    assertThat(new Pacer(0, new SplittableRandom(1), 0).scheduleNextStart(5)).isEqualTo(5);
  }

  private static int countStarts(Pacer pacer, long fromNanos, long toNanos) {
    int startCount = 0;
    for (long now = fromNanos; now < toNanos; now = pacer.scheduleNextStart(now)) {
      startCount++;
    }
    return startCount;
  }
}
