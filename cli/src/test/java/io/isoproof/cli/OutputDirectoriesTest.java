package io.isoproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputDirectoriesTest {
  private static final String UNFINISHED_MESSAGE = "The check did not finish";

  @TempDir Path directory;

  private String markUnfinished() throws IOException {
    OutputDirectories.markUnfinished(directory);
    return Files.readString(directory.resolve("junit.xml"));
  }

  @Test
  void unfinishedCheckKeepsTheFailureOfARun() throws IOException {
    Files.writeString(directory.resolve("run.json"), "{}");
    OutputDirectories.recordExitCode(directory, ExitCode.INVALID);

    assertThat(markUnfinished()).contains("<failure").doesNotContain(UNFINISHED_MESSAGE);
  }

  @Test
  void unfinishedCheckReplacesThePassOfARun() throws IOException {
    Files.writeString(directory.resolve("run.json"), "{}");
    Files.writeString(
        directory.resolve("junit.xml"),
        "<testsuite tests=\"1\" failures=\"0\" errors=\"0\"><testcase name=\"a\"/></testsuite>");

    assertThat(markUnfinished()).contains(UNFINISHED_MESSAGE);
  }

  @Test
  void unfinishedCheckReplacesTheFailureOfAnotherCheck() throws IOException {
    OutputDirectories.recordExitCode(directory, ExitCode.INVALID);

    assertThat(markUnfinished()).contains(UNFINISHED_MESSAGE).doesNotContain("<failure");
  }
}
