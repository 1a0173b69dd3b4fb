package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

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
