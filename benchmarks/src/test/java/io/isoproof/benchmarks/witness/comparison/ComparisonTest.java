package io.isoproof.benchmarks.witness.comparison;

import static io.isoproof.benchmarks.witness.comparison.Violation.HISTORY_GAP;
import static io.isoproof.benchmarks.witness.comparison.Violation.LOST_COMPLETION;
import static io.isoproof.benchmarks.witness.comparison.Violation.LOST_INVOCATION;
import static io.isoproof.benchmarks.witness.comparison.Violation.MISSING_BATCH;
import static io.isoproof.benchmarks.witness.comparison.Violation.UNEXPLAINED_OPEN_INVOCATION;
import static io.isoproof.benchmarks.witness.comparison.Violation.UNWITNESSED_CALL;
import static io.isoproof.benchmarks.witness.comparison.Violation.UNWITNESSED_COMPLETION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.isoproof.api.MicroOperation;
import io.isoproof.benchmarks.witness.Collector;
import io.isoproof.benchmarks.witness.EventKind;
import io.isoproof.benchmarks.witness.FingerprintBatch;
import io.isoproof.benchmarks.witness.Fingerprints;
import io.isoproof.benchmarks.witness.PinnedEvent;
import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.DigestRecord;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ListSum;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Transaction i appends i, reads [1, 2, 3], ends at 10 i ms and is witnessed in batch i. */
class ComparisonTest {
  private static final int COUNT = 100;
  private static final int STREAM = 3;
  private static final List<Long> ELEMENTS = List.of(1L, 2L, 3L);
  private static final long[] SWEPT_LIST = {4, 5};
  private static final long HIGH_KEY = (3L << 40) + (3 << 20) + 4_100;
  private static final Limits LIMITS = new Limits(10, Duration.ofMillis(50));

  private final List<FingerprintBatch> batches = new ArrayList<>();
  private final List<FingerprintBatch> successorBatches = new ArrayList<>();
  private final List<RecordedTransaction> history = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final List<ControlRecord> controlRecords = new ArrayList<>();

  @TempDir Path directory;

  @BeforeEach
  void createEqualSides() {
    for (int index = 0; index < COUNT; index++) {
      addBatch(false, hashTransaction(index));
      history.add(createCompletion(index, Outcome.OK, ELEMENTS));
    }
    addBatch(true);
  }

  @Test
  void acceptsEqualSidesInAnyOrder() throws IOException {
    Collections.reverse(history);
    assertViolations();
  }

  @Test
  void reportsADroppedTransaction() throws IOException {
    history.remove(50);
    assertViolations(LOST_INVOCATION, LOST_COMPLETION);
  }

  @Test
  void reportsARepeatedTransaction() throws IOException {
    history.add(history.get(50));
    assertViolations(UNWITNESSED_CALL, UNWITNESSED_COMPLETION);
  }

  @Test
  void reportsAnAlteredAppend() throws IOException {
    history.set(50, createCompletion(500, Outcome.OK, ELEMENTS));
    assertViolations(LOST_INVOCATION, LOST_COMPLETION, UNWITNESSED_CALL, UNWITNESSED_COMPLETION);
  }

  @Test
  void reportsAnAlteredRead() throws IOException {
    for (List<Long> elements :
        Arrays.asList(List.of(1L, 2L), List.of(2L, 1L, 3L), List.of(1L, 4L, 3L), null)) {
      history.set(50, createCompletion(50, Outcome.OK, elements));
      assertViolations(LOST_COMPLETION, UNWITNESSED_COMPLETION);
    }
  }

  @Test
  void reportsAnAlteredOutcome() throws IOException {
    for (Outcome outcome : List.of(Outcome.FAIL, Outcome.INDETERMINATE)) {
      history.set(50, createCompletion(50, outcome, null));
      assertViolations(LOST_COMPLETION, UNWITNESSED_COMPLETION);
    }
  }

  @Test
  void reportsALostLastCompletionOfAProcessThatClosed() throws IOException {
    history.set(99, createOpenInvocation(99, STREAM));
    assertViolations(LOST_INVOCATION, LOST_COMPLETION, UNEXPLAINED_OPEN_INVOCATION);
  }

