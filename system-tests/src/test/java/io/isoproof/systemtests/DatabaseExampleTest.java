package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the examples against the real databases: shortened, and in full as extended tests. */
class DatabaseExampleTest {
  /**
   * The snapshots of one busy MariaDB server rarely contradict the order of commits (see
   * journal/real-databases.md). Other anomalies, and higher rates, still fail a run.
   */
  private static final String KNOWN_SNAPSHOT_CYCLES_OPTION =
      """
      --set=known-anomalies=[\
      {type: G-nonadjacent-item, edge-kinds: [rw, wr], max-rate: 0.1%, issue: snapshot order}, \
      {type: G-nonadjacent, edge-kinds: [rw, wr], max-rate: 0.1%, issue: snapshot order}, \
      {type: G-single-item, edge-kinds: [rw, wr], max-rate: 0.02%, issue: snapshot order}, \
      {type: G-single, edge-kinds: [rw, wr], max-rate: 0.02%, issue: snapshot order}]""";

  @TempDir private Path directory;

  @Test
  void mongoDbStaysValidThroughAFailover() throws Exception {
    InstalledDatabases.assumeInstalled("mongodb-8.0");
    verifyExample(
        "mongodb",
        List.of(),
        "--duration=8s",
        "--set=database.nodes=3",
        "--set=faults={schedule: {at: 2s, duration: 3s, kind: crash, target: primaries}}");
  }

  @Test
  void postgreSqlStaysValidThroughACrashOfAllNodes() throws Exception {
    InstalledDatabases.assumeInstalled("postgresql-18");
    verifyExample(
        "postgresql",
        List.of(),
        "--duration=6s",
        "--set=faults={schedule: {at: 2s, duration: 1s, kind: crash, target: all}}");
  }

  @Test
  void mariaDbLosesUpdatesAtRepeatableRead() throws Exception {
    InstalledDatabases.assumeInstalled("mariadb-10.11");
    // A round of the shapes takes at most 15 s.
    verifyRace("mariadb", 15, 5_000, "lost-update", "G-single-item");
  }

  @Test
  void mariaDbLeavesItsSnapshotWithSharedLocks() throws Exception {
    InstalledDatabases.assumeInstalled("mariadb-10.11");
    verifyIndexShape("mariadb-read-locks", List.of("G-single-item", "internal"));
  }

  @Test
  void mariaDbKeepsItsSnapshotWithoutSharedLocks() throws Exception {
    InstalledDatabases.assumeInstalled("mariadb-10.11");
    verifyIndexShape(
        "mariadb-read-locks",
        List.of(),
        "--set=database.options.read-locks=none",
        KNOWN_SNAPSHOT_CYCLES_OPTION);
  }

  @Test
  void postgreSqlHasPredicateCyclesAtRepeatableRead() throws Exception {
    InstalledDatabases.assumeInstalled("postgresql-18");
    verifyIndexShape(
        "postgresql",
        List.of("G2"),
        "--set=database.nodes=1",
        "--set=database.options.isolation=repeatable-read",
        "--set=faults=none");
  }

  private void verifyIndexShape(String example, List<String> expectedAnomalies, String... options)
      throws Exception {
    String[] arguments =
        Stream.concat(Stream.of("--duration=5m", "--set=workload.shapes=index"), Stream.of(options))
            .toArray(String[]::new);
    try (TestRun run = startExample(example, arguments)) {
      run.awaitTransactions(5_000);
      run.stopAfterCoverage();
      verifyResults(run, expectedAnomalies);
    }
  }

  @ExtendedTest
  @ParameterizedTest
  @CsvSource({
    "mongodb, mongodb-8.0,",
    "mongodb-weak, mongodb-8.0, lost-write",
    "postgresql, postgresql-18,",
    "mariadb-snapshot-isolation, mariadb-10.11,"
  })
  void exampleGivesItsDocumentedVerdict(String example, String installation, String anomaly)
      throws Exception {
    InstalledDatabases.assumeInstalled(installation);
    // PostgreSQL 18 has shown a write skew under the hot shape, and MariaDB a long fork under the
    // observer shape (journal/real-databases.md).
    String[] options =
        switch (example) {
          case "postgresql" -> new String[] {"--set=workload.shapes=standard"};
          case "mariadb-snapshot-isolation" ->
              new String[] {
                "--set=workload.workers=16",
                "--set=workload.live-keys=32",
                KNOWN_SNAPSHOT_CYCLES_OPTION
              };
          default -> new String[0];
        };
    verifyExample(example, Stream.ofNullable(anomaly).toList(), options);
  }

