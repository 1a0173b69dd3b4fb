package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the whole product against each bug of the reference store. With {@code -DdefaultRuns=true},
 * each run is the default one of 60 seconds.
 */
class ReferenceBugTest {
  private static final String DEFAULT_TEST = "duration: 60s";
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Pattern LEADER_LOG_LINE =
      Pattern.compile("(?m)^(?<time>\\S+) .* The leader is (?<leader>n\\d);");

  @TempDir private Path directory;

  /**
   * The default is 800 live keys. A lost update needs two concurrent transactions that both read
   * and append to one key, which is rare with that many.
   */
  @ParameterizedTest
  @CsvSource({
    "lost-update, lost-update, 16, 10000",
    "read-skew, G-single-item, 800, 25000",
    "long-fork, G-nonadjacent-item, 800, 10000",
    "dirty-read, G1a, 800, 10000"
  })
  void provesTheAnomalyOfAnIsolationBug(
      String bug, String expectedAnomaly, int liveKeyCount, int transactionCount) throws Exception {
    String testFile =
        Boolean.getBoolean("defaultRuns")
            ? DEFAULT_TEST
            : """
            duration: 5m
            database: {plugin: reference, nodes: 1}
            workload: {live-keys: %d, rate: 2000}
            faults: none
            """
                .formatted(liveKeyCount);
    try (TestRun run = new TestRun(directory.resolve("run"), testFile, "--bug=" + bug)) {
      if (!Boolean.getBoolean("defaultRuns")) {
        run.stopAfterTransactions(transactionCount);
      }
      assertAnomalyProven(run, expectedAnomaly);
    }
  }

  /** Half of the workers of {@code long} pause for seconds, so that shape needs more of them. */
  @ParameterizedTest
  @CsvSource({
    "phantom, G-single, index, 32, 10000",
    "stale-index, G-single-item, index, 32, 10000",
    "expired-snapshot, G-single-item, long, 128, 6000"
  })
  void provesTheAnomalyOfABugThatNeedsItsShape(
      String bug, String expectedAnomaly, String shape, int workerCount, int transactionCount)
      throws Exception {
    String testFile =
        Boolean.getBoolean("defaultRuns")
            ? DEFAULT_TEST
            : """
            duration: 5m
            database: {plugin: reference, nodes: 1}
            workload: {shapes: [%s], workers: %d, rate: 2000}
            faults: none
            """
                .formatted(shape, workerCount);
    try (TestRun run = new TestRun(directory.resolve("run"), testFile, "--bug=" + bug)) {
      if (!Boolean.getBoolean("defaultRuns")) {
        run.stopAfterTransactions(transactionCount);
      }
      assertAnomalyProven(run, expectedAnomaly);
    }
  }

  /** A worker's transactions are further apart than the staleness, so the cycles need real time. */
  @Test
  void provesAStaleRead() throws Exception {
    String testFile =
        Boolean.getBoolean("defaultRuns")
            ? DEFAULT_TEST
            : """
            duration: 5m
            database: {plugin: reference, nodes: 1, options: {staleness-ms: 1000}}
            workload: {workers: 400, processes: 1, rate: 200, live-keys: 200}
            faults: none
            """;
    try (TestRun run = new TestRun(directory.resolve("run"), testFile, "--bug=stale-read")) {
      if (!Boolean.getBoolean("defaultRuns")) {
        run.stopAfterTransactions(2_000);
      }
      assertAnomalyProven(run, "G-single-item-realtime");
    }
  }

  /** A schedule cannot wait for commits, so the test itself causes the run's only two crashes. */
  @Test
  void provesALostWriteAfterAFailover() throws Exception {
    String testFile =
        Boolean.getBoolean("defaultRuns")
            ? DEFAULT_TEST
            : """
            duration: 5m
            database: {plugin: reference}
            faults: none
            timeouts: {reread: 2s}
            """;
    try (TestRun run = new TestRun(directory.resolve("run"), testFile, "--bug=lost-write")) {
      if (!Boolean.getBoolean("defaultRuns")) {
        killLeaderAfterCommits(run);
        killLeaderAfterCommits(run);
        run.requestStop();
      }
      assertAnomalyProven(run, "lost-write");
    }
  }

  private static void killLeaderAfterCommits(TestRun run) throws Exception {
    run.awaitCommits();
    List<ProcessHandle> processes = run.findProcesses("/nodes/" + readLeaderName(run) + " ");
    assertThat(processes).isNotEmpty();
    TestRun.sendSignal("KILL", processes);
  }

  /** Returns the leader in the latest of the nodes' log lines that name one. */
  private static String readLeaderName(TestRun run) throws IOException {
    StringBuilder logs = new StringBuilder();
    for (String node : List.of("n1", "n2", "n3")) {
      logs.append(Files.readString(run.getDirectory().resolve("logs/" + node + ".log")));
    }
    return LEADER_LOG_LINE
        .matcher(logs)
        .results()
        .max(Comparator.comparing(match -> Instant.parse(match.group("time"))))
        .orElseThrow()
        .group("leader");
  }

  private void assertAnomalyProven(TestRun run, String expectedAnomaly) throws Exception {
    Path runDirectory = run.getDirectory();
    run.awaitExit(1);
    assertThat(MAPPER.readTree(runDirectory.resolve("results.json").toFile()).get("anomaly-types"))
        .extracting(JsonNode::asText)
        .contains(expectedAnomaly);
    try (Stream<Path> proofs = Files.list(runDirectory.resolve("proofs"))) {
      assertThat(runVerify(proofs.toList())).isZero();
    }
    Path proof = runDirectory.resolve("proofs/" + expectedAnomaly + "-1.json");
    assertThat(MAPPER.readTree(proof.toFile()).path("shapes"))
        .extracting(JsonNode::asText)
        .isNotEmpty()
        .isSubsetOf("custom", "standard", "hot", "observer", "index", "random", "long");
    assertAlterationRejected(
        proof,
        document ->
            document
                .get("transactions")
                .findParents("element")
                .forEach(append -> ((ObjectNode) append).put("element", "999999")));
    if (expectedAnomaly.startsWith("G-")) {
      assertAlterationRejected(
          proof,
          document ->
              ((ObjectNode) document.at("/claim/edges/0"))
                  .set("to", document.at("/claim/edges/0/from")));
    }
  }

  private void assertAlterationRejected(Path proof, Consumer<JsonNode> alteration)
      throws Exception {
    JsonNode document = MAPPER.readTree(proof.toFile());
    alteration.accept(document);
    Path alteredProof = Files.writeString(directory.resolve("altered.json"), document.toString());
    assertThat(runVerify(List.of(alteredProof))).isEqualTo(1);
  }

  private int runVerify(List<Path> proofs) throws Exception {
    return IsoproofProcess.runCommand(
            directory, Stream.concat(Stream.of("verify"), proofs.stream()).toArray())
        .exitCode();
  }
}
