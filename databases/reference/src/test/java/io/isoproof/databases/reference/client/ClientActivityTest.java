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
    queueSteps(24);
    activity.removeQueuedSteps(24);
    FutureTask<Boolean> delay = startDelay();

    queueSteps(1);

    assertThat(delay.get()).isTrue();
  }

  @Test
  void sentStepsOfManyClientsDoNotEndTheDelay() throws Exception {
    IntStream.range(0, 600).forEach(_ -> activity.addClient());
    queueSteps(449);
    activity.removeQueuedSteps(300);
    FutureTask<Boolean> delay = startDelay();

    queueSteps(1);

    assertThat(delay.get()).isTrue();
  }

  private void queueSteps(int stepCount) {
    for (int index = 0; index < stepCount; index++) {
      activity.beginStep();
      activity.addQueuedStep();
    }
  }

  /** Returns once the delay has begun. */
  private FutureTask<Boolean> startDelay() throws InterruptedException {
    FutureTask<Boolean> delay =
        new FutureTask<>(
            () -> {
              activity.awaitBusyClients(Duration.ofHours(1).toNanos());
              return true;
            });
    Thread sender = Thread.startVirtualThread(delay);
    while (sender.getState() != Thread.State.TIMED_WAITING) {
      assertThat(delay).isNotDone();
      Thread.sleep(1);
    }
    return delay;
  }
}
