package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class AlignedTimerTest {
  @Test
  void repeatsAnActionAndReportsItsFailure() throws Exception {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    AtomicInteger callCount = new AtomicInteger();
    try (AlignedTimer timer = new AlignedTimer(failure::complete)) {
      timer.schedulePeriodically(
          () -> {
            if (callCount.incrementAndGet() == 3) {
              throw new IllegalStateException("third call");
            }
          },
          Duration.ofMillis(1));

      assertThat(failure.get()).hasMessage("third call");
    }
  }
}
