package io.isoproof.systemtests.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.process.ClockLibrary;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Requires(Prerequisite.C_COMPILER)
class ClockLibraryTest {
  @TempDir Path directory;

  @Test
  void deadlinesAndClockFunctionsFollowAnOffsetOfAnHour() throws Exception {
    copyResource(ClockLibrary.class, "clock_offset.c");
    copyResource(getClass(), "timed_waits.c");
    Files.writeString(directory.resolve("offset"), "+3600");
    String script =
        """
        cc -O2 -shared -fPIC -o library.so clock_offset.c -ldl && cc -pthread timed_waits.c -lrt &&
          FAKETIME_TIMESTAMP_FILE=offset LD_PRELOAD=./library.so ./a.out
        """;

    try (var process =
        IsoproofProcess.startProcess(directory, new ProcessBuilder("sh", "-c", script))) {
      IsoproofProcess.Result result = process.awaitResult();
      assertThat(result.exitCode()).as("%s", result).isZero();
    }
  }

  private void copyResource(Class<?> owner, String name) throws Exception {
    try (InputStream source = owner.getResourceAsStream(name)) {
      Files.copy(source, directory.resolve(name));
    }
  }
}
