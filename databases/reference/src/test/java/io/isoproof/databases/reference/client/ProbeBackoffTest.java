package io.isoproof.databases.reference.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProbeBackoffTest {
  private final ProbeBackoff backoff = new ProbeBackoff();
  private Duration minDelay = Duration.ZERO;

  @Test
  void increasesTheDelayUpToTheMaximumUntilItIsReset() {
    assertThat(countRounds(0, 1)).isBetween(6L, 9L);
    assertThat(countRounds(1, 50)).isPositive();
    assertThat(countRounds(50, 100)).isBetween(10L, 20L);
    backoff.resetDelay();
    assertThat(countRounds(100, 101)).isBetween(6L, 9L);
  }

  @Test
  void startsAtTheMinimumDelay() {
    minDelay = Duration.ofSeconds(2);
    assertThat(countRounds(0, 1)).isOne();
  }

  private long countRounds(long startSecond, long endSecond) {
    return LongStream.range(startSecond * 1_000, endSecond * 1_000)
        .filter(
            millis -> backoff.tryStartRound(millis * 1_000_000, minDelay, Duration.ofSeconds(5)))
        .count();
  }
}