  @ExtendedTest
  @ParameterizedTest
  @CsvSource({
    "postgresql-12.3, postgresql-12.3, 30, 240000, G2-item",
    "galera, mariadb-10.11, 60, 20000, lost-update"
  })
  void exampleProvesItsDocumentedRace(
      String example, String installation, int minSeconds, long transactionCount, String anomaly)
      throws Exception {
    InstalledDatabases.assumeInstalled(installation);
    verifyRace(example, minSeconds, transactionCount, anomaly);
  }

  @ExtendedTest
  @ParameterizedTest
  @CsvSource({"mongodb, mongodb-8.0", "postgresql, postgresql-18", "galera, mariadb-10.11"})
  void pluginPassesTheConformanceChecks(String example, String installation) throws Exception {
    InstalledDatabases.assumeInstalled(installation);

    var result =
        IsoproofProcess.runCommand(
            directory, "conformance", resolveExample(example), "--set=database.nodes=3");

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(result.standardOutput()).containsPattern("PASS +late-commit +0 of [1-9]");
  }

  @Test
  void missingProgramNamesTheInstallCommand() throws Exception {
    try (TestRun run = startExample("postgresql", "--set=database.options.version=999")) {
      assertThat(run.awaitExit(254).standardError())
          .contains("bin/install-database postgresql-999");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "postgresql, postgresql-18, -c logging_collector=on",
    "postgresql, postgresql-18, -c log_min_messages=fatal",
    "mariadb, mariadb-10.11, --log-error=server.log",
    "mongodb, mongodb-8.0, --logpath server.log"
  })
  void argumentThatHidesTheLogIsRefused(String example, String installation, String arguments)
      throws Exception {
    InstalledDatabases.assumeInstalled(installation);
    try (TestRun run =
        startExample(example, "--set=database.options.server-arguments=" + arguments)) {
      assertThat(run.awaitExit(254).standardError()).contains("hides the server's log");
    }
  }

  private static Path resolveExample(String name) {
    return IsoproofProcess.HOME.resolve("examples/" + name + ".yaml");
  }

  private TestRun startExample(String name, String... options) throws IOException {
    String text = Files.readString(resolveExample(name));
    return new TestRun(directory.resolve("run"), text, options);
  }

  private void verifyExample(String name, List<String> expectedAnomalies, String... options)
      throws Exception {
    try (TestRun run = startExample(name, options)) {
      verifyResults(run, expectedAnomalies);
    }
  }

  /** {@code transactionCount} is at most what the example's own duration gives on idle cores. */
  private void verifyRace(
      String name, int minSeconds, long transactionCount, String... expectedAnomalies)
      throws Exception {
    try (TestRun run = startExample(name, "--duration=5m")) {
      run.awaitElapsedSeconds(minSeconds);
      run.stopAfterTransactions(transactionCount);
      verifyResults(run, List.of(expectedAnomalies));
    }
  }

  private void verifyResults(TestRun run, List<String> expectedAnomalies) throws Exception {
    run.awaitExit(expectedAnomalies.isEmpty() ? 0 : 1);

    JsonNode results = run.readResults();
    assertThat(results.get("process-exits")).isEmpty();
    assertThat(results.get("faults"))
        .allMatch(fault -> fault.get("state").asText().equals("healed"));
    for (String anomaly : expectedAnomalies) {
      Path proof = run.getDirectory().resolve("proofs/" + anomaly + "-1.json");
      assertThat(proof).exists();
      assertThat(IsoproofProcess.runCommand(directory, "verify", proof).exitCode()).isZero();
    }
  }
}
