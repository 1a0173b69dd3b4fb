package io.isoproof.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TransactionTest {
  @Test
  void pauseEndsWhenTheWorkloadStops() throws InterruptedException {
    MicroOperation read = new MicroOperation.Read(1, Duration.ofDays(1));
    AtomicInteger pollCount = new AtomicInteger();
    Transaction transaction =
        new Transaction(
            List.of(read),
            new Node(0, "n1", "127.0.0.1", 1),
            () -> pollCount.incrementAndGet() == 3);

    transaction.pauseBefore(read);

    assertThat(pollCount).hasValue(3);
  }
}
