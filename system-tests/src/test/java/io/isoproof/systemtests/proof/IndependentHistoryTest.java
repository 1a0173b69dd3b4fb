package io.isoproof.systemtests.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.IsoproofProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the files of {@code jepsen.independent}, which hold one history for each KEY. */
class IndependentHistoryTest {
  /**
   * Both KEYs append the same element to the same key. Each process misses the other's append after
   * its own, which is a cycle only if process order crosses KEYs.
   */
  private static final String VALID_HISTORY =
      """
      {:type :invoke, :process 0, :value [:a [[:append 1 5]]]}
      {:type :ok, :process 0, :value [:a [[:append 1 5]]]}
      {:type :invoke, :process 1, :value [:b [[:append 1 5]]]}
      {:type :ok, :process 1, :value [:b [[:append 1 5]]]}
      {:type :invoke, :process 0, :value [:b [[:r 1 nil]]]}
      {:type :ok, :process 0, :value [:b [[:r 1 []]]]}
      {:type :invoke, :process 1, :value [:a [[:r 1 nil]]]}
      {:type :ok, :process 1, :value [:a [[:r 1 []]]]}
      {:type :invoke, :process 2, :value [:a [[:r 1 nil]]]}
      {:type :ok, :process 2, :value [:a [[:r 1 [5]]]]}
      {:type :invoke, :process 2, :value [:b [[:r 1 nil]]]}
      {:type :ok, :process 2, :value [:b [[:r 1 [5]]]]}
      """;

  private static final String READ_THAT_MISSES_OWN_APPEND =
      """
      {:type :invoke, :process 1, :value [:b [[:r 1 nil]]]}
      {:type :ok, :process 1, :value [:b [[:r 1 []]]]}
      """;

  @TempDir private Path directory;

  @Test
  void keysShareNeitherListsNorProcessOrder() throws Exception {
    writeEachForm(VALID_HISTORY);

    runCommand(
        0,
        "check",
        "-c=strong-session-serializable",
        "history.edn",
        "imported",
        "exported.edn",
        "exported.json");
  }

  @Test
  void anomalyOfOneKeyIsProvenInEachForm() throws Exception {
    writeEachForm(VALID_HISTORY + READ_THAT_MISSES_OWN_APPEND);

    runCommand(1, "check", "-c=strong-session-serializable", "exported.edn");
    runCommand(1, "check", "-c=strong-session-serializable", "exported.json");
    for (String history : new String[] {"history.edn", "imported"}) {
      String output = history + ".results";
      assertThat(runCommand(1, "check", "-c=strong-session-serializable", "-d=" + output, history))
          .contains("G-single-item-process", "[:b 1]");
      assertThat(runCommand(0, "verify", "--history", history, output))
          .contains("confirmed against the history");
    }
  }

  private void writeEachForm(String history) throws Exception {
    Files.writeString(directory.resolve("history.edn"), history);
    runCommand(0, "import", "history.edn", "imported");
    Files.writeString(
        directory.resolve("exported.edn"), runCommand(0, "export", "history.edn", "--format=edn"));
    Files.writeString(
        directory.resolve("exported.json"), runCommand(0, "export", "imported", "--format=json"));
  }

  private String runCommand(int expectedExitCode, Object... arguments) throws Exception {
    Result result = IsoproofProcess.runCommand(directory, arguments);
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    return result.standardOutput();
  }
}
