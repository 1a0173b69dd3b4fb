package io.isoproof.agent.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LinkModelTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void jitterKeepsTheOrderAndTheMeanOfABusyLink() {
    LinkModel link =
        new LinkModel.Delay(Duration.ofMillis(50), Duration.ofMillis(20), new SplittableRandom(1));
    LongSummaryStatistics latencies = new LongSummaryStatistics();
    long previousNanos = 0;
    for (long nowNanos = 0; nowNanos < 100_000 * MILLISECOND; nowNanos += MILLISECOND) {
      long releaseNanos = link.schedulePacket(nowNanos, 100).orElseThrow();
      assertThat(releaseNanos).isGreaterThanOrEqualTo(previousNanos);
      latencies.accept(releaseNanos - nowNanos);
      previousNanos = releaseNanos;
    }

    assertThat(latencies.getMin()).isBetween(30 * MILLISECOND, 35 * MILLISECOND);
    assertThat(latencies.getMax()).isBetween(65 * MILLISECOND, 70 * MILLISECOND);
    assertThat(latencies.getAverage() / MILLISECOND).isBetween(49.0, 52.0);
  }

  @Test
  void bandwidthLimitDropsPacketsBeyondABacklogOfOneSecondAndSavesNoCredit() {
    LinkModel link = new LinkModel.BandwidthLimit(80_000);

    assertThat(link.schedulePacket(0, 6_000)).hasValue(600 * MILLISECOND);
    assertThat(link.schedulePacket(0, 6_000)).hasValue(1_200 * MILLISECOND);
    assertThat(link.schedulePacket(0, 10)).isEmpty();
    assertThat(link.schedulePacket(200 * MILLISECOND, 10)).hasValue(1_201 * MILLISECOND);
    assertThat(link.schedulePacket(9_000 * MILLISECOND, 10)).hasValue(9_001 * MILLISECOND);
  }
}
