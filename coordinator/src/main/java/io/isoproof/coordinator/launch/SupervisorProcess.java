package io.isoproof.coordinator.launch;

import io.isoproof.agent.LocalAgent;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Heartbeat;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** Runs a {@link RunSupervisor} as a child process, inside a local run's private namespaces. */
public final class SupervisorProcess {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int FIRST_SIGNAL_EXIT_CODE = 129;
  private static final int LAST_SIGNAL_EXIT_CODE = 192;

  private SupervisorProcess() {}

  /** Returns the heartbeat that the child must write. */
  public static Path resolveHeartbeat(RunFiles files) {
    return LocalAgent.resolveStateDirectory(files.directory()).resolve("supervisor.heartbeat");
  }

  /**
   * Runs one incarnation, and kills it if it hangs.
   *
   * @param newNamespacePrefix the command prefix to use unless the run has namespaces already
   * @return its exit code, or empty if a signal ended it
   */
  public static OptionalInt runIncarnation(
      RunFiles files,
      List<String> newNamespacePrefix,
      List<String> javaCommand,
      Map<String, String> localOptions)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(
        LocalAgent.prepareNamespaces(files.directory(), newNamespacePrefix, localOptions));
    command.addAll(javaCommand);
    Heartbeat heartbeat = new Heartbeat(resolveHeartbeat(files), System::nanoTime);
    Process process =
        new ProcessBuilder(command).inheritIO().redirectInput(ProcessBuilder.Redirect.PIPE).start();
    Commands.sendJsonLine(process, localOptions);
    while (!process.waitFor(POLL_INTERVAL)) {
      if (heartbeat.hasTimedOut()) {
        process.toHandle().destroyForcibly();
      }
    }
    int exitCode = process.exitValue();
    if (exitCode < FIRST_SIGNAL_EXIT_CODE || exitCode > LAST_SIGNAL_EXIT_CODE) {
      return OptionalInt.of(exitCode);
    }
    LocalAgent.killOrphanedAgent(files.directory());
    return OptionalInt.empty();
  }
}
