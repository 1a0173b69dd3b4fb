package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.transport.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Shows that each check of {@link HistoryAudit} accepts a true history and rejects a false one. */
class HistoryAuditTest {
  private static final List<Operation> RANGE_READS =
      List.of(Operation.createRead(8, 1), Operation.createRead(9));

  private final ClientCall first = createCall(1, 10, "ok", Operation.createAppend(7, 1));
  private final ClientCall concurrent = createCall(2, 12, "info", Operation.createAppend(7, 2));
  private final ClientCall second = createCall(1, 20, "ok", Operation.createRead(7, 1));
  private final ClientCall afterTimeout = createCall(2, 30, "ok", Operation.createRead(7, 1, 2));
  private final List<ClientCall> calls = List.of(first, concurrent, second, afterTimeout);
  private final List<HistoryEntry> entries =
      new ArrayList<>(
          List.of(
              createEntry(first, 1, 0, 2),
              createEntry(concurrent, 2, 1, 3),
              createEntry(second, 1, 4, 5),
              createEntry(afterTimeout, 3, 6, 7)));

  @Test
  void acceptsATrueHistory() {
    HistoryAudit audit = createAudit();
    assertThat(
            List.of(
                audit.findLostInvocations(),
                audit.findLostCompletions(0),
                audit.findDroppedCompletions(),
                audit.findWrongCompletions(),
                audit.findFalseProcessOrder(),
                audit.findLostProcessOrder(),
                audit.findFalseRealTimeOrder()))
        .allMatch(List::isEmpty);
    assertThat(audit.listRealTimeSeparations())
        .containsExactly(Duration.ofNanos(3), Duration.ofNanos(5));
  }

  @Test
  void reportsAMissingInvocation() {
    entries.remove(2);
    assertThat(createAudit().findLostInvocations()).hasSize(1);
  }

  @Test
  void reportsAMissingCompletionOnlyBeyondTheLookahead() {
    entries.set(0, createUnpairedEntry(first, "info"));
    assertThat(createAudit().findLostInvocations()).isEmpty();
    assertThat(createAudit().findLostCompletions(1)).isEmpty();
    assertThat(createAudit().findLostCompletions(0)).hasSize(1);
  }

  @Test
  void reportsAnyMissingCompletionOfAProcessThatSwept() {
    entries.set(2, createUnpairedEntry(second, "info"));
    assertThat(createAudit().findDroppedCompletions()).isEmpty();
    markLastEntryAsSweep();
    assertThat(createAudit().findDroppedCompletions()).hasSize(1);
  }

  @Test
  void reportsAnUnpairedInvocationThatIsNotIndeterminate() {
    entries.set(0, createUnpairedEntry(first, "fail"));
    assertThat(createAudit().findWrongCompletions()).hasSize(1);
  }

  @Test
  void reportsAlteredDuplicatedAndInventedCompletions() {
    entries.set(1, createEntry(createCall(2, 12, "fail", Operation.createAppend(7, 2)), 2, 1, 3));
    entries.set(2, createEntry(createCall(1, 20, "ok", Operation.createRead(7)), 1, 4, 5));
    entries.add(createEntry(first, 4, 8, 9));
    entries.add(createEntry(createCall(1, 40, "ok", Operation.createRead(7)), 1, 10, 11));
    assertThat(createAudit().findWrongCompletions()).hasSize(4);
  }

  @Test
  void reportsReorderedTransactionsOfAProcess() {
    Collections.swap(entries, 0, 2);
    assertThat(createAudit().findFalseProcessOrder()).hasSize(1);
  }

  @Test
  void reportsAProcessThatJoinsTwoWorkers() {
    entries.set(3, createEntry(afterTimeout, 1, 6, 7));
    assertThat(createAudit().findFalseProcessOrder()).hasSize(1);
  }

  @Test
  void reportsAProcessThatContinuesAfterAnIndeterminateCall() {
    entries.set(3, createEntry(afterTimeout, 2, 6, 7));
    assertThat(createAudit().findFalseProcessOrder()).hasSize(1);
  }

  @Test
  void reportsAWorkerThatIsSplitIntoProcesses() {
    entries.set(2, createEntry(second, 4, 4, 5));
    assertThat(createAudit().findLostProcessOrder()).hasSize(1);
  }

  @Test
  void reportsAnOrderBetweenConcurrentCalls() {
    entries.set(0, createEntry(first, 1, 0, 1));
    entries.set(1, createEntry(concurrent, 2, 2, 3));
    assertThat(createAudit().findFalseRealTimeOrder()).hasSize(1);
  }

