package io.isoproof.cli;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.jepsen.JepsenHistory;
import io.isoproof.history.jepsen.JepsenImporter;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.report.output.ReportDirectory;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Converts a Jepsen history to the binary format. */
@Command(
    name = "import",
    description = "Converts a Jepsen history to a run directory in the compact binary format.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  isoproof import history.edn.gz imported",
      "  isoproof check imported"
    })
@SuppressWarnings("NullAway.Init")
final class ImportCommand implements Runnable {
  @Parameters(
      index = "0",
      paramLabel = "FILE",
      description = "A Jepsen history, or - for standard input.")
  private Path file;

  @Parameters(index = "1", paramLabel = "DIR", description = "The run directory to create.")
  private Path directory;

  @Mixin private JepsenInputOptions inputOptions;

  @Override
  public void run() {
    if (ReportDirectory.holdsRun(directory)) {
      throw new BadInputException(directory + " already holds a run; choose another directory");
    }
    JepsenOptions options =
        inputOptions.createOptions().limitThreads(Runtime.getRuntime().maxMemory());
    try (JepsenHistory history = HistoryInput.readJepsenHistory(file, options)) {
      JepsenImporter.importHistory(history, directory, options.threadCount());
      System.err.printf(
          "Imported %,d transactions and %,d gaps into %s.%n",
          history.getTransactionCount(), history.getGaps().size(), directory);
    } catch (HistoryFormatException | UncheckedIOException exception) {
      throw FileErrors.createBadInput(directory, exception);
    }
  }
}
