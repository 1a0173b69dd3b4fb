package io.isoproof.history.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockSample;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.Gap;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.TransactionBlockBuilder;
import io.isoproof.history.simulation.SimulatedRun;
import io.isoproof.history.simulation.TimedRow;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryWriterTest {
  private final List<RecordedTransaction> transactions =
      SimulatedRun.createShortRun(1).getExecutions().values().stream()
          .map(SimulatedRun.Execution::transaction)
          .limit(120)
          .toList();
  private final InMemoryHistory original = new InMemoryHistory(transactions, 10, List.of());

  @TempDir Path directory;

  @Test
  void transactionsKeepTheirOrderFieldsAndTimes() {
    try (HistoryWriter writer = new HistoryWriter(directory, 2)) {
      transactions.forEach(writer::append);
      writer.seal();
    }

    List<TimedRow> rows = RunHistoryTest.readCompleteHistory(directory);
    assertThat(rows)
        .usingRecursiveComparison()
        .ignoringFields("transaction.id", "transaction.timing.stream")
        .isEqualTo(TimedRow.readRows(original));
  }

  @Test
  void blocksThatAreEncodedInParallelKeepTheirOrder() {
    try (HistoryWriter writer = new HistoryWriter(directory, 4)) {
      TransactionBlock block = new TransactionBlock();
      for (int blockIndex = 0; blockIndex < original.getBlockCount(); blockIndex++) {
        original.readBlock(blockIndex, block);
        writer.append(block);
      }
      writer.seal();
    }

    Function<TimedRow, List<Object>> getColumns =
        row -> List.of(row.transaction().microOperations(), row.earliestStart(), row.latestEnd());
    assertIterableEquals(
        TimedRow.readRows(original).stream().map(getColumns).toList(),
        RunHistoryTest.readCompleteHistory(directory).stream().map(getColumns).toList());
  }

  @Test
  void rowsOfSeveralStreamsAreOrderedByTheirSamplesOnly() {
    TransactionBlockBuilder builder = new TransactionBlockBuilder();
    builder.beginTransaction(Outcome.OK, 0, SweepKind.NONE, 900, 910);
    builder.beginTransaction(Outcome.OK, 1, SweepKind.NONE, 100, 110);
    List<ClockSample> samples =
        List.of(new ClockSample(0, 0, 1, 911, 50, 920), new ClockSample(1, 0, 1, 90, 51, 99));
    try (HistoryWriter writer = new HistoryWriter(directory, 1)) {
      writer.append(builder.build(), new int[] {0, 1}, samples);
      writer.seal();
    }

    try (RunHistory history = RunHistory.open(directory)) {
      assertThat(history.findClockEvidence(0, 1)).contains(new ClockEvidence.MessageChain(samples));
      assertThat(history.findClockEvidence(1, 0)).isEmpty();
    }
  }

  @Test
  void keepsGapsNamesAndControlRecords() {
    Gap gap = new Gap("process 3", 10, 20, "A completion is missing.");
    try (HistoryWriter writer = new HistoryWriter(directory, 1)) {
      writer.addGap(gap);
      writer.setDisplayNames(Long.MIN_VALUE, List.of(":x", ":y"));
      writer.appendControlRecord("{}");
      writer.seal();
    }

    try (RunHistory history = RunHistory.open(directory)) {
      assertThat(history.getGaps()).containsExactly(gap);
      assertThat(history.formatKey(Long.MIN_VALUE + 1)).isEqualTo(":y");
      assertThat(history.formatElement(1)).isEqualTo("1");
      assertThat(history.getControlRecords()).containsExactly(new ControlRecord(-1, 0, "{}"));
    }
  }

  @Test
  void displayNamesOfMoreThan64MibAreReadable() {
    String name = "x".repeat(1 << 20);
    try (HistoryWriter writer = new HistoryWriter(directory, 1)) {
      writer.setDisplayNames(Long.MIN_VALUE, Collections.nCopies(65, name));
      writer.seal();
    }

    try (RunHistory history = RunHistory.open(directory)) {
      assertThat(history.getGaps()).isEmpty();
      assertThat(history.formatElement(Long.MIN_VALUE + 64)).hasSameSizeAs(name);
    }
  }

  @Test
  void anInterruptedImportReadsAsAGapAndIsNotOverwritten() {
    new HistoryWriter(directory, 1).close();

    try (RunHistory history = RunHistory.open(directory)) {
      assertThat(history.getGaps()).isNotEmpty();
    }
    assertThatThrownBy(() -> new HistoryWriter(directory, 1))
        .isInstanceOf(UncheckedIOException.class);
  }
}
