package io.isoproof.cli;

import io.isoproof.coordinator.status.StatusClient;
import io.isoproof.coordinator.status.StatusRequest;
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
            .orElseGet(
                () ->
                    RunOutcome.createUnknown(
                        "The run's processes died before it finished. Run 'isoproof heal "
                            + files.directory()
                            + "'.")));
  }
}
