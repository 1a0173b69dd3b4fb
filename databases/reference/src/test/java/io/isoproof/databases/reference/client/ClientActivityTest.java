package io.isoproof.databases.reference.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ClientActivityTest {
  private final ClientActivity activity = new ClientActivity();

  @ParameterizedTest
  @CsvSource({"32, 0", "100, 4", "10000, 25"})
  void delayGrowsWithTheClients(int clientCount, int expectedMillis) {
    IntStream.range(0, clientCount).forEach(_ -> activity.addClient());

    assertThat(Duration.ofNanos(activity.computeMaxDelayNanos())).hasMillis(expectedMillis);
  }

  @Test
  void delayEndsWhenAQuarterOfTheClientsAreBusy() throws Exception {
    IntStream.range(0, 100).forEach(_ -> activity.addClient());
    IntStream.range(0, 24).forEach(_ -> activity.beginStep());
    FutureTask<Boolean> delay =
        new FutureTask<>(
            () -> {
              activity.awaitBusyClients(Duration.ofHours(1).toNanos());
              return true;
            });
    Thread sender = Thread.startVirtualThread(delay);
    while (sender.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }

    activity.beginStep();

    assertThat(delay.get()).isTrue();
  }
}