  @Test
  void countsTheOpenInvocationsOfADeadProcess() throws IOException {
    killProcess(COUNT);
    addBatch(false, hashTransaction(100)[0]);
    history.subList(98, COUNT).clear();
    for (int index = 98; index < 104; index++) {
      history.add(createOpenInvocation(index, STREAM));
    }
    assertThat(assertViolations().getDeaths())
        .containsExactly(
            new ProcessDeath(
                STREAM, Instant.ofEpochSecond(1), List.of(-10L, -20L), 1, 3, List.of()));
  }

  @Test
  void countsTheUnsentCompletionsOfADeadProcess() throws IOException {
    killProcess(98);
    assertThat(assertViolations().getDeaths())
        .containsExactly(
            new ProcessDeath(
                STREAM, Instant.ofEpochMilli(970), List.of(), 0, 0, List.of(20L, 10L)));
  }

  @Test
  void deathDoesNotExplainAMissingInvocation() throws IOException {
    killProcess(COUNT);
    history.removeLast();
    assertViolations(LOST_INVOCATION, LOST_COMPLETION);
  }

  @Test
  void deathDoesNotExplainAnAlteredRead() throws IOException {
    killProcess(COUNT);
    history.set(99, createCompletion(99, Outcome.OK, List.of()));
    assertViolations(LOST_COMPLETION);
  }

  @Test
  void deathDoesNotExplainALostCompletionBeforeTheLastResults() throws IOException {
    killProcess(COUNT);
    history.set(89, createOpenInvocation(89, STREAM));
    assertViolations(LOST_COMPLETION);
  }

  @Test
  void deathDoesNotExplainCompletionsAfterTheUnsentLimit() throws IOException {
    killProcess(94);
    assertViolations(UNWITNESSED_CALL, UNWITNESSED_COMPLETION);
  }

  @Test
  void deathDoesNotExplainAnOpenInvocationOfAnotherStream() throws IOException {
    killProcess(COUNT);
    history.add(createOpenInvocation(100, STREAM + 1));
    assertViolations(UNEXPLAINED_OPEN_INVOCATION);
  }

  @Test
  void deathDoesNotExplainMoreOpenInvocationsThanTheLimit() throws IOException {
    killProcess(COUNT);
    for (int index = 0; index <= LIMITS.maxUnacknowledgedCount(); index++) {
      history.add(createOpenInvocation(COUNT + index, STREAM));
    }
    assertViolations(UNEXPLAINED_OPEN_INVOCATION);
  }

  @Test
  void matchesEachDigestWithTheCallsThatReadItsRange() throws IOException {
    addSweptRanges();
    addBatch(true);
    assertThat(assertViolations().formatText()).contains("Digests: 2 match 5 witnessed calls");
  }

  @Test
  void reportsADroppedDigestCompletion() throws IOException {
    addSweptRanges();
    addBatch(true);
    history.removeLast();
    assertViolations(LOST_INVOCATION, LOST_COMPLETION);
  }

  @Test
  void reportsARepeatedDigest() throws IOException {
    addSweptRanges();
    addBatch(true);
    addDigest(1_024, 1_500, 2_047);
    assertViolations(UNWITNESSED_CALL, UNWITNESSED_COMPLETION);
  }

  @Test
  void reportsADigestThatDiffersFromTheWitnessedLists() throws IOException {
    addSweptRanges();
    addPinnedCalls(new long[] {4}, 5_000);
    addBatch(true);
    addDigest(5_000);
    assertViolations(LOST_INVOCATION, LOST_COMPLETION, UNWITNESSED_CALL, UNWITNESSED_COMPLETION);
  }

  @Test
  void digestsDoNotExplainADroppedWorkloadTransaction() throws IOException {
    addSweptRanges();
    history.remove(99);
    assertViolations(LOST_INVOCATION, LOST_COMPLETION);
  }

  @Test
  void deathExplainsOnlyTheReadsOfAThreadsLastRange() throws IOException {
    addSweptRanges();
    addPinnedCalls(SWEPT_LIST, 5_000, 5_001);
    assertThat(assertViolations().formatText()).contains("held 2 reads");
    addPinnedCalls(SWEPT_LIST, 5_120);
    assertViolations(LOST_INVOCATION, LOST_COMPLETION);
  }

