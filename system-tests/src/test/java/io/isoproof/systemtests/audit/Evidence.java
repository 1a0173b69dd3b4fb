package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.Collectors;

/** What an {@link AuditedRun} left, with the assertions of each promise. Immutable. */
final class Evidence {
  private static final int MAX_SHOWN_VIOLATION_COUNT = 5;
  private static final int MAX_SHOWN_LENGTH = 1_500;

  private final Path runDirectory;
  private final List<String> recorderNames;
  private final List<FaultObservation> observations;
  private final List<ClientCall> calls;
  private final List<HistoryEntry> entries;
  private final HistoryAudit history;

  Evidence(
      Path runDirectory,
      List<String> recorderNames,
      List<FaultObservation> observations,
      List<ClientCall> calls,
      List<HistoryEntry> entries) {
    this.runDirectory = runDirectory;
    this.recorderNames = recorderNames;
    this.observations = observations;
    this.calls = calls.stream().filter(call -> !call.isReplicationProbe()).toList();
    this.entries = entries;
    history = new HistoryAudit(this.calls, entries);
  }

  void verifyHistory() {
    verifyHistory(AuditedRun.LOOKAHEAD);
  }

  /** Verifies P1, P2 and P3. */
  void verifyHistory(int maxLookahead) {
    assertThat(calls.stream().filter(ClientCall::hasCommitted).count()).isGreaterThan(100);
    assertNoViolation("P1", history.findLostInvocations());
    assertNoViolation("P1", history.findLostCompletions(maxLookahead));
    assertNoViolation("P1", history.findDroppedCompletions());
    assertNoViolation("P2", history.findWrongCompletions());
    assertNoViolation("P2", history.findFalseProcessOrder());
    assertNoViolation("P2", history.findLostProcessOrder());
    assertNoViolation("P3", history.findFalseRealTimeOrder());
    List<Duration> separations = history.listRealTimeSeparations();
    assertThat(separations.size())
        .as("calls with a real-time predecessor")
        .isGreaterThan(calls.size() / 2);
    System.out.printf(
        "Audited %d calls, %d transactions (%d without a completion, %d digests) and %d fault effects. Real-time separation: minimum %s, median %s%n",
        calls.size(),
        entries.size(),
        entries.stream().filter(entry -> entry.callId() == null).count() - countDigests(),
        countDigests(),
        observations.size(),
        separations.getFirst(),
        separations.get(separations.size() / 2));
  }

  /** Verifies P1 for the sealed run: on a majority of the disks, each alone has the history. */
  void verifyMajorityOfCopies() throws Exception {
    Set<String> expectedIds = collectIds(entries);
    List<String> completeCopies = new ArrayList<>();
    for (String name : recorderNames.reversed()) {
      if (completeCopies.size() <= recorderNames.size() / 2) {
        List<HistoryEntry> copy = HistoryEntry.readEntries(copyRecorders(List.of(name)));
        assertNoViolation("P2 on " + name, new HistoryAudit(calls, copy).findWrongCompletions());
        if (collectIds(copy).equals(expectedIds)) {
          completeCopies.add(name);
        }
      }
    }
    assertThat(completeCopies).as("P1: whole copies").hasSizeGreaterThan(recorderNames.size() / 2);
  }

  long countDigests() {
    return entries.stream().filter(DigestCalls::isDigest).count();
  }

  void verifySweep() {
    assertNoViolation("durability", history.findUnsweptKeys());
  }

  /** Verifies P4. */
  void verifyFaults() throws IOException {
    FaultAudit faults = new FaultAudit(observations, readResults().get("faults"));
    LongSummaryStatistics sweepStarts =
        history.streamSweepCalls().mapToLong(ClientCall::startNanos).summaryStatistics();
    assertThat(sweepStarts.getCount()).as("sweep transaction count").isPositive();
    assertNoViolation("P4", faults.findUnloggedEffects(recorderNames.size(), sweepStarts.getMax()));
    assertNoViolation("P4", faults.findUnhealedEffects(sweepStarts.getMin(), sweepStarts.getMax()));
    assertNoViolation("P4", faults.findOpenFaults());
  }

  /**
   * Verifies the reported times and effects of the faults, and returns the faults that were
   * observed. This needs an observer that polls at least once a second.
   */
  List<JsonNode> verifyFaultReports() throws IOException {
    FaultAudit faults = new FaultAudit(observations, readResults().get("faults"));
    long offsetMillis = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
    long endNanos =
        history.streamSweepCalls().mapToLong(ClientCall::startNanos).max().orElseThrow();
    assertNoViolation("P4", faults.findEffectsAfterHeal(endNanos, offsetMillis));
    assertNoViolation("coverage", faults.findUnobservedFaults(offsetMillis));
    return faults.listObservedFaults(offsetMillis);
  }

  /** Verifies that the workload had each kind of query, missing rows, and a long transaction. */
  void verifyRotation() throws IOException {
    List<Operation> queries =
        calls.stream()
            .filter(ClientCall::hasCommitted)
            .flatMap(call -> call.operations().stream())
            .filter(operation -> operation.query() != null)
            .toList();
    assertThat(queries.stream().map(Operation::query).distinct())
        .containsExactlyInAnyOrder("key-range", "secondary-index");
    assertThat(queries.stream().filter(Operation::isMissingRow).count()).isPositive();
    assertThat(
            readResults()
                .at("/workload/shapes")
                .valueStream()
                .filter(shape -> shape.get("ok-count").asLong() > 0)
                .map(shape -> shape.get("name").asText()))
        .containsExactlyInAnyOrder("standard", "hot", "observer", "index", "random", "long");
  }

