package io.isoproof.agent.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeartbeatTest {
  private final AtomicLong clockNanos = new AtomicLong();
  private Path file;
  private Heartbeat heartbeat;

  @BeforeEach
  void observeFirstUpdate(@TempDir Path directory) throws IOException {
    file = directory.resolve("heartbeat");
    heartbeat = new Heartbeat(file, clockNanos::get);
    Files.createFile(file);
    assertThat(heartbeat.hasTimedOut()).isFalse();
  }

  private boolean pollRepeatedly(int pollCount, int intervalSeconds) {
    boolean overdue = false;
    for (int index = 0; index < pollCount; index++) {
      clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(intervalSeconds));
      overdue = heartbeat.hasTimedOut();
    }
    return overdue;
  }

  @Test
  void processIsOverdueOnlyAfterTheTimeoutWithoutAnUpdate() {
    assertThat(pollRepeatedly(10, 1)).isFalse();
    file.toFile().setLastModified(1_000);
    assertThat(pollRepeatedly(10, 1)).isFalse();
    assertThat(pollRepeatedly(4, 1)).isTrue();
  }

  @Test
  void suspensionOfTheWatcherDoesNotCount() {
    assertThat(pollRepeatedly(2, 3_600)).isFalse();
  }
}
