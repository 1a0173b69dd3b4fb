package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.isoproof.systemtests.IsoproofProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs check, import, export and report on Jepsen histories. */
class CheckCommandTest {
  /** Serializable, but the read starts 30 ms after the append ended and lacks its element. */
  private static final String STALE_READ =
      """
      {:type :invoke, :process 0, :time 0, :value [[:append :x "a"]]}
      {:type :ok, :process 0, :time 10000000, :value [[:append :x "a"]]}
      {:type :invoke, :process 1, :time 40000000, :value [[:r :x nil]]}
      {:type :ok, :process 1, :time 50000000, :value [[:r :x []]], :node "n5"}
      {:type :invoke, :process 0, :time 60000000, :value [[:r :x nil]]}
      {:type :ok, :process 0, :time 70000000, :value [[:r :x ["a"]]]}
      """;

  @TempDir private Path directory;

  @BeforeEach
  void writeHistories() throws IOException {
    List<String> lines = STALE_READ.lines().toList();
    Files.writeString(directory.resolve("stale.edn"), STALE_READ);
    Files.write(directory.resolve("valid.edn"), lines.subList(0, 2));
    Files.writeString(directory.resolve("dropped.edn"), STALE_READ.replace(lines.get(1), ""));
    Files.writeString(directory.resolve("twice.edn"), STALE_READ + lines.get(0) + lines.get(1));
    Files.writeString(directory.resolve("truncated.edn"), STALE_READ.substring(0, 100));
    Files.writeString(directory.resolve("empty.edn"), "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stale.edn                                        | 1   | G-single-item-realtime
          stale.edn -m list-append -c serializable -s 1000 | 0   | stale.edn: valid
          stale.edn -c read-committed -a G1,G2-realtime    | 1   | G-single-item-realtime
          stale.edn --clock-skew 29ms                      | 1   | clock-skew bound of 29 ms
          stale.edn --clock-skew 30ms                      | 0   | stale.edn: valid
          dropped.edn                                      | 2   | The invocation on line 1 has no completion
          empty.edn -d results                             | 2   | empty.edn: unknown
          twice.edn                                        | 254 | "a"
          truncated.edn                                    | 254 | truncated.edn: line 2:
          absent.edn                                       | 254 | absent.edn: no such file
          .                                                | 254 | not a run directory
          valid.edn -m rw-register                         | 254 | must be list-append
          valid.edn -c linearizable                        | 254 | expected one of
          """)
  void exitsWithTheVerdictOrAnInputError(String arguments, int exitCode, String expectedText)
      throws Exception {
    Result result = runCommand("check " + arguments);

    assertThat(result.standardOutput() + result.standardError())
        .contains(expectedText)
        .doesNotContain("\tat ");
    assertThat(result.exitCode()).isEqualTo(exitCode);
  }

  @Test
  void printsOneObjectForEachHistoryIncludingStandardInput() throws Exception {
    ProcessBuilder builder =
        IsoproofProcess.createBuilder(
                "check", "dropped.edn", "-", "valid.edn", "--output", "json", "-d", "results")
            .redirectInput(directory.resolve("stale.edn").toFile());
    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, builder)) {
      Result result = process.awaitResult();

      List<JsonNode> objects =
          new ObjectMapper()
              .readerFor(JsonNode.class)
              .<JsonNode>readValues(result.standardOutput())
              .readAll();
      assertThat(objects)
          .map(object -> object.get("valid?").asText())
          .containsExactly("unknown", "false", "true");
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(directory.resolve("results/3-valid.edn/report.html")).exists();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "stale.edn, 1, node n5",
    "stale.edn --clock-skew 30ms, 0, valid",
    "dropped.edn, 2, Gap"
  })
  void importAndExportKeepTheVerdict(String arguments, int exitCode, String expectedText)
      throws Exception {
    assertThat(runCommand("import " + arguments + " run").exitCode()).isZero();
    Files.writeString(
        directory.resolve("export.json"), runCommand("export run --format json").standardOutput());

    for (String command : List.of("report run", "check export.json")) {
      Result result = runCommand(command);
      assertThat(result.standardOutput()).as(result.standardError()).contains(expectedText);
      assertThat(result.exitCode()).isEqualTo(exitCode);
    }
  }

  @Test
  void importRefusesToOverwriteAHistory() throws Exception {
    assertThat(runCommand("import stale.edn run").exitCode()).isZero();
    assertThat(runCommand("import valid.edn run").exitCode()).isEqualTo(254);
    assertThat(runCommand("export run --keys :x --from 60ms").standardOutput())
        .contains("[:append :x \"a\"]", "[:r :x [\"a\"]]")
        .hasLineCount(4);
  }

  private Result runCommand(String arguments) throws Exception {
    return IsoproofProcess.runCommand(directory, (Object[]) arguments.split(" ", -1));
  }
}
