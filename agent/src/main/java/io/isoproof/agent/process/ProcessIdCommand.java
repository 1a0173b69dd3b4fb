package io.isoproof.agent.process;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessTree;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/**
 * The command that prints the ID of a service's main process.
 *
 * @param redactor removes the secrets from its output
 */
record ProcessIdCommand(
    String name, List<String> command, Path workingDirectory, UnaryOperator<String> redactor) {
  /** A daemon may write its PID file only after the start command has returned. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /**
   * Returns a process that the monitor of {@code launch} has reaped, or one that runs and whose ID
   * passes {@code isCandidate}.
   */
  ProcessTree awaitMainProcess(NodeTree launch, LongPredicate isCandidate) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).directory(workingDirectory.toFile());
    StringBuilder output = new StringBuilder();
    Polling.Condition printsKnownPid =
        () -> {
          output.setLength(0);
          try {
            output.append(Commands.runCommand(builder, "", TIMEOUT));
          } catch (IOException e) {
            output.append(e.getMessage());
          }
          long pid =
              output.toString().matches("[0-9]{1,9}") ? Long.parseLong(output.toString()) : 0;
          return (ProcessTree.findTree(pid, "").isPresent() && isCandidate.test(pid))
              || launch.findExit(pid).isPresent();
        };
    if (!Polling.waitUntil(TIMEOUT, printsKnownPid)) {
      throw new IOException(
          "The process ID command of %s printed '%s', which is no running process of the node"
              .formatted(name, redactor.apply(output.toString())));
    }
    return NodeTree.identifyProcess(Long.parseLong(output.toString()));
  }
}
