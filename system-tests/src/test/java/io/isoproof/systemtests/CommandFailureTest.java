package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that fails reports neither a pass nor an anomaly, and destroys no result. */
class CommandFailureTest {
  @TempDir Path directory;

  @BeforeEach
  void writeHistory() throws IOException {
    Files.writeString(
        directory.resolve("valid.edn"),
        """
        {:type :invoke, :process 0, :value [[:append :x 1]]}
        {:type :ok, :process 0, :value [[:append :x 1]]}
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          JAVA_TOOL_OPTIONS=-XX:+UseG1GC "$0" check valid.edn                      | 0
          JAVA_TOOL_OPTIONS=-XX:+NoSuchOption "$0" check valid.edn                 | 255
          ISOPROOF_JAVA_OPTIONS=-version "$0" check valid.edn                      | 255
          ulimit -v 500000; "$0" run                                               | 255
          mkdir bin; cp "$0" bin; bin/isoproof check valid.edn                     | 255
          "$0" export valid.edn >/dev/full                                         | 254
          "$0" run --dry-run >/dev/full                                            | 254
          f=$(printf "\\303\\251"); cp valid.edn $f; LC_ALL=C "$0" check -d $f.d $f | 0
          f=$(printf "\\303\\251"); cp valid.edn $f; LC_ALL= LANG=C.UTF-8 LC_TIME=xx "$0" check $f | 0
          """)
  void environmentGivesTheExpectedExitCode(String script, int expectedExitCode) throws Exception {
    runScript(script, expectedExitCode);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "missing.edn",
        "valid.edn -c no-model",
        "valid.edn --no-option",
        "valid.edn --threads x",
        "valid.edn >/dev/full"
      })
  void failedCheckLeavesNoPassingSuite(String arguments) throws Exception {
    runScript("\"$0\" check valid.edn -d out", 0);
    runScript("\"$0\" check " + arguments + " -d out", 254);

    assertThat(Files.readString(directory.resolve("out/junit.xml"))).contains("errors=\"1\"");
  }

  @Test
  void jvmThatCannotStartLeavesNoPassingSuite() throws Exception {
    runScript("\"$0\" check valid.edn -d out", 0);
    runScript("JAVA_TOOL_OPTIONS=-XX:+NoSuchOption \"$0\" check valid.edn --directory=out", 255);

    assertThat(Files.readString(directory.resolve("out/junit.xml"))).contains("errors=\"1\"");
    assertThat(directory.resolve("out/results.json")).doesNotExist();
  }

  @Test
  void anotherHistoryCannotReplaceTheResultsOfARun() throws Exception {
    Path run = StoredRunTest.extractArchive("sealed", directory);
    runScript("\"$0\" check sealed -d sealed", 1);
    String suite = Files.readString(run.resolve("junit.xml"));

    assertThat(runScript("\"$0\" check valid.edn -d sealed", 254)).contains("is a run");

    assertThat(Files.readString(run.resolve("junit.xml"))).isEqualTo(suite);
    assertThat(run.resolve("proofs")).isNotEmptyDirectory();
  }

  @Test
  void importRefusesTheDirectoryOfARunThatWasNotFetched() throws Exception {
    Path run = StoredRunTest.extractArchive("lost-write", directory);
    DurableFiles.deleteRecursively(run.resolve("recorders"));
    Files.writeString(
        directory.resolve("h.edn"), "{:type :invoke, :process 0, :value [[:r 1 nil]]}");

    assertThat(runScript("\"$0\" import h.edn lost-write", 254)).contains("already holds");

    assertThat(run.resolve("recorders")).doesNotExist();
  }

  @Test
  void refusedRunLeavesTheUsersSuite() throws Exception {
    String suite = "<testsuite name=\"unit\" failures=\"0\" errors=\"0\"/>";
    Path file = Files.createDirectory(directory.resolve("out")).resolve("junit.xml");
    Files.writeString(file, suite);

    assertThat(runScript("\"$0\" run --directory out", 254)).contains("is not empty");

    assertThat(file).hasContent(suite);
  }

  @Test
  void replayWithoutATestFileNeedsTheDatabaseOfItsRun() throws Exception {
    StoredRunTest.extractArchive("lost-write", directory);
    String replay = "\"$0\" run --dry-run --replay lost-write";

    assertThat(runScript(replay, 254)).contains("database.options.bug=lost-write");
    runScript(replay + " --bug lost-write", 0);
  }

  /** Runs {@code script} with the launcher as {@code $0}, and returns its standard error. */
  private String runScript(String script, int expectedExitCode) throws Exception {
    ProcessBuilder builder = IsoproofProcess.createBuilder();
    builder.command().addAll(0, List.of("bash", "-c", script));
    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, builder)) {
      IsoproofProcess.Result result = process.awaitResult();
      assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
      return result.standardError();
    }
  }
}
