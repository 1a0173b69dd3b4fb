package io.isoproof.history.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.simulation.TimedRow;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads files that version 1 of the format wrote. They must never be regenerated. */
class StoredVersionTest {
  private static final Path RUN = Path.of("src/test/resources/version-1");

  @Test
  void version1HistoryHasTheSameTransactionsAndTimes() throws IOException {
    assertIterableEquals(
        Files.readAllLines(RUN.resolve("expected.txt")),
        RunHistoryTest.readCompleteHistory(RUN).stream()
            .map(StoredVersionTest::formatRow)
            .toList());
  }

  @Test
  void version1SegmentDecodesToTheBatchesOfItsLog() throws IOException {
    Path copy = RUN.resolve("recorders/recorder-0");

    assertIterableEquals(
        Segments.decode(
            Segments.encode(
                LogFormat.scanLog(Files.readAllBytes(copy.resolve(RunLayout.getLogName(1))))
                    .batches())),
        Segments.decode(Files.readAllBytes(copy.resolve(RunLayout.getSegmentName(1)))));
    assertThat(Membership.fromBytes(Files.readAllBytes(copy.resolve(RunLayout.MEMBERSHIP_FILE))))
        .isEqualTo(new Membership(0, 3));
  }

  @Test
  void streamsMayAlternateBetweenPayloadVersions() throws IOException {
    Path log = RUN.resolve("recorders/recorder-0").resolve(RunLayout.getLogName(1));
    List<Batch> stored = LogFormat.scanLog(Files.readAllBytes(log)).batches();
    List<Batch> current = Segments.decode(Segments.encode(stored));
    List<Batch> mixed =
        IntStream.range(0, stored.size())
            .mapToObj(index -> (index % 2 == 0 ? stored : current).get(index))
            .toList();

    assertThat(mixed).extracting(batch -> (int) batch.payload()[0]).contains(1, 2);
    assertIterableEquals(current, Segments.decode(Segments.encode(mixed)));
    assertIterableEquals(
        stored.stream().map(Batch::getInvocationEnd).toList(),
        current.stream().map(Batch::getInvocationEnd).toList());
  }

  static String formatRow(TimedRow row) {
    RecordedTransaction transaction = row.transaction();
    return Stream.of(
            transaction.id(),
            transaction.process(),
            transaction.outcome(),
            transaction.sweep(),
            row.earliestStart(),
            row.latestEnd(),
            transaction.timing().latencyMicros(),
            transaction.node(),
            transaction.error(),
            transaction.databaseTransactionId(),
            transaction.microOperations().toString().replace(", queryKind=NONE", ""))
        .map(Objects::toString)
        .collect(Collectors.joining(" "));
  }
}
