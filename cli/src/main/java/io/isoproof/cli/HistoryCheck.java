package io.isoproof.cli;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.Checker;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.report.CheckReport;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.TextReport;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.RunLog;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Turns a history into a verdict, an output directory and an exit code. Every command that gives a
 * verdict uses this class, so a run and a later check of its directory agree.
 *
 * @param historyPath the history's path as the output shows it
 * @param outputDirectory null to write no files
 */
record HistoryCheck(
    String historyPath, @Nullable Path outputDirectory, OutputFormat format, PrintWriter output) {

  /** Returns the options with which a run is checked, or elle-cli's for any other history. */
  static CheckOptions createDefaultOptions(RunLog runLog) {
    return runLog
        .findRunStart()
        .map(start -> createOptions(start.configuration()))
        .orElseGet(() -> CheckOptions.forModels(ConsistencyModel.STRICT_SERIALIZABLE));
  }

  /** Returns the options with which a run of {@code configuration} is checked. */
  static CheckOptions createOptions(TestConfiguration configuration) {
    return CheckOptions.forModels(configuration.consistencyModels()).withAllModels(true);
  }

  /** Checks {@code history}, publishes the report and returns the exit code. */
  int checkHistory(HistorySource history, CheckOptions options, RunLog runLog) {
    CheckReport report =
        new CheckReport(historyPath, history, Checker.checkTransactions(history, options), runLog);
    publishReport(report, history);
    return report.outcome().kind().getExitCode();
  }

  /** Prints the outcome and writes the output directory. */
  void publishReport(CheckReport report, HistorySource history) {
    if (outputDirectory == null) {
      printReport(report);
      return;
    }
    try {
      CheckReport placedReport = ReportDirectory.avoidUserFiles(report, outputDirectory);
      printReport(placedReport);
      ReportDirectory.writeReport(placedReport, history, outputDirectory);
      if (output.checkError()) {
        ReportDirectory.ensureError(outputDirectory, Main.OUTPUT_ERROR);
      }
    } catch (IOException exception) {
      BadInputException failure = FileErrors.createBadInput(outputDirectory, exception);
      OutputDirectories.ensureError(outputDirectory, String.valueOf(failure.getMessage()));
      throw failure;
    }
  }

  private void printReport(CheckReport report) {
    if (format == OutputFormat.JSON) {
      ResultsJson.printReport(report, output);
    } else {
      output.print(TextReport.formatReport(report, outputDirectory));
    }
    output.flush();
  }
}
