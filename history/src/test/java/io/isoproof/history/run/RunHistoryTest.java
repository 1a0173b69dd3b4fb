package io.isoproof.history.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.simulation.RunFiles;
import io.isoproof.history.simulation.SimulatedRun;
import io.isoproof.history.simulation.TimedRow;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RunHistoryTest {
  private final SimulatedRun run = SimulatedRun.createShortRun(1);
  private final List<Batch> batches = run.getBatches();

  @TempDir Path directory;

  @Test
  void returnsEachCompletedTransactionOnceWithAllFields() throws IOException {
    RunFiles.writeSealedRun(directory, batches, 1);

    assertThat(readTransactions().filter(transaction -> transaction.process() >= 0))
        .containsExactlyInAnyOrderElementsOf(getExpectedTransactions().toList());
  }

  @Test
  void keepsTheOrderOfEachProcess() throws IOException {
    RunFiles.writeSealedRun(directory, batches, 1);

    assertThat(readTransactions().collect(Collectors.groupingBy(RecordedTransaction::process)))
        .containsAllEntriesOf(
            getExpectedTransactions().collect(Collectors.groupingBy(RecordedTransaction::process)));
  }

  @Test
  void marksOpenInvocationsIndeterminateAndOmitsCancelledOnes() throws IOException {
    RunFiles.writeSealedRun(directory, batches, 1);

    List<RecordedTransaction> unpaired =
        readTransactions().filter(transaction -> transaction.process() < 0).toList();

    assertThat(unpaired).isNotEmpty().hasSameSizeAs(run.getOpenInvocations().keySet());
    assertThat(unpaired).extracting(RecordedTransaction::process).doesNotHaveDuplicates();
    for (RecordedTransaction transaction : unpaired) {
      assertThat(transaction.outcome()).isEqualTo(Outcome.INDETERMINATE);
      assertThat(transaction.microOperations())
          .isEqualTo(run.getOpenInvocations().get(transaction.id()));
    }
  }

  @Test
  void returnsControlRecordsInEpochOrder() throws IOException {
    batches.addFirst(new Batch(-2, 0, BatchEncoder.encodeControlRecord("{}")));
    RunFiles.writeSealedRun(directory, batches, 1);

    try (RunHistory history = RunHistory.open(directory)) {
      assertThat(history.getControlRecords())
          .extracting(ControlRecord::json)
          .containsExactly("{\"type\":\"start\"}", "{\"type\":\"end\"}", "{}");
    }
  }

  @Test
  void measuresClockOffsetsWithinTheSimulatedSkew() throws IOException {
    RunFiles.writeSealedRun(directory, batches, 1);

    try (RunHistory history = RunHistory.open(directory)) {
      assertThat(history.getClockMeasurements())
          .hasSizeGreaterThan(100)
          .allMatch(measurement -> measurement.boundMicros() > 0)
          .allMatch(measurement -> Math.abs(measurement.offsetMicros()) < 85_000)
          .anyMatch(measurement -> Math.abs(measurement.offsetMicros()) > 5_000);
    }
  }

  @Test
  void cutsStreamsAtTheSealWithTheHighestEpoch() throws IOException {
    List<Path> copies = RunFiles.writeSealedRun(directory.resolve("long"), batches, 1);
    List<Batch> sealed = batches.subList(0, 500);
    RunFiles.writeSeal(copies.get(2), 2, sealed);
    RunFiles.writeSealedRun(directory.resolve("short"), sealed, 2);

    assertThat(readCompleteHistory(directory.resolve("long")))
        .containsExactlyInAnyOrderElementsOf(readCompleteHistory(directory.resolve("short")));
  }

  @Test
  void ordersOverlappingSegmentsByTheirRangesNotTheirNames() throws IOException {
    Path copy = RunFiles.createCopy(directory, 0);
    RunFiles.writeSegment(copy, 0, batches.subList(600, batches.size()));
    RunFiles.writeSegment(copy, 1, batches.subList(200, 700));
    RunFiles.writeSegment(copy, 2, batches.subList(0, 300));
    RunFiles.writeLog(copy, 2, batches.subList(0, 300));
    RunFiles.writeSeal(copy, 1, batches);

    assertThat(readTransactions()).hasSize(getExpectedCount()).doesNotHaveDuplicates();
  }

  @Test
  void readsSegmentsThatEachPrecedeTheOtherOnOneStream() throws IOException {
    Map<Boolean, List<Batch>> halves =
        batches.stream()
            .collect(
                Collectors.partitioningBy(
                    batch -> (batch.stream() == 0) == (batch.sequence() < 50)));
    Path copy = RunFiles.createCopy(directory, 0);
    RunFiles.writeSegment(copy, 0, halves.get(true));
    RunFiles.writeSegment(copy, 1, halves.get(false));
    RunFiles.writeSeal(copy, 1, batches);

    assertThat(readTransactions()).hasSize(getExpectedCount()).doesNotHaveDuplicates();
  }

  @Test
  void failsRatherThanRenumberRowsWhenEveryCopyChangesAfterItWasRead() throws IOException {
    List<Path> copies = RunFiles.writeSealedRun(directory, batches, 1);

    try (RunHistory history = RunHistory.open(directory)) {
      history.readBlock(0, new TransactionBlock());
      for (Path copy : copies) {
        Files.write(RunFiles.listDataFiles(copy).getFirst(), new byte[0]);
      }

      assertThatThrownBy(() -> history.readTransactions(0))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("run the check again");
    }
  }

  @Test
  void readsTheSameRowsAfterARecorderHasRenamedTheSegmentAsDamaged() throws IOException {
    Path segment =
        RunFiles.listDataFiles(RunFiles.writeSealedRun(directory, batches, 1).getFirst())
            .getFirst();

    try (RunHistory history = RunHistory.open(directory)) {
      List<TimedRow> expectedRows = TimedRow.readRows(history);
      Files.move(segment, Path.of(segment + ".damaged"));

      assertThat(TimedRow.readRows(history)).isEqualTo(expectedRows);
    }
  }

  @Test
  void readsTheSameRowsAfterTheSegmentIsDeleted() throws IOException {
    Path copy = RunFiles.writeSealedRun(directory, batches, 1).getFirst();

    try (RunHistory history = RunHistory.open(directory)) {
      List<TimedRow> expectedRows = TimedRow.readRows(history);
      Files.delete(RunFiles.listDataFiles(copy).getFirst());

      assertThat(TimedRow.readRows(history)).isEqualTo(expectedRows);
    }
  }

  @Test
  void readsTheSameRowsFromOtherCopiesAfterTheSegmentIsOverwritten() throws IOException {
    Path copy = RunFiles.writeSealedRun(directory, batches, 1).getFirst();

    try (RunHistory history = RunHistory.open(directory)) {
      List<TimedRow> expectedRows = TimedRow.readRows(history);
      Files.write(RunFiles.listDataFiles(copy).getFirst(), new byte[0]);

      assertThat(TimedRow.readRows(history)).isEqualTo(expectedRows);
    }
  }

  @Test
  void readsTheSameRowsFromOtherCopiesAfterTheSegmentIsTruncatedAndDeleted() throws IOException {
    Path copy = RunFiles.writeSealedRun(directory, batches, 1).getFirst();

    try (RunHistory history = RunHistory.open(directory)) {
      List<TimedRow> expectedRows = TimedRow.readRows(history);
      Files.delete(Files.write(RunFiles.listDataFiles(copy).getFirst(), new byte[0]));

      assertThat(TimedRow.readRows(history)).isEqualTo(expectedRows);
    }
  }

  /** The membership files are pipes, so each recorder stores a segment just as its file is read. */
  @Test
  @Timeout(60)
  void findsNoGapIfRecordersStoreBatchesDuringTheScan() throws Exception {
    List<Batch> earlierBatches = batches.subList(0, batches.size() / 2);
    List<Batch> laterBatches = batches.subList(earlierBatches.size(), batches.size());
    for (int index = 0; index < 3; index++) {
      Path copy = RunFiles.createCopy(directory, index);
      RunFiles.writeSegment(copy, 0, earlierBatches);
      Path pipe = copy.resolve(RunLayout.MEMBERSHIP_FILE);
      Files.delete(pipe);
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      byte[] membership = new Membership(index, 3, RunFiles.countBatches(batches)).toBytes();
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                try (OutputStream output = Files.newOutputStream(pipe)) {
                  RunFiles.writeSegment(copy, 1, laterBatches);
                  output.write(membership);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    }

    assertThat(readTransactions()).hasSize(getExpectedCount());
  }

  @Test
  void refusesADirectoryThatIsNoRun() {
    assertThatThrownBy(() -> RunHistory.open(directory))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageContaining("recorders/");
  }

  private int getExpectedCount() {
    return run.getExecutions().size() + run.getOpenInvocations().size();
  }

  private Stream<RecordedTransaction> getExpectedTransactions() {
    return run.getExecutions().values().stream().map(SimulatedRun.Execution::transaction);
  }

  private Stream<RecordedTransaction> readTransactions() {
    return readCompleteHistory(directory).stream().map(TimedRow::transaction);
  }

  static List<TimedRow> readCompleteHistory(Path runDirectory) {
    try (RunHistory history = RunHistory.open(runDirectory)) {
      List<TimedRow> rows = TimedRow.readRows(history);
      assertThat(history.getGaps()).isEmpty();
      return rows;
    }
  }
}
