package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.history.digest.ReleasedDigests;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.storage.Membership;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens run directories that earlier releases wrote. They must never be regenerated. In each
 * archive, {@code expected/} holds that release's results, proofs and export.
 *
 * <p>{@code sealed} (segments) and {@code unsealed} (logs of killed recorders) are runs with stale
 * reads and a crashed worker. {@code imported} is a Jepsen history with 14 types of anomaly. {@code
 * valid}, which the user stopped, and {@code lost-write} are runs with faults of commit 052ded1.
 *
 * <p>Commit dc4477f wrote {@code digests}, which has {@code sweep-list-limit: 0}, and two runs of
 * two clusters: {@code clusters} has a pause in each, and {@code stale-cluster} has stale reads in
 * c2.
 */
class StoredRunTest {
  private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources");
  private static final List<String> RESULT_FIELDS =
      List.of("valid?", "consistency-models", "model-verdicts", "gaps");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "sealed, 1",
    "unsealed, 1",
    "imported, 1",
    "valid, 0",
    "lost-write, 1",
    "digests, 0",
    "clusters, 0",
    "stale-cluster, 1"
  })
  void storedRunKeepsItsTransactionsResultsAndProofs(String name, int exitCode) throws Exception {
    Path run = extractArchive(name, directory);
    Path expected = run.resolve("expected");

    assertThat(parseCompletions(runCommand(0, "export", run, "--format=jsonl")))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            parseCompletions(Files.readString(expected.resolve("history.jsonl"))));
    verifyResults(
        Json.MAPPER.readTree(runCommand(exitCode, "check", run, "--all-models", "--output=json")),
        readExpectedResults(name, expected.resolve("results.json")));
    if (exitCode != 0) {
      runCommand(0, "verify", "--history", run, expected.resolve("proofs"));
    }
  }

  /** Without a seal, nothing shows that the copies have not all lost an end with anomalies. */
  @ParameterizedTest
  @CsvSource({"valid, 2", "lost-write, 1"})
  void unsealedRunAndItsExportCanFailButNotPass(String name, int exitCode) throws Exception {
    Path run = extractArchive(name, directory);
    Files.delete(run.resolve("recorders/r1/seal"));
    Files.write(run.resolve("recorders/r1/membership"), new Membership(0, 1).toBytes());
    assertThat(RunHistory.findGaps(run)).isEmpty();

    runCommand(exitCode, "check", run);
    Path export = Files.writeString(directory.resolve("history.edn"), runCommand(0, "export", run));
    runCommand(exitCode, "check", export, "--consistency-models=snapshot-isolation");
  }

  @Test
  void storedRunHasTheDigestsOfItsRelease() throws Exception {
    try (RunHistory history = RunHistory.open(extractArchive("digests", directory))) {
      assertThat(ReleasedDigests.readDigests(history).values())
          .anyMatch(digest -> digest.low() != 0);
    }
  }

  /** A later release may add fields. */
  private static void verifyResults(JsonNode actual, JsonNode expected) {
    for (String field : RESULT_FIELDS) {
      assertThat(actual.get(field)).as(field).isEqualTo(expected.required(field));
    }
    assertThat(listAnomalyTypes(actual))
        .containsExactlyInAnyOrderElementsOf(listAnomalyTypes(expected));
    assertThat(actual.get("statistics").properties())
        .containsAll(expected.get("statistics").properties());
    assertThat(listProvenClusters(actual)).isEqualTo(listProvenClusters(expected));
    assertThat(actual.path("faults").findValuesAsText("state"))
        .isEqualTo(expected.path("faults").findValuesAsText("state"));
  }

  /** Returns the release's results, with exactly the findings that later rules add. */
  private static JsonNode readExpectedResults(String name, Path file) throws IOException {
    ObjectNode results = Json.MAPPER.readValue(file.toFile(), ObjectNode.class);
    List<String> types = new ArrayList<>(listAnomalyTypes(results));
    if (name.equals("imported")) {
      types.add("missed-own-append");
      results.withObjectProperty("statistics").put("dependency-count", 21);
    } else if (name.equals("unsealed")) {
      // No model passes an unsealed run, whether or not another model fails it.
      ObjectNode verdicts = results.withObjectProperty("model-verdicts");
      verdicts
          .deepCopy()
          .forEachEntry(
              (model, verdict) -> {
                if (verdict.booleanValue()) {
                  verdicts.put(model, "unknown");
                }
              });
    } else if (name.equals("lost-write")) {
      // The longest read of a divergent key gives ww edges, so G0-process hides a less severe type.
      types.remove("G1c-process");
      results.withObjectProperty("model-verdicts").put("read-uncommitted", false);
      results.withObjectProperty("statistics").put("dependency-count", 1318);
    }
    return results.set("anomaly-types", Json.MAPPER.valueToTree(types));
  }

  private static List<String> listProvenClusters(JsonNode results) {
    return results
        .path("clusters")
        .valueStream()
        .filter(cluster -> cluster.has("proofs"))
        .map(cluster -> cluster.required("name").asText())
        .toList();
  }

  private static List<String> listAnomalyTypes(JsonNode results) {
    return results.required("anomaly-types").valueStream().map(JsonNode::asText).toList();
  }

  private static List<JsonNode> parseCompletions(String export) throws IOException {
    List<JsonNode> completions = new ArrayList<>();
    for (String line : export.lines().toList()) {
      ObjectNode operation = Json.MAPPER.readValue(line, ObjectNode.class);
      if (operation.has("id")) {
        completions.add(operation.retain("id", "type", "value"));
      }
    }
    return completions;
  }

  private String runCommand(int expectedExitCode, Object... arguments) throws Exception {
    IsoproofProcess.Result result = IsoproofProcess.runCommand(directory, arguments);
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    return result.standardOutput();
  }

  private static Path findArchive(String name) {
    return Stream.of("release-0.1.0", "release-dc4477f")
        .map(release -> ARCHIVE_DIRECTORY.resolve(release, name + ".zip"))
        .filter(Files::exists)
        .findFirst()
        .orElseThrow();
  }

  static Path extractArchive(String name, Path directory) throws IOException {
    Path run = directory.resolve(name);
    try (FileSystem archive = FileSystems.newFileSystem(findArchive(name));
        Stream<Path> entries = Files.walk(archive.getPath(""))) {
      for (Path entry : entries.toList()) {
        Files.copy(entry, run.resolve(entry.toString()));
      }
    }
    return run;
  }
}
