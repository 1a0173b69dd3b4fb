package io.isoproof.cli;

import io.isoproof.api.support.ErrorMessages;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.jepsen.ExportFilter;
import io.isoproof.history.jepsen.JepsenExporter;
import io.isoproof.history.jepsen.JepsenFormat;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.outcome.ExportRecords;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes a history in a format that Elle reads. */
@Command(
    name = "export",
    description = "Writes a run to standard output as a Jepsen history that Elle can check.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  isoproof export runs/TIMESTAMP --format edn > history.edn",
      "  isoproof export runs/TIMESTAMP --keys 17,42 --from 10m --until 11m"
    })
@SuppressWarnings("NullAway.Init")
final class ExportCommand implements Runnable {
  @Parameters(
      paramLabel = "RUN",
      description = "A run directory, one of its cells/NAME, or a Jepsen history to convert.")
  private Path path;

  @Option(
      names = {"-f", "--format"},
      paramLabel = "edn|json|jsonl",
      description = "Output format. Default: edn.")
  private JepsenFormat format = JepsenFormat.EDN;

  @Option(
      names = "--keys",
      paramLabel = "KEY",
      split = ",",
      description = "Keep only the micro-operations on these keys.")
  private Set<String> keyNames = new HashSet<>();

  @Option(
      names = "--from",
      paramLabel = "DURATION",
      description =
          "Keep transactions that start at least this long into the workload, and the appends that they read.")
  private @Nullable String from;

  @Option(
      names = "--until",
      paramLabel = "DURATION",
      description = "Keep transactions that start less than this long into the workload.")
  private @Nullable String until;

  @Override
  public void run() {
    ExportFilter filter =
        new ExportFilter(keyNames, parseBound("--from", from), parseBound("--until", until));
    try (HistorySource history = HistoryInput.openHistory(path)) {
      // System.out would hide a full disk or a closed pipe.
      long exportedCount =
          JepsenExporter.exportHistory(
              history,
              filter,
              ExportRecords.selectRecords(history, filter),
              ExportRecords.describeRun(history),
              format,
              new FileOutputStream(FileDescriptor.out));
      System.err.printf(
          "Exported %,d of %,d transactions.%n", exportedCount, history.getTransactionCount());
      if (!history.getGaps().isEmpty()) {
        System.err.println(
            "The history has gaps. The export marks them, but Elle ignores the marks and may report false anomalies.");
      }
    } catch (HistoryFormatException | UncheckedIOException exception) {
      throw FileErrors.createBadInput(path, exception);
    } catch (IOException exception) {
      throw new BadInputException(
          "cannot write to standard output: " + ErrorMessages.describeError(exception));
    }
  }

  private static @Nullable Duration parseBound(String optionName, @Nullable String value) {
    return value == null
        ? null
        : OptionValues.parseValue(optionName, value, Quantities::parseDuration);
  }
}
