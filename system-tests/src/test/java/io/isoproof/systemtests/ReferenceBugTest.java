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
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "read-skew, G-single-item",
    "long-fork, G-nonadjacent-item",
    "dirty-read, G1a",
    "stale-read, G-single-item-realtime"
  })
  void provesTheAnomalyOfAnIsolationBug(String bug, String expectedAnomaly) throws Exception {
    assertAnomalyProven(
        bug,
        expectedAnomaly,
        """
        duration: 5s
        database: {plugin: reference, nodes: 1}
        faults: none
        """);
  }

  /**
   * This anomaly needs two concurrent transactions that both read and append to one key. With the
   * default of 800 live keys, a slow machine can run for 5 seconds without such a pair.
   */
  @Test
  void provesALostUpdate() throws Exception {
    assertAnomalyProven(
        "lost-update",
        "lost-update",
        """
        duration: 10s
        database: {plugin: reference, nodes: 1}
        workload: {live-keys: 16}
        faults: none
        """);
  }

  @Test
  void provesALostWriteAfterAFailover() throws Exception {
    assertAnomalyProven(
        "lost-write",
        "lost-write",
        """
        duration: 12s
        database: {plugin: reference}
        faults:
          schedule:
            - {at: 3s, duration: 2s, kind: crash, target: primaries}
            - {at: 9s, duration: 2s, kind: crash, target: primaries}
        """);
  }

  private void assertAnomalyProven(String bug, String expectedAnomaly, String shortTest)
      throws Exception {
    Path testFile =
        Files.writeString(
            directory.resolve("test.yaml"),
            Boolean.getBoolean("defaultRuns") ? "duration: 60s" : shortTest);
    Path runDirectory = directory.resolve("run");

    var result =
        IsoproofProcess.runCommand(
            directory, "run", testFile, "--bug", bug, "--directory", runDirectory);

    assertThat(result.exitCode()).as(result.standardError()).isEqualTo(1);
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
