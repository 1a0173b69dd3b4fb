package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands whose temporary directory is a noexec tmpfs in a private mount namespace. */
@Requires(Prerequisite.NAMESPACES)
class NoexecDirectoryTest {
  private static final String SCRIPT =
      """
      mkdir tmp && mount -t tmpfs -o noexec tmpfs tmp && TMPDIR=$PWD/tmp exec timeout 60 "$0" "$@"
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"doctor, 1", "run --duration=5s, 254", "agent --coordinator=127.0.0.1:1, 254"})
  void commandFailsAtOnceAndNamesTheRemedy(String arguments, int expectedExitCode)
      throws Exception {
    ProcessBuilder builder = IsoproofProcess.createBuilder((Object[]) arguments.split(" ", -1));
    builder
        .command()
        .addAll(0, List.of("unshare", "--map-root-user", "--mount", "--net", "sh", "-c", SCRIPT));

    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, builder)) {
      IsoproofProcess.Result result = process.awaitResult();

      assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
      assertThat(result.standardOutput() + result.standardError())
          .contains("temporary directory " + directory.resolve("tmp"), "Set TMPDIR")
          .doesNotContain("starting recorders");
    }
  }
}
