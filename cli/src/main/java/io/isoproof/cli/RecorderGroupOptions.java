package io.isoproof.cli;

import io.isoproof.recorder.RecorderGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name the recorders of a run. */
final class RecorderGroupOptions {
  @Option(names = "--run-id", required = true, description = "The ID of the run.")
  private String runId = "";

  @Option(
      names = "--addresses",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "All recorders of the run, in the same order everywhere. A replacement has @EPOCH appended.")
  private List<String> addresses = List.of();

  @Option(
      names = "--credentials",
      paramLabel = "DIRECTORY",
      description = "Mutual TLS credentials; required unless all addresses are loopback.")
  private @Nullable String credentialsDirectory;

  RecorderGroup createGroup() {
    return new RecorderGroup(runId, addresses, credentialsDirectory);
  }
}
