package io.isoproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskProbeTest {
  @Test
  void diskHangsWhileOneWriteExceedsTheTimeout() throws InterruptedException {
    var writer = new CompletableFuture<Thread>();
    var writeEnd = new CompletableFuture<Boolean>();
    AtomicLong nanos = new AtomicLong();
    DiskProbe probe =
        new DiskProbe(
            () -> {
              writer.complete(Thread.currentThread());
              writeEnd.join();
            },
            Duration.ofSeconds(30),
            nanos::get);

    assertThat(probe.pollHang()).isFalse();
    nanos.set(Duration.ofSeconds(30).toNanos());
    assertThat(probe.pollHang()).isFalse();
    nanos.incrementAndGet();
    assertThat(probe.pollHang()).isTrue();

    writeEnd.complete(true);
    writer.join().join();
    assertThat(probe.pollHang()).isFalse();
  }
}
