package io.isoproof.recorder.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.recorder.WriterStatistics;
import org.junit.jupiter.api.Test;

final class LatencyTrackerTest {
  private final LatencyTracker tracker = new LatencyTracker();

  @Test
  void idleTimeIsNotAStall() {
    tracker.recordAppend(1_000_000);
    tracker.recordAppend(1_020_000);
    tracker.recordAcknowledgement(1, 1_030_000);
    tracker.recordAcknowledgement(1, 1_100_000);

    WriterStatistics statistics = tracker.takeStatistics(9_000_000);

    assertThat(statistics.longestStallMicros()).isEqualTo(70);
    assertThat(statistics.latencyMicros().getMinValue()).isEqualTo(30);
    assertThat(statistics.latencyMicros().getMaxValue()).isEqualTo(80);
    assertThat(tracker.takeStatistics(9_500_000).longestStallMicros()).isZero();
  }

  @Test
  void ongoingStallKeepsGrowingAcrossIntervals() {
    tracker.recordAppend(0);

    assertThat(tracker.takeStatistics(1_000_000).longestStallMicros()).isEqualTo(1000);
    assertThat(tracker.takeStatistics(2_000_000).longestStallMicros()).isEqualTo(2000);
  }
}
