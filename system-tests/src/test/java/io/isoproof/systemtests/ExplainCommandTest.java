package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.history.run.RunHistory;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.SecretSource;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExplainCommandTest {
  private static final String SECRET_VARIABLE = "ISOPROOF_TEST_SECRET";

  @TempDir private Path directory;

  @Test
  @Requires(Prerequisite.PYTHON)
  void bundleOfAReleasedRunStandsAlone() throws Exception {
    Path run = extractRun("lost-write");
    List<Path> runFiles = listFiles(run);

    assertThat(runCommand(0, "explain", run, "-d", "bundle"))
        .contains("Explained lost-write of incident 1", "No logs of n1, n2, n3");

    Path bundle = directory.resolve("bundle");
    assertThat(listFiles(run)).isEqualTo(runFiles);
    assertThat(bundle.resolve("README.md"))
        .content()
        .contains(
            "# lost-write in reference", "The database lost the committed element", "| fault 1 |");
    assertThat(bundle.resolve("timelines.txt"))
        .content()
        .contains("  T1  ", "  T2  ", "-- fault 1 starts");
    assertThat(bundle.resolve("statements.txt")).content().contains("\nappend ", "\ncommit ");
    Process verifier =
        new ProcessBuilder("python3", "verify_proof.py", "proof.json")
            .directory(bundle.toFile())
            .start();
    assertThat(verifier.waitFor()).isZero();
    assertThat(runCommand(0, "run", bundle.resolve("test.yaml"), "--dry-run")).contains("kind: ");
  }

  @Test
  void logsCoverTheWriteAndNotTheReadAndHaveNoSecret() throws Exception {
    Path run = extractRun("lost-write");
    assertThat(runCommand(1, "report", run))
        .contains("Bug report: isoproof explain " + run + " --directory bug-report");
    assertThat(run.resolve("report.html")).content().contains("isoproof explain . --directory");
    String proofPath =
        Json.MAPPER
            .readTree(run.resolve("results.json").toFile())
            .at("/incidents/0/proofs/0")
            .asText();
    JsonNode transactions =
        Json.MAPPER.readTree(run.resolve(proofPath).toFile()).get("transactions");
    Instant write = findStart(transactions, /* sweep= */ false);
    Files.writeString(run.resolve("run-secret"), "0123456789abcdef");
    Files.createDirectories(run.resolve("logs/agent2"));
    for (String name : List.of("n1.log", "agent2/n2.server.log", "n3.log", "n10.log")) {
      Files.write(
          run.resolve("logs/" + name),
          List.of(
              write.minusSeconds(60) + " long before",
              write + " election in " + name,
              write + " login with from-the-environment, and 0123456789abcdef",
              write
                  + " connecting to postgres://user:in-a-uri@host/db with --password=in-an-option",
              findStart(transactions, /* sweep= */ true).plusSeconds(14) + " after the sweep"));
    }
    Files.writeString(
        Files.createDirectories(run.resolve("agents/agent/pending-redactions")).resolve("n3.json"),
        "{}");

    assertThat(runCommand(0, "explain", run, proofPath, "-d", "bundle")).contains("No logs of n3:");

    Path logs = directory.resolve("bundle/logs");
    assertThat(listFiles(logs)).containsExactly(logs.resolve("n1.log"), logs.resolve("n2.log"));
    assertThat(Files.readAllLines(logs.resolve("n1.log")))
        .containsExactly(
            write + " election in n1.log",
            write + " login with [redacted], and [redacted]",
            write + " connecting to postgres://user:[redacted]@host/db with --password=[redacted]");
    assertThat(logs.resolve("n2.log")).content().contains("election in agent2/n2.server.log");
  }

  @Test
  void passwordInATransactionsErrorIsInNoFile() throws Exception {
    Files.writeString(
        directory.resolve("history.edn"),
        """
        {:type :invoke, :process 0, :value [[:append 1 1]]}
        {:type :fail, :process 0, :value [[:append 1 1]], :error "lost db://user:hunter2@host"}
        {:type :invoke, :process 0, :value [[:r 1 nil]]}
        {:type :ok, :process 0, :value [[:r 1 [1]]]}
        """);
    runCommand(0, "import", "history.edn", "run");

    runCommand(0, "explain", "run", "-d", "bundle");

    assertThat(directory.resolve("bundle/timelines.txt")).content().contains("user:[redacted]@");
    assertThat(listFiles(directory.resolve("bundle")))
        .allSatisfy(file -> assertThat(file).content().doesNotContain("hunter2"));
    runCommand(0, "verify", "bundle/proof.json");
  }

  @Test
  void badInputIsRefusedAndChangesNothing() throws Exception {
    Path run = extractRun("lost-write");
    Path otherRun = extractRun("stale-cluster");
    runCommand(1, "report", otherRun);
    Path otherProof = listFiles(otherRun.resolve("proofs")).getFirst();
    Path notes = Files.createDirectory(directory.resolve("used")).resolve("README.md");
    Files.writeString(notes, "my notes");

    assertThat(runCommand(254, "explain", run, "-d", "used")).contains("is not empty");
    assertThat(runCommand(254, "explain", run, "-d", notes)).contains("is not a directory");
    assertThat(runCommand(254, "explain", "used", "-d", "new")).contains("not a run directory");
    assertThat(runCommand(254, "explain", otherProof, "-d", "new"))
        .contains("'isoproof explain RUN PROOF'");
    assertThat(runCommand(254, "explain", extractRun("valid"), "-d", "new"))
        .contains("nothing to explain");
    assertThat(runCommand(254, "explain", otherRun, "absent.json", "-d", "new"))
        .contains("absent.json: no such file");
    assertThat(runCommand(254, "explain", otherRun, notes, "-d", "new"))
        .contains("malformed proof");
    assertThat(runCommand(254, "explain", run, otherProof, "-d", "new"))
        .contains("is not one of the proofs of");

    assertThat(notes).hasContent("my notes");
    assertThat(directory.resolve("new")).doesNotExist();
  }

  @Test
  void fleetRunNeedsNeitherItsHistoryNorItsAgents() throws Exception {
    Path runDirectory;
    try (LoopbackFleet fleet = new LoopbackFleet(directory)) {
      fleet.startAgent(1, "node,recorder,worker,checker", Map.of());
      try (TestRun run =
          fleet.startRun(
              "run",
              "{nodes: 1, options: {bug: dirty-read, bug-probability: 1}}",
              "--fail-fast",
              "--set=workload.shapes=[hot]")) {
        runDirectory = run.getDirectory();
        assertThat(run.awaitExit(1).standardOutput())
            .contains("Bug report: isoproof explain " + runDirectory + " --directory");
      }
    }
    assertThat(runDirectory.resolve("recorders")).doesNotExist();

    Path proof = listFiles(runDirectory.resolve("proofs")).getFirst();
    assertThat(runCommand(0, "explain", runDirectory, proof, "-d", "bundle").lines()).hasSize(1);

    assertThat(directory.resolve("bundle/timelines.txt")).content().contains("  T1  ", "append ");
    assertThat(directory.resolve("bundle/logs/n1.log")).isNotEmptyFile();
    assertThat(directory.resolve("bundle/test.yaml")).content().doesNotContain("fleet");

    Files.writeString(runDirectory.resolve("timelines.json"), "{}");
    assertThat(runCommand(254, "explain", runDirectory, "-d", "other"))
        .contains("timelines.json is damaged");
  }

  private static Instant findStart(JsonNode transactions, boolean sweep) {
    return transactions
        .valueStream()
        .filter(transaction -> transaction.get("sweep").asBoolean() == sweep)
        .map(transaction -> transaction.at("/timing/wallStartMicros").asLong() / 1000)
        .map(Instant::ofEpochMilli)
        .findFirst()
        .orElseThrow();
  }

  /** Returns a stored run with a manifest that names one secret. */
  private Path extractRun(String name) throws IOException {
    Path run = StoredRunTest.extractArchive(name, directory);
    try (RunHistory history = RunHistory.open(run)) {
      ControlRecord.CoordinatorStarted start =
          RunLog.readFromHistory(history).findRunStart().orElseThrow();
      Map<String, SecretSource> secrets =
          Map.of("password", new SecretSource(false, SECRET_VARIABLE));
      new RunFiles(run)
          .writeManifest(
              new RunManifest(
                  start.runId(),
                  start.configuration(),
                  new LocalSettings(List.of(), Map.of(), null, List.of(), secrets, false, null, 0),
                  /* listenAddress= */ null,
                  start.placement(),
                  /* standby= */ false));
    }
    return run;
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> paths = Files.walk(parent)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Returns standard error for the exit code 254, and otherwise standard output. */
  private String runCommand(int expectedExitCode, Object... arguments) throws Exception {
    ProcessBuilder builder = IsoproofProcess.createBuilder(arguments);
    builder.environment().put(SECRET_VARIABLE, "from-the-environment");
    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, builder)) {
      IsoproofProcess.Result result = process.awaitResult();
      assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
      return expectedExitCode == 254 ? result.standardError() : result.standardOutput();
    }
  }
}
