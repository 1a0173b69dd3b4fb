package io.isoproof.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.workload.SecretRedactor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RunningNodeLogTest {
  @Test
  @ExpectedToFail(
      value = "An agent also serves what a node has logged since the redaction",
      withExceptions = AssertionError.class)
  void secretThatIsLoggedAfterTheRunIsNotServed(@TempDir Path directory) throws IOException {
    Path log = Files.createDirectory(directory.resolve("logs")).resolve("n1.log");
    Files.writeString(log, "login secret-4711\n");
    new SecretRedactor(List.of("secret-4711")).redactFile(log);
    Files.writeString(log, "logout secret-4711\n", StandardOpenOption.APPEND);

    byte[] servedLog = new RunFiles(directory).readFile("logs/n1.log", 0);

    assertThat(servedLog).asString().doesNotContain("secret-4711");
  }
}
