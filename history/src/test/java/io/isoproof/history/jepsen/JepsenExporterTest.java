package io.isoproof.history.jepsen;

import static io.isoproof.history.jepsen.JepsenFixtures.describeText;
import static io.isoproof.history.jepsen.JepsenFixtures.listTransactions;
import static io.isoproof.history.jepsen.JepsenFixtures.readText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.run.HistoryWriter;
import io.isoproof.history.run.RunHistory;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class JepsenExporterTest {
  private static final int LARGE_TRANSACTION_COUNT = 30_000;
  private static final String HISTORY =
      """
      {:type :invoke, :time 5000000000}
      {:type :ok, :time 5000001000, :value [[:r :y []] [:append :x 1] [:append :y 1]], :node "a\\"b"}
      {:type :invoke, :time 6000000000}
      {:type :fail, :time 6000001000, :value [[:append :x 2] [:r :x nil]]}
      {:type :invoke, :time 7000000000}
      {:type :ok, :time 7000001000, :value [[:r :x [1]]], :isoproof :sweep}
      {:type :invoke, :time 8000000000, :value [[:append :y 2]]}
      """;

  @ParameterizedTest
  @EnumSource(JepsenFormat.class)
  void preservesExactlyTheProvenOrder(JepsenFormat format) throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      List<RecordedTransaction> originals = generateOverlappingTransactions(new Random(seed), 100);
      String text =
          exportHistory(new InMemoryHistory(originals, 5, List.of()), ExportFilter.ALL, format);
      try (JepsenHistory history = readText(text)) {
        List<RecordedTransaction> exported = new ArrayList<>(listTransactions(history));
        exported.sort(
            Comparator.comparingLong(
                transaction -> transaction.microOperations().getFirst().key()));
        assertThat(history.getGaps()).isEmpty();
        assertThat(exported)
            .usingRecursiveFieldByFieldElementComparatorOnFields("outcome", "microOperations")
            .isEqualTo(originals);
        assertSameOrder(originals, exported);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(JepsenFormat.class)
  void preservesHowEachKeyWasRead(JepsenFormat format) throws IOException {
    String original =
        """
        {:type :invoke}
        {:type :ok, :by-index [3], :value [[:r 1 []] [:r 2 [5]] [:r 3 []] [:r 4 []]], :by-range [0 1]}
        """;

    try (JepsenHistory history = readText(convertText(original, ExportFilter.ALL, format))) {
      assertThat(history.getTransaction(0).microOperations())
          .containsExactly(
              new MicroOperation.Read(1, List.of(), QueryKind.KEY_RANGE),
              new MicroOperation.Read(2, List.of(5L), QueryKind.KEY_RANGE),
              new MicroOperation.Read(3, List.of()),
              new MicroOperation.Read(4, List.of(), QueryKind.SECONDARY_INDEX));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"[1]", "[2]", "[-1]", "[:x]", "0"})
  void refusesAQueryIndexThatNamesNoRead(String indexes) {
    assertThatThrownBy(
            () ->
                readText(
                    "{:type :ok, :value [[:r 1 []] [:append 1 1]], :by-range " + indexes + "}"))
        .hasMessageContaining("index");
  }

  @Test
  void writesStandardJsonWithNamesAsStrings() throws IOException {
    JsonNode operations =
        new ObjectMapper().readTree(convertText(HISTORY, ExportFilter.ALL, JepsenFormat.JSON));
    assertThat(operations).hasSize(8);
    assertThat(operations.get(1))
        .hasToString(
            """
            {"index":1,"type":"ok","f":"txn","process":0,"time":1000,\
            "value":[["r","y",[]],["append","x",1],["append","y",1]],"node":"a\\"b","id":"1"}\
            """);
  }

  @Test
  void refusesToMergeDistinctKeysInJson() {
    String text = "{:type :ok :value [[:r :x] [:r \"x\"]]}";
    assertThatThrownBy(() -> convertText(text, ExportFilter.ALL, JepsenFormat.JSON))
        .hasMessageContaining("are the same value in JSON");
  }

  @ParameterizedTest
  @CsvSource({
    "123456789012345678.5M, 123456789012345678.5M",
    "-9007199254740992.50M, -9007199254740992.5M",
    "246913578024691357/2, 123456789012345678.5M",
    "[123456789012345678.5M], [123456789012345678.5M]",
    "9007199254740991.5M, 9007199254740991.5",
    "9007199254740993.0M, 9007199254740993"
  })
  void importsTheEdnExportOfALargeExactNumber(String literal, String expectedName)
      throws IOException {
    String text = "{:type :ok :value [[:append %1$s %1$s]]}".formatted(literal);
    assertThat(describeText(convertText(text, ExportFilter.ALL, JepsenFormat.EDN)))
        .containsExactly("OK %1$s+%1$s".formatted(expectedName));
  }

  @Test
  void keepsOnlySelectedKeys() throws IOException {
    ExportFilter filter = new ExportFilter(Set.of(":y"), null, null);
    assertThat(describeText(convertText(HISTORY, filter, JepsenFormat.EDN)))
        .containsExactly("OK :y=[] :y+1", "INDETERMINATE :y+2");
  }

  @Test
  void keepsTheWritersThatATimeRangeReadsFrom() throws IOException {
    ExportFilter filter = new ExportFilter(Set.of(), Duration.ofSeconds(2), Duration.ofSeconds(3));
    assertThat(describeText(convertText(HISTORY, filter, JepsenFormat.EDN)))
        .containsExactly("OK :x+1 :y+1", "OK :x=[1]");
  }

  @Test
  void skipsNoBlockThatAFilterNeeds(@TempDir Path directory) throws IOException {
    List<RecordedTransaction> transactions = generateDelayedReads(300);
    try (HistoryWriter writer = new HistoryWriter(directory, 1)) {
      for (int start = 0; start < transactions.size(); start += 10) {
        List<RecordedTransaction> part = transactions.subList(start, start + 10);
        writer.appendAll(part.size(), 4, part::stream);
      }
      writer.seal();
    }
    Duration from = Duration.ofSeconds(205);
    Duration until = Duration.ofSeconds(207);
    try (HistorySource stored = RunHistory.open(directory)) {
      assertThat(stored.getBlockCount()).isGreaterThan(20);

      assertThat(describeExport(stored, new ExportFilter(Set.of("7"), null, null)))
          .containsExactly("OK 7+1", "OK 7=[1]");
      assertThat(describeExport(stored, new ExportFilter(Set.of(), from, until)))
          .containsExactly("OK 105+1", "OK 106+1", "OK 205+1 105=[1]", "OK 206+1 106=[1]");
      assertThat(describeExport(stored, new ExportFilter(Set.of("106"), from, until)))
          .containsExactly("OK 106+1", "OK 106=[1]");
      assertThat(describeExport(stored, new ExportFilter(Set.of("07", "x"), null, null))).isEmpty();
    }
  }

  @Test
  void keepsTheWritersOfReadsThatExtendOrContradictEachOther(@TempDir Path directory)
      throws IOException {
    List<MicroOperation> operations = new ArrayList<>();
    for (long element = 1; element <= 6; element++) {
      operations.add(new MicroOperation.Append(0, element));
    }
    for (LongList values :
        List.of(LongList.of(1), LongList.of(1, 2, 3), LongList.of(4), LongList.of(1, 2, 3, 5))) {
      operations.add(new MicroOperation.Read(0, values));
    }
    List<RecordedTransaction> transactions = new ArrayList<>();
    for (MicroOperation operation : operations) {
      long micros = transactions.size() * 1_000_000L;
      transactions.add(
          RecordedTransaction.of(
              "t" + micros,
              0,
              Outcome.OK,
              List.of(operation),
              new Timing(0, micros, micros + 1, micros, 1)));
    }
    try (HistoryWriter writer = new HistoryWriter(directory, 1)) {
      for (RecordedTransaction append : transactions.subList(0, 6)) {
        writer.appendAll(1, 1, List.of(append)::stream);
      }
      writer.appendAll(4, 4, transactions.subList(6, 10)::stream);
      writer.seal();
    }

    try (HistorySource stored = RunHistory.open(directory)) {
      assertThat(describeExport(stored, new ExportFilter(Set.of(), Duration.ofSeconds(6), null)))
          .hasSize(9)
          .startsWith("OK 0+1", "OK 0+2", "OK 0+3", "OK 0+4", "OK 0+5", "OK 0=[1]");
    }
  }

  private static List<String> describeExport(HistorySource history, ExportFilter filter)
      throws IOException {
    return describeText(exportHistory(history, filter, JepsenFormat.EDN));
  }

  /** Returns a transaction for each second. It appends to its key, and reads that of 100 s ago. */
  private static List<RecordedTransaction> generateDelayedReads(int count) {
    List<RecordedTransaction> transactions = new ArrayList<>();
    for (long key = 0; key < count; key++) {
      List<MicroOperation> operations = new ArrayList<>(List.of(new MicroOperation.Append(key, 1)));
      if (key >= 100) {
        operations.add(new MicroOperation.Read(key - 100, LongList.of(1)));
      }
      long micros = key * 1_000_000;
      transactions.add(
          RecordedTransaction.of(
              "t" + key, 0, Outcome.OK, operations, new Timing(0, micros, micros + 1, micros, 1)));
    }
    return transactions;
  }

  @Test
  void keepsTheSweepFlag() throws IOException {
    try (JepsenHistory history =
        readText(convertText(HISTORY, ExportFilter.ALL, JepsenFormat.EDN))) {
      assertThat(listTransactions(history))
          .extracting(RecordedTransaction::sweep)
          .containsExactly(false, false, true, false);
    }
  }

  @ParameterizedTest
  @CsvSource({"routed, ROUTED", "pinned, PINNED"})
  void keepsTheSweepKind(String keyword, SweepKind expected) throws IOException {
    String text = HISTORY.replace("sweep", keyword);
    try (JepsenHistory history = readText(convertText(text, ExportFilter.ALL, JepsenFormat.EDN))) {
      assertThat(listTransactions(history).get(2).sweepKind()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @EnumSource(JepsenFormat.class)
  void marksGaps(JepsenFormat format) throws IOException {
    HistorySource source =
        new InMemoryHistory(List.of(), 1, List.of(new Gap("stream 1", 2, 3, "Missing.")));
    try (JepsenHistory history = readText(exportHistory(source, ExportFilter.ALL, format))) {
      assertThat(history.getGaps()).hasSize(1);
    }
  }

  @Test
  void numbersOperationsConsecutivelyAcrossBatches() throws IOException {
    JsonNode operations =
        new ObjectMapper()
            .readTree(exportHistory(createLargeHistory(), ExportFilter.ALL, JepsenFormat.JSON));
    assertThat(
            operations
                .valueStream()
                .mapToLong(operation -> operation.get("index").asLong())
                .toArray())
        .isEqualTo(LongStream.range(0, 2 * LARGE_TRANSACTION_COUNT + 1).toArray());
  }

  @Test
  void writesNothingAfterAFailedWrite() {
    IOException failure = new IOException("No space left on device");
    AtomicInteger writeCount = new AtomicInteger();
    OutputStream output =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            if (writeCount.incrementAndGet() == 1_000) {
              throw failure;
            }
          }
        };
    assertThatThrownBy(
            () ->
                JepsenExporter.exportHistory(
                    createLargeHistory(), ExportFilter.ALL, JepsenFormat.EDN, output))
        .isSameAs(failure);
    assertThat(writeCount).hasValue(1_000);
  }

  private static HistorySource createLargeHistory() {
    return new InMemoryHistory(
        generateOverlappingTransactions(new Random(1), LARGE_TRANSACTION_COUNT),
        500,
        List.of(new Gap("stream 1", 2, 3, "Missing.")));
  }

  private static void assertSameOrder(
      List<RecordedTransaction> originals, List<RecordedTransaction> exported) {
    for (int first = 0; first < originals.size(); first++) {
      for (int second = 0; second < originals.size(); second++) {
        assertThat(isBefore(exported.get(first), exported.get(second)))
            .isEqualTo(isBefore(originals.get(first), originals.get(second)));
        if (exported.get(first).process() == exported.get(second).process()) {
          assertThat(originals.get(first).process()).isEqualTo(originals.get(second).process());
        }
      }
    }
  }

  private static boolean isBefore(RecordedTransaction first, RecordedTransaction second) {
    return first.timing().endStamp() < second.timing().startStamp();
  }

  /** Returns transactions whose key is their rank. Intervals overlap within a process too. */
  private static List<RecordedTransaction> generateOverlappingTransactions(
      Random random, int count) {
    List<RecordedTransaction> transactions = new ArrayList<>();
    for (long rank = 0; rank < count; rank++) {
      long start = rank - random.nextInt(random.nextInt(10) == 0 ? 100 : 6);
      transactions.add(
          RecordedTransaction.of(
              "t" + rank,
              random.nextInt(3),
              Outcome.fromCode(random.nextInt(3)),
              List.of(new MicroOperation.Append(rank, random.nextLong())),
              Timing.of(
                  random.nextInt(30) == 0 ? Timing.NO_START : start,
                  random.nextInt(30) == 0 ? Timing.NO_END : rank + random.nextInt(4))));
    }
    return transactions;
  }

  private static String convertText(String text, ExportFilter filter, JepsenFormat format)
      throws IOException {
    try (JepsenHistory history = readText(text)) {
      return exportHistory(history, filter, format);
    }
  }

  private static String exportHistory(
      HistorySource history, ExportFilter filter, JepsenFormat format) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    JepsenExporter.exportHistory(history, filter, format, output);
    return output.toString(UTF_8);
  }
}
