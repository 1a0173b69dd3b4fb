package io.isoproof.cli;

import io.isoproof.campaign.CampaignDirectory;
import io.isoproof.campaign.CampaignReport;
import io.isoproof.coordinator.cell.CellSummary;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.history.run.RunHistory;
import io.isoproof.report.html.RunIndex;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Writes the report of one run, or the index of a directory of runs. */
@Command(
    name = "report",
    description = "Writes a run's report again, or the index page of a directory of runs.",
    footer = {
      "%nFor a run, the exit code is that of its verdict.",
      "%nExamples:",
      "  isoproof report runs/TIMESTAMP",
      "  isoproof report runs"
    })
@SuppressWarnings("NullAway.Init")
final class ReportCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;

  @Parameters(
      arity = "0..1",
      paramLabel = "DIR",
      description = "A run directory, or the directory that holds the runs. Default: runs.")
  private Path directory = Path.of("runs");

  @Override
  public Integer call() {
    if (!Files.isDirectory(directory)) {
      throw new BadInputException(
          directory
              + " is not a directory. For a Jepsen file, use 'isoproof check FILE --directory DIR'.");
    }
    PrintWriter output = specification.commandLine().getOut();
    try {
      Optional<DividedRun> run = DividedRun.findRun(directory);
      run.ifPresent(DividedRun::requireAnyHistory);
      if (run.isPresent()) {
        int exitCode = writeRunReport(output);
        CellSummary.adoptCheckedOutcome(new RunFiles(directory));
        return exitCode;
      }
      return RunHistory.isRunDirectory(directory) ? writeRunReport(output) : writeIndex(output);
    } catch (IOException | HistoryFormatException exception) {
      throw FileErrors.createBadInput(directory, exception);
    }
  }

  private int writeRunReport(PrintWriter output) {
    FetchedCopy.findShortfall(directory)
        .ifPresent(
            message -> {
              throw new BadInputException(message);
            });
    OutputDirectories.markUnfinished(directory);
    return new HistoryCheck(directory.toString(), directory, OutputFormat.TEXT, output)
        .checkPath(directory, new JepsenOptions(null, null), UnaryOperator.identity());
  }

  private int writeIndex(PrintWriter output) throws IOException {
    if (!CampaignReport.rewritePage(new CampaignDirectory(directory))
        && RunIndex.writeIndex(directory) == 0) {
      throw new BadInputException(
          directory + " has no recorded history and holds no run directory");
    }
    output.println(directory.resolve(RunIndex.FILE_NAME));
    return ExitCode.VALID;
  }
}
