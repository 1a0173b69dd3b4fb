package io.isoproof.history.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.simulation.TimedRow;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Collectors;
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
        LogFormat.scanLog(Files.readAllBytes(copy.resolve(RunLayout.getLogName(1)))).batches(),
        Segments.decode(Files.readAllBytes(copy.resolve(RunLayout.getSegmentName(1)))));
    assertThat(Membership.fromBytes(Files.readAllBytes(copy.resolve(RunLayout.MEMBERSHIP_FILE))))
        .isEqualTo(new Membership(0, 3));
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
            transaction.microOperations())
        .map(Objects::toString)
        .collect(Collectors.joining(" "));
  }
}