  /** Verifies the counts, the incidents and each cluster's outcome in {@code results.json}. */
  void verifyResults() throws IOException {
    List<ClientCall> sweepCalls = history.streamSweepCalls().toList();
    ResultsAudit results =
        new ResultsAudit(readResults(), entries, history.listRecordedCalls(), sweepCalls);
    System.out.println("Anomalies in the journals: " + results.getJournalCounts());
    assertNoViolation("statistics", results.findWrongTransactionCounts());
    assertNoViolation("verdicts", results.findWrongOutcomes());
    assertNoViolation("anomaly counts", results.findWrongAnomalyCounts());
    assertNoViolation("convergence", results.findUnreadNodes());
    assertNoViolation("incidents", results.findWrongIncidents());
  }

  /** Returns the IDs of the processes that made calls only in the final sweep, as readers do. */
  Set<String> listSweepOnlyProcesses() {
    Set<String> processIds =
        history.streamSweepCalls().map(ClientCall::processId).collect(Collectors.toSet());
    calls.stream()
        .filter(call -> call.operations().stream().anyMatch(Operation::append))
        .forEach(call -> processIds.remove(call.processId()));
    return processIds;
  }

  /** Verifies P5 for each anomaly. There must be one. */
  void verifyProofs() throws Exception {
    JsonNode results = readResults();
    Path proofDirectory = Files.createTempDirectory(runDirectory.getParent(), "proofs");
    assertThat(results.get("anomaly-types")).isNotEmpty();
    for (JsonNode type : results.get("anomaly-types")) {
      assertThat(results.get("anomalies").path(type.asText()))
          .as("proofs of %s", type)
          .isNotEmpty();
      for (JsonNode proof : results.get("anomalies").get(type.asText())) {
        ProofAudit audit = new ProofAudit(proof, history.getCallsById());
        assertNoViolation("P5", audit.findMisquotedTransactions());
        assertNoViolation("P5", audit.findFalseEdges());
        assertNoViolation("P5", history.findMisquotedProcessOrder(proof));
        assertNoViolation("P5", new MinimalityAudit(proof).findShorterCycles());
        Files.writeString(
            Files.createTempFile(proofDirectory, type.asText(), ".json"), proof.toString());
      }
    }
    IsoproofProcess.Result verification =
        IsoproofProcess.runCommand(runDirectory.getParent(), "verify", proofDirectory);
    assertThat(verification.exitCode()).as("%s", verification).isZero();
    System.out.printf(
        "Audited %d proofs of %s%n",
        Directories.listFiles(proofDirectory).size(), results.get("anomaly-types"));
  }

  /** Verifies P5 for gaps: checks a single copy without its largest segment. */
  void verifyGapIsUnknown() throws Exception {
    Path damagedRun = copyRecorders(List.of(recorderNames.getFirst()));
    deleteLargestSegment(damagedRun);
    IsoproofProcess.Result check =
        IsoproofProcess.runCommand(runDirectory.getParent(), "check", damagedRun, "--output=json");
    assertThat(check.exitCode()).as("%s", check).isEqualTo(2);
    JsonNode results = Json.MAPPER.readTree(check.standardOutput());
    assertThat(results.get("gaps")).isNotEmpty();
    assertThat(results.get("anomaly-types"))
        .map(JsonNode::asText)
        .doesNotContain("lost-write", "garbage-read");
  }

  /** Leaves {@code runDirectory} with the first recorder's copy, without its largest segment. */
  static void deleteLargestSegment(Path runDirectory) throws IOException {
    List<Path> copies =
        Directories.listFiles(runDirectory.resolve("recorders")).stream()
            .filter(Files::isDirectory)
            .toList();
    for (Path copy : copies.subList(1, copies.size())) {
      DurableFiles.deleteRecursively(copy);
    }
    Files.delete(
        Collections.max(
            Directories.listFiles(copies.getFirst()).stream()
                .filter(file -> file.toString().endsWith(".segment"))
                .toList(),
            Comparator.comparingLong(file -> file.toFile().length())));
  }

  private Path copyRecorders(List<String> names) throws IOException {
    Path copy = Files.createTempDirectory(runDirectory.getParent(), "copy");
    for (String name : names) {
      Directories.copyFiles(
          runDirectory.resolve("recorders").resolve(name), copy.resolve("recorders").resolve(name));
    }
    return copy;
  }

  JsonNode readResults() throws IOException {
    return Json.MAPPER.readTree(runDirectory.resolve("results.json").toFile());
  }

  private static Set<String> collectIds(List<HistoryEntry> entries) {
    return entries.stream()
        .map(entry -> entry.id() + " " + entry.callId())
        .collect(Collectors.toSet());
  }

  private static void assertNoViolation(String promise, List<String> violations) {
    assertThat(
            violations.stream()
                .limit(MAX_SHOWN_VIOLATION_COUNT)
                .map(text -> text.substring(0, Math.min(text.length(), MAX_SHOWN_LENGTH))))
        .as("%s has %d violations", promise, violations.size())
        .isEmpty();
  }
}