  @Test
  void digestOfTheSuccessorDoesNotIdentifyTheStreamOfADeadProcess() throws IOException {
    killProcess(COUNT);
    addPinnedCalls(SWEPT_LIST, 1_024, 1_500);
    history.add(createOpenRangeInvocation());
    repeatRangeInSuccessor(1_024, 1_500);

    assertThat(assertViolations().getDeaths())
        .extracting(ProcessDeath::stream)
        .containsExactly(STREAM);
  }

  @Test
  void openInvocationIdentifiesTheStreamOfADeadProcessThatOnlySwept() throws IOException {
    batches.clear();
    history.clear();
    addPinnedCalls(SWEPT_LIST, 1_024, 2_048);
    repeatRangeInSuccessor(1_024);
    repeatRangeInSuccessor(2_048);
    addDigest(1_024);
    history.add(createOpenRangeInvocation());

    assertThat(assertViolations().getDeaths())
        .extracting(ProcessDeath::stream)
        .containsExactly(STREAM);
  }

  @Test
  void reportsGapsOnBothSides() throws IOException {
    batches.remove(50);
    history.remove(50);
    gaps.add(new Gap("stream 3", 50, 51, "missing"));
    assertViolations(HISTORY_GAP, MISSING_BATCH);
  }

  @Test
  void ignoresResentAndTruncatedBatches() throws IOException {
    writeFile(directory, List.of());
    writeFile(directory, batches.subList(40, batches.size()));
    Path file = writeFile(directory, batches.subList(0, 60));
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 3));
    assertThat(compareHistory(directory).listViolations()).isEmpty();
  }

  @Test
  void refusesADirectoryWithoutBatches() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> compareHistory(directory))
        .withMessageContaining("no batch");
  }

  private Comparison assertViolations(Violation... expected) throws IOException {
    Path collectorDirectory = Files.createTempDirectory(directory, "collector");
    writeFile(collectorDirectory, batches);
    if (!successorBatches.isEmpty()) {
      var last =
          new FingerprintBatch(43, successorBatches.size(), 2_000, true, new long[0], List.of());
      writeFile(
          collectorDirectory, Stream.concat(successorBatches.stream(), Stream.of(last)).toList());
    }
    Comparison comparison = compareHistory(collectorDirectory);
    assertThat(comparison.listViolations()).containsExactly(expected);
    assertThat(comparison.formatText()).endsWith(expected.length == 0 ? "PASSED" : "FAILED");
    return comparison;
  }

  private Comparison compareHistory(Path collectorDirectory) throws IOException {
    return Comparison.compareHistory(
        collectorDirectory,
        new ControlledHistory(new InMemoryHistory(history, 7, gaps), controlRecords),
        LIMITS);
  }

  private record ControlledHistory(HistorySource rows, List<ControlRecord> records)
      implements HistorySource {
    @Override
    public int getBlockCount() {
      return rows.getBlockCount();
    }

    @Override
    public long getBlockBase(int blockIndex) {
      return rows.getBlockBase(blockIndex);
    }

    @Override
    public void readBlock(int blockIndex, TransactionBlock target) {
      rows.readBlock(blockIndex, target);
    }

    @Override
    public List<RecordedTransaction> readTransactions(int blockIndex) {
      return rows.readTransactions(blockIndex);
    }

    @Override
    public Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank) {
      return Optional.empty();
    }

    @Override
    public List<Gap> getGaps() {
      return rows.getGaps();
    }

    @Override
    public List<ControlRecord> getControlRecords() {
      return records;
    }
  }

  private void killProcess(int sentBatchCount) {
    batches.subList(sentBatchCount, batches.size()).clear();
  }

  private void addBatch(boolean last, long... fingerprints) {
    batches.add(
        new FingerprintBatch(
            42, batches.size(), 10L * batches.size(), last, fingerprints, List.of()));
  }

  /** Witnesses one pinned call for each of {@code keys}, which reads {@code elements}. */
  private void addPinnedCalls(long[] elements, long... keys) {
    addPinnedCallsTo(batches, 42, elements, keys);
  }

  private static void addPinnedCallsTo(
      List<FingerprintBatch> batches, long incarnationId, long[] elements, long[] keys) {
    for (long key : keys) {
      MicroOperation.Read read = new MicroOperation.Read(key);
      long call = Fingerprints.hashCall(List.of(read));
      read.setResult(elements);
      long[] fingerprints = {call, Fingerprints.hashResult(call, EventKind.OK, List.of(read))};
      List<PinnedEvent> events =
          Arrays.stream(fingerprints)
              .mapToObj(fingerprint -> PinnedEvent.createEvent(fingerprint, 1, List.of(read)))
              .toList();
      batches.add(
          new FingerprintBatch(
              incarnationId, batches.size(), 10L * batches.size(), false, fingerprints, events));
    }
  }

  /**
   * Records the digest of {@code keys}, each with {@code SWEPT_LIST}, as the product computes it.
   */
  private void addDigest(long... keys) {
    addDigestTo(STREAM, keys);
  }

  private void addDigestTo(int stream, long[] keys) {
    ListSum sum = new ListSum();
    Arrays.stream(keys).forEach(key -> sum.addList(key, SWEPT_LIST));
    String id = stream + ":" + history.size();
    ListDigest digest = sum.createDigest(KeyRanges.findFirstKey(keys[0]), List.of());
    controlRecords.add(
        new ControlRecord(stream, 0, new DigestRecord(id, null, digest).encodeJson()));
    history.add(
        RecordedTransaction.of(id, 0, Outcome.OK, List.of(), Timing.ofEpochMicros(stream, 0, 1)));
  }

  /** Another process, which ends normally, reads {@code keys} and records their digest. */
  private void repeatRangeInSuccessor(long... keys) {
    addPinnedCallsTo(successorBatches, 43, SWEPT_LIST, keys);
    addDigestTo(STREAM + 1, keys);
  }

  private static RecordedTransaction createOpenRangeInvocation() {
    return RecordedTransaction.of(
        STREAM + ":" + 2 * COUNT,
        -1,
        Outcome.INDETERMINATE,
        List.of(),
        new Timing(STREAM, Timing.NO_START, Timing.NO_END, Timing.UNKNOWN, Timing.UNKNOWN));
  }

  private void addSweptRanges() {
    killProcess(COUNT);
    addPinnedCalls(SWEPT_LIST, 1_024, 1_500, 2_047, HIGH_KEY, HIGH_KEY + 4_000);
    addDigest(1_024, 1_500, 2_047);
    addDigest(HIGH_KEY, HIGH_KEY + 4_000);
  }

  private static Path writeFile(Path directory, List<FingerprintBatch> batches) throws IOException {
    Path file = Files.createTempFile(directory, "connection-", Collector.FILE_SUFFIX);
    try (OutputStream output = Files.newOutputStream(file)) {
      for (FingerprintBatch batch : batches) {
        output.write(batch.encodeBatch());
      }
    }
    return file;
  }

  private static long[] hashTransaction(int index) {
    MicroOperation.Read read = new MicroOperation.Read(8);
    List<MicroOperation> operations = List.of(new MicroOperation.Append(7, index), read);
    long call = Fingerprints.hashCall(operations);
    read.setResult(1, 2, 3);
    return new long[] {call, Fingerprints.hashResult(call, EventKind.OK, operations)};
  }

  private static RecordedTransaction createCompletion(
      int index, Outcome outcome, List<Long> elements) {
    return RecordedTransaction.of(
        STREAM + ":" + index,
        0,
        outcome,
        List.of(new Append(7, index), new Read(8, elements)),
        Timing.ofEpochMicros(STREAM, 10_000L * index, 10_000L * index + 1));
  }

  private static RecordedTransaction createOpenInvocation(int index, int stream) {
    return RecordedTransaction.of(
        stream + ":" + index,
        -1 - index,
        Outcome.INDETERMINATE,
        List.of(new Append(7, index), new Read(8, null)),
        new Timing(stream, Timing.NO_START, Timing.NO_END, Timing.UNKNOWN, Timing.UNKNOWN));
  }
}
