package io.isoproof.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.fleet.Throttle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PrimarySearchTest {
  private final List<CompletableFuture<List<String>>> calls = new ArrayList<>();
  private final PrimarySearch search =
      new PrimarySearch(this::startCall, new Throttle(() -> 0, Duration.ZERO));

  private CompletableFuture<List<String>> startCall() {
    calls.add(new CompletableFuture<>());
    return calls.getLast();
  }

  @Test
  void latestCallThatNamesAPrimaryTakesPrecedenceWhicheverFinishesLast() {
    assertThat(search.pollPrimaries()).isEmpty();
    assertThat(search.pollPrimaries()).isEmpty();

    calls.get(1).complete(List.of("n2"));
    assertThat(search.pollPrimaries()).contains(List.of("n2"));
    calls.get(0).complete(List.of("n1"));
    calls.get(2).complete(List.of());

    assertThat(search.pollPrimaries()).contains(List.of("n2"));
  }

  @Test
  void failedCallIsAnAnswerWithoutPrimaries() {
    assertThat(search.pollPrimaries()).isEmpty();

    calls.getFirst().completeExceptionally(new IllegalStateException("unreachable"));

    assertThat(search.pollPrimaries()).contains(List.of());
  }
}
