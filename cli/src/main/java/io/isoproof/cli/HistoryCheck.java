package io.isoproof.cli;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.report.CheckReport;
import io.isoproof.report.ReportDirectory;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.TextReport;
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

  /** Checks {@code history} and passes the result to {@link #reportResult}. */
  int checkHistory(HistorySource history, CheckOptions options, RunLog runLog) {
    return reportResult(history, Checker.check(history, options), runLog);
  }

  /** Prints the verdict, writes the output directory and returns the exit code. */
  int reportResult(HistorySource history, CheckResult result, RunLog runLog) {
    CheckReport report = new CheckReport(historyPath, result, runLog);
    output.print(
        format == OutputFormat.JSON
            ? ResultsJson.formatReport(report)
            : TextReport.formatReport(report, outputDirectory));
    output.flush();
    if (outputDirectory != null) {
      try {
        ReportDirectory.writeReport(report, history, outputDirectory);
      } catch (IOException exception) {
        throw FileErrors.createBadInput(outputDirectory, exception);
      }
    }
    return getExitCode(report);
  }

  static int getExitCode(CheckReport report) {
    return switch (report.result().verdict()) {
      case VALID ->
          report.runLog().getStuckFaults().isEmpty() ? ExitCode.VALID : ExitCode.STUCK_FAULT;
      case INVALID -> ExitCode.INVALID;
      case UNKNOWN -> ExitCode.UNKNOWN;
    };
  }
}
