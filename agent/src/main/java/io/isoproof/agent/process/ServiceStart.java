package io.isoproof.agent.process;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.api.NodeCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Starts a node whose start command returns, and finds its main process.
 *
 * @param redactor removes the secrets from a command's output
 */
record ServiceStart(
    String name,
    NodeCommand.Service command,
    Path workingDirectory,
    UnaryOperator<String> redactor) {
  private static final Duration SERVICE_PID_TIMEOUT = Duration.ofSeconds(10);

  /** {@code onCreated} receives the start command's process before that runs. */
  ProcessTree startService(String marker, Path logFile, Consumer<ProcessTree> onCreated)
      throws IOException {
    return Commands.runAsTree(command.startCommand(), marker, workingDirectory, logFile, onCreated)
        .identifyService(awaitServicePid());
  }

  /** Completes the start that an earlier agent incarnation began with {@code startProcess}. */
  ProcessTree adoptService(ProcessTree startProcess) throws IOException {
    if (!Polling.waitUntil(Commands.DATABASE_COMMAND_TIMEOUT, () -> !startProcess.isRootAlive())) {
      throw new IOException("The start command of " + name + " does not return");
    }
    return startProcess.identifyService(awaitServicePid());
  }

  /** A daemon may write its PID file only after the start command has returned. */
  private long awaitServicePid() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command.processIdCommand()).directory(workingDirectory.toFile());
    StringBuilder output = new StringBuilder();
    Polling.Condition printsLivePid =
        () -> {
          output.setLength(0);
          try {
            output.append(Commands.runCommand(builder, ""));
          } catch (IOException e) {
            output.append(e.getMessage());
          }
          return output.toString().matches("[0-9]{1,9}")
              && ProcessEntry.find(Long.parseLong(output.toString()))
                  .filter(ProcessEntry::isAlive)
                  .isPresent();
        };
    if (!Polling.waitUntil(SERVICE_PID_TIMEOUT, printsLivePid)) {
      throw new IOException(
          "The process ID command of "
              + name
              + " printed '"
              + redactor.apply(output.toString())
              + "', which is no running process");
    }
    return Long.parseLong(output.toString());
  }
}
