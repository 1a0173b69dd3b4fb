package io.isoproof.cli;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.history.HistorySource;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.report.CheckReport;
import io.isoproof.report.MergedReport;
import io.isoproof.report.Report;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.TextReport;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.incident.Incidents;
import io.isoproof.run.log.RunLog;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.UnaryOperator;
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
  private static CheckOptions createDefaultOptions(RunLog runLog) {
    return runLog
        .findRunStart()
        .map(start -> createOptions(start.configuration()))
        .orElseGet(() -> CheckOptions.forModels(ConsistencyModel.STRICT_SERIALIZABLE));
  }

  /** Returns the options with which a run of {@code configuration} is checked. */
  static CheckOptions createOptions(TestConfiguration configuration) {
    return CheckOptions.forModels(configuration.consistencyModels())
        .withAllModels(!configuration.skipsOtherModels())
        .withKnownPatterns(configuration.listKnownPatterns());
  }

  /**
   * Checks the history or the cells at {@code path}, publishes the report and returns the exit
   * code.
   */
  int checkPath(Path path, JepsenOptions options, UnaryOperator<CheckOptions> overrides) {
    Optional<DividedRun> run = DividedRun.findRun(path);
    if (run.isPresent()) {
      return run.get().checkCells(this, options, overrides);
    }
    try (HistorySource history = HistoryInput.openHistory(path, options)) {
      return checkHistory(history, overrides).getKind().getExitCode();
    }
  }

  /**
   * Checks {@code history} with {@code overrides} of its default options, and publishes the report.
   */
  CheckReport checkHistory(HistorySource history, UnaryOperator<CheckOptions> overrides) {
    RunLog runLog = RunLog.readFromHistory(history);
    CheckResult result =
        Checker.checkTransactions(
            history,
            overrides.apply(createDefaultOptions(runLog)),
            checked -> Incidents.selectExampleWindows(checked, runLog, history));
    return publishReport(new CheckReport(historyPath, history, result, runLog), history);
  }

  /**
   * Prints the outcome, writes the output directory, and returns the report with its paths there.
   */
  CheckReport publishReport(CheckReport report, HistorySource history) {
    CheckReport placedReport = avoidUserFiles(report);
    publishReport(
        placedReport, directory -> ReportDirectory.writeReport(placedReport, history, directory));
    return placedReport;
  }

  void publishReport(MergedReport report) {
    publishReport(report, directory -> ReportDirectory.writeReport(report, directory));
  }

  private interface ReportWriter {
    void writeReport(Path directory) throws IOException;
  }

  private void publishReport(Report report, ReportWriter writer) {
    if (format == OutputFormat.JSON) {
      ResultsJson.printReport(report, output);
    } else {
      output.print(TextReport.formatReport(report, outputDirectory));
    }
    output.flush();
    if (outputDirectory == null) {
      return;
    }
    try {
      writer.writeReport(outputDirectory);
      if (output.checkError()) {
        ReportDirectory.ensureError(outputDirectory, Main.OUTPUT_ERROR);
      }
    } catch (IOException exception) {
      throw recordFailure(outputDirectory, exception);
    }
  }

  private CheckReport avoidUserFiles(CheckReport report) {
    if (outputDirectory == null) {
      return report;
    }
    try {
      return ReportDirectory.avoidUserFiles(report, outputDirectory);
    } catch (IOException exception) {
      throw recordFailure(outputDirectory, exception);
    }
  }

  private static BadInputException recordFailure(Path directory, IOException exception) {
    BadInputException failure = FileErrors.createBadInput(directory, exception);
    OutputDirectories.ensureError(directory, String.valueOf(failure.getMessage()));
    return failure;
  }
}
