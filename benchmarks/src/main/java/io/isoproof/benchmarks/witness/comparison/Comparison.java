package io.isoproof.benchmarks.witness.comparison;

import io.isoproof.benchmarks.witness.EventKind;
import io.isoproof.benchmarks.witness.Fingerprints;
import io.isoproof.benchmarks.witness.comparison.MultisetDifference.Side;
import io.isoproof.history.HistorySource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Compares the witnessed calls and results with a history's, as multisets. Owned by one thread. */
final class Comparison {
  private final MultisetDifference difference = new MultisetDifference();
  private final EventCounts witnessCounts = new EventCounts();
  private final EventCounts historyCounts = new EventCounts();
  private final List<ProcessDeath> deaths = new ArrayList<>();
  private final List<WitnessedProcess> processes;
  private final HistorySource history;
  private final HistoryScan historyScan;
  private final DigestAnalysis digests;

  private Comparison(List<WitnessedProcess> processes, HistorySource history, Limits limits)
      throws IOException {
    this.processes = processes;
    this.history = history;
    historyScan = new HistoryScan(history);
    computeDifference();
    digests =
        new DigestAnalysis(
            difference, history.getControlRecords(), historyScan.getEmptyTransactionIds());
    explainDifference(limits);
  }

  static Comparison compareHistory(Path collectorDirectory, HistorySource history, Limits limits)
      throws IOException {
    List<WitnessedProcess> processes =
        ProcessLog.listLogs(collectorDirectory).stream()
            .map(log -> new WitnessedProcess(log, limits.maxUnacknowledgedCount()))
            .toList();
    if (processes.isEmpty()) {
      throw new IllegalArgumentException(collectorDirectory + " has no batch of fingerprints");
    }
    return new Comparison(processes, history, limits);
  }

  List<ProcessDeath> getDeaths() {
    return deaths;
  }

  List<Violation> listViolations() {
    return Stream.of(Violation.values()).filter(kind -> countViolations(kind) != 0).toList();
  }

  String formatText() {
    StringBuilder text = new StringBuilder();
    text.append(
        String.format(
            Locale.ROOT,
            "Witness: %s, from %d processes, of which %d died%n"
                + "History: %s, and %,d invocations without a completion%n",
            witnessCounts,
            processes.size(),
            listDeadProcesses().size(),
            historyCounts,
            historyScan.getOpenRows().size()));
    text.append(digests.formatText());
    deaths.forEach(death -> text.append(death.formatText()));
    for (Violation kind : Violation.values()) {
      text.append("%s: %d%n".formatted(kind.getDescription(), countViolations(kind)));
    }
    return text.append(listViolations().isEmpty() ? "PASSED" : "FAILED").toString();
  }

  private void computeDifference() {
    WitnessScan witnessScan =
        new WitnessScan(
            processes,
            fingerprints -> {
              witnessCounts.addFingerprints(fingerprints);
              difference.addFingerprints(Side.WITNESS, fingerprints);
            });
    historyScan.scanBlocks(
        fingerprints -> {
          historyCounts.addFingerprints(fingerprints);
          difference.addFingerprints(Side.HISTORY, fingerprints);
          witnessScan.scanFingerprints(fingerprints.length);
        });
    witnessScan.scanRemainingFingerprints();
  }

  private void explainDifference(Limits limits) {
    DeathAnalysis analysis = new DeathAnalysis(difference, historyScan, limits);
    Map<WitnessedProcess, Integer> deadStreams = new LinkedHashMap<>();
    for (WitnessedProcess process : listDeadProcesses()) {
      analysis
          .findStream(process, digests.listCandidateStreams(process), deadStreams.values())
          .ifPresent(stream -> deadStreams.put(process, stream));
    }
    // A dead process may have read a range whose digest only its successor has recorded.
    deadStreams.forEach((process, stream) -> digests.matchDigests(process, stream::equals));
    processes.stream()
        .filter(WitnessedProcess::isClosed)
        .forEach(process -> digests.matchDigests(process, _ -> true));
    deadStreams.forEach((process, stream) -> deaths.add(analysis.explainDeath(process, stream)));
    listDeadProcesses().forEach(digests::removeHeldCalls);
  }

  private List<WitnessedProcess> listDeadProcesses() {
    return processes.stream().filter(process -> !process.isClosed()).toList();
  }

  private long countViolations(Violation kind) {
    LongPredicate isCall = fingerprint -> Fingerprints.getKind(fingerprint) == EventKind.CALL;
    return switch (kind) {
      case LOST_INVOCATION -> difference.countExcess(Side.WITNESS, isCall);
      case LOST_COMPLETION -> difference.countExcess(Side.WITNESS, isCall.negate());
      case UNWITNESSED_CALL -> difference.countExcess(Side.HISTORY, isCall);
      case UNWITNESSED_COMPLETION -> difference.countExcess(Side.HISTORY, isCall.negate());
      case UNEXPLAINED_OPEN_INVOCATION ->
          historyScan.getOpenRows().size()
              - deaths.stream().mapToLong(ProcessDeath::countOpenInvocations).sum();
      case HISTORY_GAP -> history.getGaps().size();
      case MISSING_BATCH ->
          processes.stream().mapToLong(process -> process.getLog().getMissingBatchCount()).sum();
    };
  }
}
