package io.isoproof.proof.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockSample;
import io.isoproof.history.Timing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockRulesTest {
  private static final Timing EARLIER = new Timing(1, 0, 900, 0, 0);
  private static final Timing LATER = new Timing(3, 100, 200, 0, 0);

  /** Stream 1, recorder 0, stream 2, recorder 1, stream 3; every comparison holds by 1. */
  private static final List<ClockSample> CHAIN =
      List.of(
          new ClockSample(1, 0, 7, 901, 50, 910),
          new ClockSample(2, 0, 7, 10, 51, 20),
          new ClockSample(2, 1, 4, 21, 5, 30),
          new ClockSample(3, 1, 4, 90, 6, 99));

  @Test
  void acceptsACausalChainOnlyAsAWhole() {
    for (int size = 0; size <= CHAIN.size(); size++) {
      assertThat(provesOrder(CHAIN.subList(0, size))).isEqualTo(size == CHAIN.size());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, 9, 0, 7, 901, 50, 910",
    "0, 1, 0, 7, 900, 50, 910",
    "1, 2, 9, 7, 10, 51, 20",
    "1, 2, 0, 8, 10, 51, 20",
    "1, 2, 0, 7, 10, 50, 20",
    "1, 2, 0, 7, 10, 51, 21",
    "2, 9, 1, 4, 21, 5, 30",
    "3, 9, 1, 4, 90, 6, 99",
    "3, 3, 1, 4, 90, 6, 100"
  })
  void rejectsAChainWithOneBrokenLink(
      int index,
      int stream,
      int recorder,
      long incarnation,
      long sendStamp,
      long reading,
      long receiveStamp) {
    List<ClockSample> samples = new ArrayList<>(CHAIN);
    samples.set(
        index, new ClockSample(stream, recorder, incarnation, sendStamp, reading, receiveStamp));

    assertThat(provesOrder(samples)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "10, 50, 61, true",
    "10, 50, 60, false",
    "10, -5, 8, false",
    "10, 9223372036854775807, 20, false",
    "9223372036854775807, 50, 0, false",
    "-9223372036854775807, 50, 9223372036854775807, true"
  })
  void requiresASeparationAboveTheSkewBound(long end, long bound, long start, boolean expected) {
    assertThat(
            ClockRules.provesOrder(
                new ClockEvidence.SkewBound(bound), Timing.of(end, end), Timing.of(start, start)))
        .isEqualTo(expected);
  }

  @Test
  void neverComparesStampsOfDifferentStreams() {
    assertThat(ClockRules.provesOrder(new ClockEvidence.LineOrder(), Timing.of(0, 1), LATER))
        .isFalse();
  }

  private static boolean provesOrder(List<ClockSample> samples) {
    return ClockRules.provesOrder(new ClockEvidence.MessageChain(samples), EARLIER, LATER);
  }
}
