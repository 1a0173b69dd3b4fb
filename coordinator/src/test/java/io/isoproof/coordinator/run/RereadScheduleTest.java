package io.isoproof.coordinator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.run.RereadSchedule.KeyDigest;
import io.isoproof.coordinator.run.RereadSchedule.Progress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RereadScheduleTest {
  private final RereadSchedule schedule =
      new RereadSchedule(Duration.ofSeconds(30), Duration.ofSeconds(200));

  @Test
  void completeSweepNeedsOnePass() {
    assertThat(recordPass(0, 1)).isEqualTo(Progress.COMPLETE);
  }

  @Test
  void stallsOnlyWhenReadsAfterTheTimeoutFoundNothing() {
    assertThat(recordPass(0, 1, 7L)).isEqualTo(Progress.PENDING);
    assertThat(recordPass(30, 31, 7L)).isEqualTo(Progress.PENDING);
    assertThat(recordPass(31, 32, 7L)).isEqualTo(Progress.PENDING);
    assertThat(recordPass(32, 33, 7L)).isEqualTo(Progress.STALLED);
  }

  @Test
  void passesLongerThanBothTimeoutsStallAfterThree() {
    assertThat(recordPass(0, 500, 7L, 8L)).isEqualTo(Progress.PENDING);
    assertThat(recordPass(530, 1_000, 8L, 7L)).isEqualTo(Progress.PENDING);
    assertThat(recordPass(1_000, 1_500, 7L, 8L)).isEqualTo(Progress.STALLED);
  }

  @Test
  void differentKeysRestartTheTimeoutEvenIfTheirCountIsEqual() {
    recordPass(0, 1, 7L);
    recordPass(31, 32, 7L);

    assertThat(recordPass(32, 33, 8L)).isEqualTo(Progress.PENDING);
    assertThat(recordPass(62, 63, 8L)).isEqualTo(Progress.PENDING);
    assertThat(recordPass(63, 64, 8L)).isEqualTo(Progress.PENDING);
  }

  @Test
  void keysThatStillChangeAfterTheOverallTimeoutAreOverdue() {
    for (long second = 0; second <= 200; second += 20) {
      assertThat(recordPass(second, second + 1, second)).isEqualTo(Progress.PENDING);
    }

    assertThat(recordPass(220, 221, 1L)).isEqualTo(Progress.OVERDUE);
  }

  @Test
  void millionsOfKeysAreNextRereadAtTheTimeout() {
    schedule.recordPass(new KeyDigest(5_000_000, 1), 0, 60_000);

    assertThat(schedule.computeDelay(60_000)).hasSeconds(30);
    assertThat(schedule.computeDelay(100_000)).isZero();
  }

  private Progress recordPass(long startSecond, long endSecond, Long... keys) {
    return schedule.recordPass(
        KeyDigest.EMPTY.addKeys(List.of(keys)), startSecond * 1_000, endSecond * 1_000);
  }
}
