package io.isoproof.benchmarks.overhead;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RateLossTest {
  @Test
  void driftBetweenPairsAddsNoMargin() {
    assertThat(RateLoss.estimateFromPairs(new double[] {100, 300}, new double[] {90, 270}))
        .hasToString("10.0% +/- 0.0");
  }

  @Test
  void marginIsTwoStandardErrors() {
    assertThat(RateLoss.estimateFromPairs(new double[] {100, 100}, new double[] {80, 100}))
        .hasToString("10.0% +/- 20.0");
  }
}
