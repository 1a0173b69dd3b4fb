package io.isoproof.cli;

import io.isoproof.report.JunitXml;
import io.isoproof.report.output.ReportDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps a command that fails from leaving a passing junit.xml. */
final class OutputDirectories {
  private OutputDirectories() {}

  /**
   * Creates {@code directory}, and replaces a passing result there until the check has its own. A
   * run keeps its failure and its other files, which still describe its history.
   */
  static void markUnfinished(Path directory) {
    deleteValidReport(directory);
    String message = "The check did not finish. Read the command's error output.";
    try {
      if (ReportDirectory.holdsRun(directory)) {
        ReportDirectory.ensureError(directory, message);
      } else {
        ReportDirectory.writeError(Files.createDirectories(directory), message);
      }
    } catch (IOException exception) {
      throw FileErrors.createBadInput(directory, exception);
    }
  }

  /** Deletes an earlier check's report with the verdict valid, but never a run's. */
  static void deleteValidReport(Path directory) {
    try {
      if (!ReportDirectory.holdsRun(directory)) {
        ReportDirectory.deleteValidReport(directory);
      }
    } catch (IOException exception) {
      throw FileErrors.createBadInput(directory, exception);
    }
  }

  /** For a command that has failed already, so a further failure is only printed. */
  static void ensureError(Path directory, String message) {
    ensureProblem(directory, JunitXml.formatError(message));
  }

  /** As {@link #ensureError}, for a run with a nonzero {@code exitCode}. Invalid is a failure. */
  static void recordExitCode(Path directory, int exitCode) {
    String message =
        "The run ended with exit code " + exitCode + ". Read the command's output and logs/.";
    ensureProblem(
        directory,
        exitCode == ExitCode.INVALID
            ? JunitXml.formatFailure(message)
            : JunitXml.formatError(message));
  }

  private static void ensureProblem(Path directory, String suiteXml) {
    try {
      ReportDirectory.ensureProblem(directory, suiteXml);
    } catch (IOException exception) {
      System.err.println("isoproof: cannot write junit.xml in " + directory + ": " + exception);
    }
  }
}
