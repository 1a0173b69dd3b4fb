package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.IsoproofProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherTest {
  @TempDir Path directory;

  @Test
  void namesTheRequiredJdkWhenOnlyAnOlderOneExists() throws Exception {
    Path oldJdk = Files.createDirectories(directory.resolve("jdk-17/bin")).getParent();
    Files.createFile(oldJdk.resolve("bin/java")).toFile().setExecutable(true);
    Files.writeString(oldJdk.resolve("release"), "JAVA_VERSION=\"17.0.15\"\n");
    ProcessBuilder builder = IsoproofProcess.createBuilder("run");
    builder
        .environment()
        .putAll(
            Map.of(
                "JAVA_HOME",
                oldJdk.toString(),
                "HOME",
                directory.toString(),
                "ISOPROOF_JVM_DIRECTORY",
                directory.toString(),
                "PATH",
                oldJdk.resolve("bin") + ":" + System.getenv("PATH")));

    Result result = runProcess(builder);

    assertThat(result.exitCode()).isEqualTo(254);
    assertThat(result.standardError()).contains("no JDK 25", "set JAVA_HOME");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "run",
        "check",
        "verify",
        "report",
        "export",
        "import",
        "conformance",
        "agent",
        "recorder",
        "credentials",
        "doctor",
        "status",
        "stop",
        "heal",
        "fetch",
        "completion"
      })
  void helpHasAnExampleOfTheCommand(String command) throws Exception {
    Result result = IsoproofProcess.runCommand(directory, command, "--help");

    assertThat(result.exitCode()).isZero();
    assertThat(result.standardOutput()).containsPattern("(?s)Examples?:.*isoproof " + command);
  }

  @Test
  void suggestsACommandForAMisspelledOne() throws Exception {
    Result result = IsoproofProcess.runCommand(directory, "chek");

    assertThat(result.exitCode()).isEqualTo(254);
    assertThat(result.standardError()).contains("isoproof check");
  }

  @Test
  void bashCompletesAnOptionOfASubcommand() throws Exception {
    String script =
        """
        source <("$0" completion)
        COMP_LINE='isoproof run --dur' COMP_WORDS=(isoproof run --dur) COMP_CWORD=2
        _complete_isoproof
        echo "${COMPREPLY[@]}"
        """;

    Result result =
        runProcess(
            new ProcessBuilder(
                "bash", "-c", script, IsoproofProcess.HOME.resolve("bin/isoproof").toString()));

    assertThat(result.standardOutput()).isEqualTo("--duration\n");
  }

  private Result runProcess(ProcessBuilder builder) throws Exception {
    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, builder)) {
      return process.awaitResult();
    }
  }
}
