package io.isoproof.systemtests.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.schedule.TargetSelector;
import io.isoproof.systemtests.ExtendedTest;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.IsoproofProcess.Result;
import io.isoproof.systemtests.TestRun;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares {@code tools/verify_proof.py} with {@code isoproof verify} on the checker's proofs. */
@Requires(Prerequisite.PYTHON)
class StandaloneVerifierTest {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);
  private static final Path SCRIPT = IsoproofProcess.HOME.resolve("tools/verify_proof.py");
  private static final Set<String> DISPLAY_FIELDS =
      Set.of(
          "id",
          "wallStartMicros",
          "latencyMicros",
          "node",
          "error",
          "databaseTransactionId",
          "shapes",
          "digest");
  private static final List<Set<String>> INTERCHANGEABLE_WORDS =
      List.of(
          Set.of("ok", "fail", "indeterminate"),
          Set.of("wr", "rw", "rwp"),
          Set.of("snapshot-ww", "snapshot-wwp"),
          Set.of("process", "realtime"));

  /**
   * Of a longer array, such as the reads of the final sweep, only the first, the last and those
   * that the claim references are altered.
   */
  private static final int MAX_ALTERED_ELEMENTS = 6;

  private static final int DEFAULT_RUN_SECONDS = 60;

  /** In characters. Longer proofs quote a sweep transaction, which makes each variant slow. */
  private static final int MAX_MALFORMED_PROOF_LENGTH = 10_000;

  @TempDir private Path directory;

  @ExtendedTest
  @Test
  void agreesOnEveryAnomalyTypeAndEveryAlteration() throws Exception {
    runProgram(
        0,
        IsoproofProcess.HOME.resolve("bin/benchmark"),
        List.of(
            "check",
            "--scenario=every-anomaly",
            "--transactions=300k",
            "--repeats=0",
            "--directory=histories"));
    Path history =
        DurableFiles.listDirectory(directory.resolve("histories")).getFirst().resolve("run");
    IsoproofProcess.runCommand(
        directory, "check", history, "-c", "strict-serializable", "--directory=output");

    assertThat(verifyProofs())
        .containsAll(Stream.of(AnomalyType.values()).map(AnomalyType::toString).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"--threads=1", "--clock-skew=1ms"})
  void agreesOnTheEvidenceOfAJepsenHistory(String option) throws Exception {
    Files.writeString(
        directory.resolve("history.edn"),
        """
        {:type :invoke, :process 0, :time 0, :value [[:append :x 1]]}
        {:type :ok, :process 0, :time 1, :value [[:append :x 1]]}
        {:type :invoke, :process 1, :time 1000002, :value [[:r :x nil]]}
        {:type :ok, :process 1, :time 1000003, :value [[:r :x []]]}
        {:type :invoke, :process 2, :time 1000004, :value [[:append "é" 1] [:append :z 1]]}
        {:type :invoke, :process 3, :time 1000005, :value [[:r "é" nil] [:r :z nil]]}
        {:type :info, :process 2, :time 1000006, :value [[:append "é" 1] [:append :z 1]]}
        {:type :ok, :process 3, :time 1000007, :value [[:r "é" [1]] [:r :z []]]}
        {:type :invoke, :process 4, :time 1000008, :value [[:append :w 1] [:append :w 2]]}
        {:type :invoke, :process 5, :time 1000009, :value [[:r :w nil]]}
        {:type :ok, :process 4, :time 1000010, :value [[:append :w 1] [:append :w 2]]}
        {:type :ok, :process 5, :time 1000011, :value [[:r :w [2 1]]]}
        """);
    IsoproofProcess.runCommand(directory, "check", "history.edn", option, "--directory=output");

    assertThat(verifyProofs())
        .contains("G-single-item-realtime", "G-single-item", "incompatible-order");
  }

  @ParameterizedTest
  @CsvSource({"reordered-committed-appends, 2 1", "conflicting-appends, 1 2"})
  void agreesOnTheOrderOfCommittedAppends(String expectedKind, String firstRead) throws Exception {
    Files.writeString(
        directory.resolve("history.edn"),
        """
        {:type :invoke, :process 0, :value [[:append :x 1] [:append :x 2]]}
        {:type :info, :process 0, :value [[:append :x 1] [:append :x 2]]}
        {:type :invoke, :process 1, :value [[:r :x nil]]}
        {:type :ok, :process 1, :value [[:r :x [%s]]]}
        {:type :invoke, :process 1, :value [[:r :x nil]], :isoproof :sweep}
        {:type :ok, :process 1, :value [[:r :x [2 1]]], :isoproof :sweep}
        """
            .formatted(firstRead));
    IsoproofProcess.runCommand(
        directory, "check", "history.edn", "-c=read-uncommitted", "--directory=output");

    assertThat(verifyProofs()).containsExactly("incompatible-order");
    assertThat(directory.resolve("output/proofs/incompatible-order-1.json"))
        .content()
        .contains(expectedKind);
  }

  @Test
  void agreesOnMissingRows() throws Exception {
    Files.writeString(
        directory.resolve("history.edn"),
        """
        {:type :invoke, :process 0, :value [[:r :x nil] [:append :x 1]]}
        {:type :invoke, :process 1, :value [[:r :x nil] [:append :x 2]]}
        {:type :invoke, :process 2, :value [[:r :y nil] [:append :z 1]]}
        {:type :invoke, :process 3, :value [[:r :z nil] [:append :y 1]]}
        {:type :ok, :process 0, :value [[:r :x []] [:append :x 1]], :by-index [0]}
        {:type :ok, :process 1, :value [[:r :x []] [:append :x 2]], :by-range [0]}
        {:type :ok, :process 2, :value [[:r :y []] [:append :z 1]], :by-range [0]}
        {:type :ok, :process 3, :value [[:r :z []] [:append :y 1]]}
        """);
    IsoproofProcess.runCommand(
        directory, "check", "history.edn", "-c=serializable", "--directory=output");

    assertThat(verifyProofs()).containsExactly("G-single", "G2");
  }

  @Test
  void bothAcceptACycleOfTenThousandTransactions() throws Exception {
    int length = 10_000;
    List<String> lines = new ArrayList<>();
    for (String type : List.of("invoke", "ok")) {
      for (int index = 0; index < length; index++) {
        lines.add(
            "{:type :%s, :process %d, :value [[:append %d 1] [:r %d [1]]]}"
                .formatted(type, index, index, (index + 1) % length));
      }
    }
    Files.write(directory.resolve("history.edn"), lines);
    IsoproofProcess.runCommand(directory, "check", "history.edn", "--directory=output");

    Path proof = directory.resolve("output/proofs/G1c-1.json");
    assertThat(MAPPER.readTree(proof.toFile()).at("/claim/edges").size()).isEqualTo(length);
    runProgram(0, SCRIPT, List.of(proof));
    assertThat(IsoproofProcess.runCommand(directory, "verify", proof).exitCode()).isZero();
  }

  @ExtendedTest
  @ParameterizedTest
  @CsvSource({
    "lost-update, lost-update",
    "read-skew, G-single-item",
    "long-fork, G-nonadjacent-item",
    "dirty-read, G1a"
  })
  void agreesOnTheProofsOfEachOtherBug(String bug, String expectedType) throws Exception {
    try (TestRun run = startRun("--bug", bug)) {
      run.awaitElapsedSeconds(DEFAULT_RUN_SECONDS);
      run.stopAfterTransactions(100_000);
      run.awaitExit(1);
    }

    assertThat(verifyProofs()).contains(expectedType);
  }

  /**
   * The default faults of 60 s target the primary four times, and skips do not consume that limit.
   * Evidence of a loss in the live check only ends the run before the limit.
   */
  @ExtendedTest
  @Test
  void agreesOnTheProofsOfARunWithLostWrites() throws Exception {
    try (TestRun run = startRun("--bug=lost-write")) {
      Set<Integer> primaryFaultIds = new HashSet<>();
      run.awaitStatus(
          "four faults of the primary are healed",
          status -> {
            status.faults().stream()
                .filter(fault -> fault.specification().selector() == TargetSelector.PRIMARIES)
                .forEach(fault -> primaryFaultIds.add(fault.id()));
            return (primaryFaultIds.size() >= 4 && status.faults().isEmpty())
                || status.anomalyTypes().contains("incompatible-order");
          });
      run.requestStop();
      run.awaitExit(1);
    }
    assertThat(verifyProofs()).contains("lost-write");
  }

  /**
   * Real-time order needs a staleness above the transactions' latency plus the skew bound. A
   * worker's transactions are further apart than that, so few cycles have process order instead.
   */
  @Test
  void agreesOnTheProofsOfARunWithStaleReads() throws Exception {
    try (TestRun run =
        startRun(
            "--bug=stale-read",
            "--set=database.options.staleness-ms=1000",
            "--set=database.nodes=1",
            "--set=workload={workers: 400, processes: 1, rate: 200, live-keys: 200}",
            "--set=faults=none")) {
      run.stopAfterTransactions(2_000);
      run.awaitExit(1);
    }
    assertThat(verifyProofs()).contains("G-single-item-realtime");
  }

  /** Starts the default test with a duration that its caller cuts short. */
  private TestRun startRun(String... options) throws IOException {
    ProcessBuilder builder =
        IsoproofProcess.createBuilder("run", "--duration=5m", "--directory=output");
    builder.command().addAll(List.of(options));
    return new TestRun(directory.resolve("output"), builder);
  }

  /**
   * Verifies each proof in {@code output}, alters the smallest of each type, and returns the types.
   */
  private Set<String> verifyProofs() throws Exception {
    List<Path> proofs = DurableFiles.listDirectory(directory.resolve("output/proofs"));
    runProgram(0, SCRIPT, proofs);
    Map<String, ObjectNode> proofByType = new TreeMap<>();
    for (Path file :
        proofs.stream().sorted(Comparator.comparingLong(path -> path.toFile().length())).toList()) {
      ObjectNode proof = (ObjectNode) MAPPER.readTree(file.toFile());
      proofByType.putIfAbsent(proof.get("type").asText(), proof);
    }
    List<String> staleDigestFiles = new ArrayList<>();
    List<String> validDigestFiles = new ArrayList<>();
    for (ObjectNode proof : proofByType.values()) {
      List<ObjectNode> alterations = new ArrayList<>();
      visitAlterations(proof, proof.get("claim"), () -> alterations.add(proof.deepCopy()));
      if (proof.toString().length() <= MAX_MALFORMED_PROOF_LENGTH) {
        visitMalformedVariants(proof, () -> alterations.add(proof.deepCopy()));
      }
      for (ObjectNode altered : alterations) {
        String name = proof.get("type").asText() + "." + validDigestFiles.size();
        staleDigestFiles.add(writeProof(name + ".stale", altered));
        validDigestFiles.add(writeProof(name, recomputeDigest(altered)));
      }
    }
    assertThat(listRejectedFiles(runProgram(1, SCRIPT, staleDigestFiles)))
        .isEqualTo(staleDigestFiles);
    Result result = runProgram(1, SCRIPT, validDigestFiles);
    Result expected =
        IsoproofProcess.runCommand(
            directory, Stream.concat(Stream.of("verify"), validDigestFiles.stream()).toArray());
    assertThat(result.standardOutput()).doesNotContain("digest does not match");
    assertThat(listRejectedFiles(result)).hasSameElementsAs(listRejectedFiles(expected));
    assertThat(listRejectedFiles(result))
        .map(name -> name.substring(0, name.indexOf('.')))
        .containsAll(proofByType.keySet());
    System.out.printf(
        "%d proofs; both verifiers reject %d of %d alterations%n",
        proofs.size(), listRejectedFiles(result).size(), validDigestFiles.size());
    return proofByType.keySet();
  }

  /** Runs {@code visitor} with each single value replaced and with each array element removed. */
  private static void visitAlterations(JsonNode node, JsonNode claim, Runnable visitor) {
    if (node instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        if (!shouldAlterElement(array, index, claim)) {
          continue;
        }
        JsonNode element = array.remove(index);
        visitor.run();
        array.insert(index, element);
        visitAlterations(element, claim, visitor);
      }
    }
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      JsonNode value = field.getValue();
      if (!DISPLAY_FIELDS.contains(field.getKey())) {
        for (Object replacement : listReplacements(value)) {
          field.setValue(MAPPER.valueToTree(replacement));
          visitor.run();
        }
        field.setValue(value);
        visitAlterations(value, claim, visitor);
      }
    }
  }

  /**
   * Runs {@code visitor} with each field absent or of another type, in the first element of each
   * array.
   */
  private static void visitMalformedVariants(JsonNode node, Runnable visitor) {
    if (node.isArray() && !node.isEmpty()) {
      visitMalformedVariants(node.get(0), visitor);
    }
    if (!(node instanceof ObjectNode object)) {
      return;
    }
    for (String name :
        object
            .propertyStream()
            .map(Map.Entry::getKey)
            .filter(key -> !key.equals("digest"))
            .toList()) {
      JsonNode value = object.remove(name);
      visitor.run();
      for (Object replacement : listMalformedValues(value)) {
        if (!object.set(name, MAPPER.valueToTree(replacement)).get(name).equals(value)) {
          visitor.run();
        }
      }
      object.set(name, value);
      visitMalformedVariants(value, visitor);
    }
    object.put("unknown", 0);
    visitor.run();
    object.remove("unknown");
  }

  private static List<?> listMalformedValues(JsonNode value) {
    return switch (value.getNodeType()) {
      case NUMBER ->
          List.of(
              value.asText(),
              value.asInt() % 1000 * 1.0,
              value.asLong() == 1,
              value.asLong() + (1L << 32),
              BigInteger.TWO.pow(63));
      case STRING ->
          List.of(
              value.asText().toUpperCase(Locale.ROOT), " " + value.asText(), 1, MAPPER.nullNode());
      default -> List.of(MAPPER.nullNode(), 0, "", List.of(value));
    };
  }

  private static boolean shouldAlterElement(ArrayNode array, int index, JsonNode claim) {
    JsonNode element = array.get(index);
    return array.size() <= MAX_ALTERED_ELEMENTS
        || index == 0
        || index == array.size() - 1
        || (element.isTextual()
            ? claim.toString().contains(element.toString())
            : claim.findValuesAsText("operation").contains(Integer.toString(index)));
  }

  private static List<?> listReplacements(JsonNode value) {
    return switch (value.getNodeType()) {
      case NUMBER -> List.of(value.asLong() + 1, value.asLong() - 1, value.asLong() + 100_000_000);
      case BOOLEAN -> List.of(!value.asBoolean());
      case STRING ->
          INTERCHANGEABLE_WORDS.stream()
              .filter(words -> words.contains(value.asText()))
              .findFirst()
              .orElse(Set.of(value.asText() + "0"))
              .stream()
              .filter(word -> !word.equals(value.asText()))
              .toList();
      default -> List.of();
    };
  }

  private static ObjectNode recomputeDigest(ObjectNode proof) throws Exception {
    proof.remove("digest");
    byte[] canonicalForm = MAPPER.writeValueAsBytes(MAPPER.treeToValue(proof, Object.class));
    return proof.put(
        "digest",
        HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(canonicalForm)));
  }

  private String writeProof(String name, JsonNode proof) throws IOException {
    Files.writeString(directory.resolve(name), proof.toString());
    return name;
  }

  private static List<String> listRejectedFiles(Result result) {
    return (result.standardOutput() + result.standardError())
        .lines()
        .filter(line -> line.contains(": rejected"))
        .map(line -> line.substring(0, line.indexOf(':')))
        .toList();
  }

  private Result runProgram(int expectedExitCode, Path program, List<?> arguments)
      throws Exception {
    ProcessBuilder builder = new ProcessBuilder(program.toString());
    arguments.forEach(argument -> builder.command().add(argument.toString()));
    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, builder)) {
      Result result = process.awaitResult();
      assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
      return result;
    }
  }
}
