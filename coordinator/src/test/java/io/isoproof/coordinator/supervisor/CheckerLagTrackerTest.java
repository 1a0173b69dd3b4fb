package io.isoproof.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.state.CheckerLag;
import org.junit.jupiter.api.Test;

class CheckerLagTrackerTest {
  private final CheckerLagTracker tracker = new CheckerLagTracker();

  @Test
  void lagGrowsWhileTheCheckerReportsNoProgress() {
    assertThat(tracker.measureLag(100, 100, 1_000)).isEqualTo(new CheckerLag(0, 0));
    assertThat(tracker.measureLag(200, 100, 2_000)).isEqualTo(new CheckerLag(0, 100));
    assertThat(tracker.measureLag(300, 100, 3_000)).isEqualTo(new CheckerLag(1_000, 200));
    assertThat(tracker.measureLag(300, 100, 60_000)).isEqualTo(new CheckerLag(58_000, 200));
    assertThat(tracker.measureLag(300, 300, 61_000)).isEqualTo(new CheckerLag(0, 0));
  }

  @Test
  void restartedCheckerIsBehindByTheWholeRun() {
    tracker.measureLag(100, 100, 1_000);

    assertThat(tracker.measureLag(200, 0, 9_000)).isEqualTo(new CheckerLag(8_000, 200));
  }

  @Test
  void unansweredRequestCountsAfterTheLastTransactionIsAnalyzed() {
    tracker.startRequest(1_000);
    assertThat(tracker.measureLag(100, 100, 8_000)).isEqualTo(new CheckerLag(7_000, 0));

    tracker.finishRequest();
    assertThat(tracker.measureLag(100, 100, 9_000)).isEqualTo(new CheckerLag(0, 0));
  }
}
