package io.isoproof.agent.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogPathsTest {
  @ParameterizedTest
  @ValueSource(strings = {"db-1.log", "*.log", "db-?.{log,txt}", "db-1*"})
  void rotatedFormsOfEachMatchAreListedOnce(String name, @TempDir Path directory)
      throws IOException {
    List<String> expectedNames =
        List.of("db-1.log", "db-1.log.1", "db-1.log-20270108", "db-1.log-old");
    for (String fileName : expectedNames) {
      Files.createFile(directory.resolve(fileName));
    }
    Files.createFile(directory.resolve("data.1"));
    Files.createFile(directory.resolve("other.logic"));

    assertThat(LogPaths.listAllFiles(directory.resolve(name)))
        .map(file -> file.getFileName().toString())
        .containsExactlyInAnyOrderElementsOf(expectedNames);
  }
}
