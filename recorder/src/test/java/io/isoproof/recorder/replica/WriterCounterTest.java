package io.isoproof.recorder.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WriterCounterTest {
  @Test
  void forgetsWritersThatWereSilentForAWholeWindow() {
    WriterCounter counter = new WriterCounter(0);
    IntStream.of(1, 2, 3, 3).forEach(stream -> counter.addMessage(stream, 0));

    counter.addMessage(1, Duration.ofSeconds(11).toNanos());
    assertThat(counter.getCount()).isEqualTo(3);

    counter.addMessage(1, Duration.ofSeconds(22).toNanos());
    assertThat(counter.getCount()).isOne();
  }
}
