package io.isoproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class FileErrorsTest {
  @Test
  void namesTheClassAndCauseOfAnExceptionWithoutAMessage() {
    assertThat(FileErrors.createBadInput(Path.of("a"), new ClosedChannelException()))
        .hasMessage("a: java.nio.channels.ClosedChannelException");
    assertThat(FileErrors.createBadInput(Path.of("a"), new IOException("", new Error("cause"))))
        .hasMessage("a: java.io.IOException: java.lang.Error: cause");
  }
}
