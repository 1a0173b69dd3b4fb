package io.isoproof.report.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.report.CheckReport;
import io.isoproof.report.JunitXml;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.TextReport;
import io.isoproof.report.html.HtmlReport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Gets the code of every format loaded and compiled before someone waits for a report. */
public final class ReportWarmUp {
  private ReportWarmUp() {}

  /** Formats {@code report} as {@link ReportDirectory} does, and writes nothing. */
  public static void formatAndDiscard(CheckReport report, HistorySource history) {
    Path directory = Path.of(report.historyPath());
    // Without recorded samples, the plots would need a pass over all transactions.
    HistorySource plottedHistory =
        report.runLog().getSamples().isEmpty() ? new InMemoryHistory(List.of()) : history;
    HtmlReport.formatReport(report, plottedHistory, directory);
    TextReport.formatReport(report, directory);
    JunitXml.formatReport(report);
    try {
      // Installing a report reads its results back.
      var _ =
          ResultsJson.readResults(
              new ByteArrayInputStream(ResultsJson.formatReport(report).getBytes(UTF_8)));
    } catch (IOException _) {
      // The installation tolerates unreadable results too.
    }
  }
}
