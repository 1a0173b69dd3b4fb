package io.isoproof.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.process.RedactedOutputs;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.workload.SecretRedactor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunningNodeLogTest {
  @Test
  void secretThatIsLoggedAfterTheRunIsNotServed(@TempDir Path directory) throws IOException {
    Path log = Files.createDirectory(directory.resolve("logs")).resolve("n1.log");
    Files.writeString(log, "login secret-4711\n");
    new RedactedOutputs(directory.resolve("agents/a1"))
        .redactOutput(log, new SecretRedactor(List.of("secret-4711")));
    Files.writeString(log, "logout secret-4711\n", StandardOpenOption.APPEND);

    RunFiles files = new RunFiles(directory);

    assertThat(files.readFile("logs/n1.log", 0)).asString().isEqualTo("login [redacted]\n");
    assertThat(files.readFile("logs/n1.log", 20)).isEmpty();
    assertThat(files.listFiles("logs")).containsExactly(new RunFile("logs/n1.log", 17));
  }
}
