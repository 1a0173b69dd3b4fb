package io.isoproof.systemtests.proof;

import static io.isoproof.systemtests.IsoproofProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.IsoproofProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyCommandTest {
  private static final String CYCLE_PROOF = "output/proofs/G-single-item-realtime-1.json";
  private static final String HISTORY =
      """
      {:type :invoke, :process 0, :value [[:append :x 1]]}
      {:type :ok, :process 0, :value [[:append :x 1]]}
      {:type :invoke, :process 1, :value [[:r :x nil] [:r :y nil]]}
      {:type :ok, :process 1, :value [[:r :x []] [:r :y [9]]]}
      """;

  @TempDir private static Path directory;

  @BeforeAll
  static void writeProofs() throws Exception {
    Files.writeString(directory.resolve("history.edn"), HISTORY);
    assertResult(
        runCommand(directory, "check", "history.edn", "--directory", "output"), 1, "garbage-read");
  }

  @Test
  void acceptsAndExplainsTheProofsOfACheck() throws Exception {
    assertResult(
        runCommand(directory, "verify", "--explain", "output"),
        0,
        "T1 appended 1 to key :x",
        "garbage-read holds if no transaction appended");
  }

  @Test
  void rejectsAnAlteredProofAndStillChecksTheOthers() throws Exception {
    Files.writeString(
        directory.resolve("altered.json"),
        Files.readString(directory.resolve(CYCLE_PROOF)).replace("\"9\"", "\"8\""));

    assertResult(
        runCommand(directory, "verify", "altered.json", CYCLE_PROOF),
        1,
        "altered.json: rejected",
        "G-single-item-realtime holds");
  }

  @Test
  void confirmsAbsenceOnlyIfTheHistoryLacksTheAppend() throws Exception {
    Files.writeString(
        directory.resolve("longer.edn"),
        HISTORY + "{:type :invoke, :process 2, :value [[:append :y 9]]}\n");

    assertResult(
        runCommand(directory, "verify", "--history", "history.edn", "output"),
        0,
        "garbage-read holds, confirmed");
    assertResult(
        runCommand(directory, "verify", "--history", "longer.edn", "output"),
        1,
        "appends element 9 to key :y");
  }

  @Test
  void reportsAMissingFileAsBadInput() throws Exception {
    assertResult(runCommand(directory, "verify", "missing.json"), 254, "missing.json");
  }

  private static void assertResult(Result result, int expectedExitCode, String... expectedTexts) {
    assertThat(result.standardOutput() + result.standardError()).contains(expectedTexts);
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }
}
