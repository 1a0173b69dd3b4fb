package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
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

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "lost-update, lost-update",
    "read-skew, G-single-item",
    "long-fork, G-nonadjacent-item",
    "dirty-read, G1a"
  })
  void provesTheAnomalyOfAnIsolationBug(String bug, String expectedAnomaly) throws Exception {
    String testFile =
        Boolean.getBoolean("defaultRuns")
            ? DEFAULT_TEST
            : """
            duration: 5m
            database: {plugin: reference, nodes: 1}
            workload: {live-keys: 16, rate: 2000}
            faults: none
            """;
    try (TestRun run = new TestRun(directory.resolve("run"), testFile, "--bug=" + bug)) {
      if (!Boolean.getBoolean("defaultRuns")) {
        run.stopAfterTransactions(10_000);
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

  @Test
  void provesALostWriteAfterAFailover() throws Exception {
    String testFile =
        Boolean.getBoolean("defaultRuns")
            ? DEFAULT_TEST
            : """
            duration: 5m
            database: {plugin: reference}
            faults: {interval: 4s, duration: 2s, random: [{kind: crash, target: primaries}]}
            """;
    try (TestRun run = new TestRun(directory.resolve("run"), testFile, "--bug=lost-write")) {
      if (!Boolean.getBoolean("defaultRuns")) {
        run.awaitFaultsAfterCommits(2);
        run.requestStop();
      }
      assertAnomalyProven(run, "lost-write");
    }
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