  @Test
  void reportsAKeyThatNoSweepRead() {
    assertThat(createAudit().findUnsweptKeys()).hasSize(1);
    markLastEntryAsSweep();
    assertThat(createAudit().findUnsweptKeys()).isEmpty();
  }

  @Test
  void pairsADigestWithTheCallsThatReadItsLists() {
    assertThat(auditRange(createRangeEntry("ok", RANGE_READS))).isEmpty();
  }

  @Test
  void reportsADigestThatIsDroppedAlteredOrRepeated() {
    HistoryEntry digest = createRangeEntry("ok", RANGE_READS);
    assertThat(auditRange()).hasSize(2);
    assertThat(auditRange(digest, digest)).hasSize(1);
    assertThat(auditRange(createRangeEntry("ok", RANGE_READS.subList(0, 1)))).hasSize(1);
    assertThat(
            auditRange(
                createRangeEntry(
                    "ok", List.of(Operation.createRead(8, 1, 2), RANGE_READS.getLast()))))
        .hasSize(3);
    assertThat(auditRange(digest, createRangeEntry("ok", List.of()))).hasSize(1);
  }

  @Test
  void openRangeExplainsOnlyReadsOfTheSweep() {
    HistoryEntry openRange = createRangeEntry("info", List.of());
    assertThat(auditRange(openRange)).isEmpty();
    entries.remove(2);
    assertThat(auditRange(openRange, openRange)).hasSize(1);
  }

  /** Audits a sweep whose worker goes on to make one call for each of {@code RANGE_READS}. */
  private List<String> auditRange(HistoryEntry... rangeEntries) {
    List<ClientCall> allCalls = new ArrayList<>(calls);
    allCalls.add(createCall(2, 40, "ok", RANGE_READS.getFirst()));
    allCalls.add(createCall(2, 50, "ok", RANGE_READS.getLast()));
    markLastEntryAsSweep();
    HistoryAudit audit =
        new HistoryAudit(
            allCalls, Stream.concat(entries.stream(), Stream.of(rangeEntries)).toList());
    return Stream.of(
            audit.findLostInvocations(),
            audit.findWrongCompletions(),
            audit.findFalseProcessOrder(),
            audit.findLostProcessOrder(),
            audit.findFalseRealTimeOrder())
        .flatMap(List::stream)
        .toList();
  }

  private static HistoryEntry createRangeEntry(String outcome, List<Operation> reads) {
    return new HistoryEntry("range", null, 3, outcome, true, "n1", reads, 8, 9);
  }

  @Test
  void reportsAProofThatHidesAProcessEdge() {
    assertThat(auditQuotedSuccessor("0:4", 1, 8)).isEmpty();
    assertThat(auditQuotedSuccessor("0:4", 2, 8)).hasSize(1);
    assertThat(auditQuotedSuccessor("0:4", 1, 6)).hasSize(1);
    assertThat(auditQuotedSuccessor("0:5", 1, 8)).hasSize(1);
  }

  /** Audits a proof that quotes the first call with rank 7, and one more transaction. */
  private List<String> auditQuotedSuccessor(String id, long process, long rank) {
    ObjectNode proof = Json.MAPPER.createObjectNode();
    proof.withObject("/transactions/0").put("id", "0:0").put("process", 1).put("rank", 7);
    proof.withObject("/transactions/1").put("id", id).put("process", process).put("rank", rank);
    return createAudit().findMisquotedProcessOrder(proof);
  }

  static ClientCall createCall(
      long workerId, long startNanos, String outcome, Operation... operations) {
    return new ClientCall("w1", workerId, startNanos, startNanos + 5, outcome, List.of(operations));
  }

  private void markLastEntryAsSweep() {
    entries.set(
        entries.size() - 1,
        new HistoryEntry(
            "sweep",
            afterTimeout.formatId(),
            3,
            "ok",
            true,
            "n1",
            afterTimeout.operations(),
            6,
            7));
  }

  private HistoryAudit createAudit() {
    return new HistoryAudit(calls, List.copyOf(entries));
  }

  private static HistoryEntry createEntry(
      ClientCall call, long process, int invocationLine, int completionLine) {
    return new HistoryEntry(
        "0:" + invocationLine,
        call.formatId(),
        process,
        call.outcome(),
        false,
        "n1",
        call.operations(),
        invocationLine,
        completionLine);
  }

  private static HistoryEntry createUnpairedEntry(ClientCall call, String outcome) {
    return new HistoryEntry(
        "unpaired",
        null,
        -1,
        outcome,
        false,
        "n1",
        Operation.removeResults(call.operations()),
        0,
        99);
  }
}
