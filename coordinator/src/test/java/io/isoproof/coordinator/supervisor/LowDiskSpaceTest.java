package io.isoproof.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.recorder.RecorderStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LowDiskSpaceTest {
  private final LowDiskSpace shortage = new LowDiskSpace(10_000, Duration.ofSeconds(20));

  private void addStatus(long second, long usedBytes, long freeBytes) {
    shortage.addStatus(
        new RecorderStatus(
            0,
            RecorderStatus.State.ACTIVE,
            1,
            1,
            true,
            true,
            false,
            1,
            0,
            0,
            0,
            usedBytes,
            freeBytes,
            freeBytes < 512,
            freeBytes <= 64),
        1_000 * second);
  }

  @Test
  void workloadEndsOnceItHasUsedANinthOfTheLowSpace() {
    addStatus(0, 1_000, 5_000);
    addStatus(1, 1_000, 450);
    addStatus(3_600, 1_050, 400);
    assertThat(shortage.endsWorkload()).isFalse();

    addStatus(3_601, 1_051, 399);

    assertThat(shortage.endsWorkload()).isTrue();
    assertThat(shortage.endsRecording()).isFalse();
  }

  @Test
  void recordingEndsOnlyIfTheDiskStaysFullForTheTimeout() {
    addStatus(0, 1_000, 0);
    addStatus(19, 1_000, 5_000);
    addStatus(20, 1_000, 0);
    addStatus(40, 1_000, 0);
    assertThat(shortage.endsRecording()).isFalse();

    addStatus(41, 1_000, 0);

    assertThat(shortage.endsRecording()).isTrue();
  }

  @Test
  void sizeLimitAppliesAtOnce() {
    addStatus(0, 9_950, 50);

    assertThat(shortage.endsWorkload()).isTrue();
    assertThat(shortage.endsRecording()).isTrue();
  }
}
