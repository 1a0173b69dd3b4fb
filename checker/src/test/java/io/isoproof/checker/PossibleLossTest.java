package io.isoproof.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.HistorySource;
import io.isoproof.history.jepsen.ExportFilter;
import io.isoproof.history.jepsen.JepsenExporter;
import io.isoproof.history.jepsen.JepsenFormat;
import io.isoproof.history.jepsen.JepsenHistory;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.history.run.HistoryWriter;
import io.isoproof.history.run.RunHistory;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs in which an earlier release replaced a recorder while another may have had an old disk. */
class PossibleLossTest {
  @ParameterizedTest
  @CsvSource({
    "false, rx19, INVALID",
    "true, rx19, UNKNOWN",
    "true, rx1, VALID",
    "true, rx11, INVALID"
  })
  void unverifiedDisksWithholdOnlyGarbageReads(
      boolean unverifiedDisks, String read, Verdict expected, @TempDir Path directory)
      throws IOException {
    try (HistoryWriter writer = new HistoryWriter(directory, 1)) {
      Histories.parseTransactions("ax1", read).forEach(writer::append);
      writer.appendControlRecord(
          "{\"type\":\"RecorderReplaced\",\"unverifiedDisks\":%b}".formatted(unverifiedDisks));
      writer.seal();
    }
    try (HistorySource history = RunHistory.open(directory);
        HistorySource exported = exportAndRead(history)) {
      assertThat(List.of(history, exported))
          .map(each -> Checker.check(each, Histories.ALL_MODELS).verdict())
          .containsOnly(expected);
    }
  }

  private static HistorySource exportAndRead(HistorySource history) throws IOException {
    ByteArrayOutputStream export = new ByteArrayOutputStream();
    JepsenExporter.exportHistory(history, ExportFilter.ALL, List.of(), JepsenFormat.JSON, export);
    return JepsenHistory.readStream(
        new ByteArrayInputStream(export.toByteArray()), new JepsenOptions(null, null));
  }
}
