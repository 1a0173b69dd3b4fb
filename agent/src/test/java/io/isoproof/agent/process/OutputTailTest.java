package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.workload.SecretRedactor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputTailTest {
  @ParameterizedTest
  @ValueSource(strings = {"\n", " "})
  void lastLinesSplitNoSecret(String separator, @TempDir Path directory) throws IOException {
    String secret = "eyJ" + "x".repeat(890) + "signature";
    Path logFile =
        Files.writeString(directory.resolve("log"), ("token " + secret + separator).repeat(12));

    assertThat(
            new SecretRedactor(List.of(secret)).redactSecrets(OutputTail.readLastLines(logFile, 0)))
        .startsWith("token [redacted]")
        .doesNotContain("signature");
  }
}
