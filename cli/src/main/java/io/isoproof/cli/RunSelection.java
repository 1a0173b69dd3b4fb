package io.isoproof.cli;

import io.isoproof.coordinator.cell.CellSummary;
import io.isoproof.coordinator.status.StatusClient;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which {@code status} and {@code stop} find a run. */
final class RunSelection extends RunDirectoryParameter {

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      description = "Asks a fleet's coordinator instead, from any machine.")
  @Nullable String coordinatorAddress;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The fleet's credentials, for --coordinator.")
  @Nullable Path credentialsDirectory;

  /** Returns the coordinator's reply, or empty if the run is selected by its directory. */
  Optional<RunStatus> queryCoordinator(StatusRequest<RunStatus> request)
      throws InterruptedException {
    if (coordinatorAddress == null) {
      return Optional.empty();
    }
    try (Transport transport = new Transport(1, credentialsDirectory)) {
      return Optional.of(new StatusClient(transport, coordinatorAddress).sendRequest(request));
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInputException(e);
    }
  }

  /** Prints the outcome of a run that has no process, and returns its exit code. */
  static int printEndedRun(RunFiles files) throws IOException {
    return RunLauncher.printOutcome(
        files
            .readOutcome()
            .map(outcome -> updateSummary(outcome, files))
            .orElseGet(
                () ->
                    RunOutcome.createUnknown(
                        "The run's processes died before it finished. Run 'isoproof heal "
                            + files.directory()
                            + "'.")));
  }

  /** Returns {@code stored}, unless it says that there is no report and a check has written one. */
  private static RunOutcome updateSummary(RunOutcome stored, RunFiles files) {
    if (!stored.formatReason().contains(CheckerSupervisor.NO_REPORT_MESSAGE)) {
      return stored;
    }
    try {
      RunOutcome checked = CellSummary.readCheckedOutcome(files);
      return checked.kind() == stored.kind()
              && !checked.formatReason().contains(CheckerSupervisor.NO_REPORT_MESSAGE)
          ? checked
          : stored;
    } catch (IOException _) {
      return stored;
    }
  }
}
