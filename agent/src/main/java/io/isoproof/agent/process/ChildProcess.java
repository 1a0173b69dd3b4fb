package io.isoproof.agent.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.api.NodeCommand;
import io.isoproof.transport.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pipes and exit code of a process that this agent incarnation started. The process has its own
 * session, so it outlives the agent and does not receive the terminal's signals. Thread-safe.
 */
final class ChildProcess {
  /**
   * Delays the program until the agent has recorded its process ID. If the agent dies first, the
   * shell reads end-of-file and exits, so no unrecorded process can exist.
   */
  private static final String START_BARRIER = "read -r line && exec \"$@\"";

  /**
   * Sends a node's process ID to the agent, and then its output to the {@link ExitWatcher}'s log.
   */
  private static final String NODE_PROLOGUE = "echo $$; exec >&3 2>&3 3>&-; ";

  private final Process process;
  private final ProcessTree tree;
  private final @Nullable ExitWatcher exitWatcher;
  private final @Nullable Object firstInput;
  private final Thread outputReader;

  /**
   * Creates the process, which waits for {@link #releaseBarrier}.
   *
   * @param exitCodeDirectory null unless the process is a node, which gets an {@link ExitWatcher}
   */
  ChildProcess(
      NodeCommand.Foreground command,
      LaunchPlan plan,
      Path logFile,
      @Nullable Path exitCodeDirectory,
      Consumer<String> lineConsumer)
      throws IOException {
    firstInput = plan.firstInput();
    String marker = UUID.randomUUID().toString();
    Redirect log = Redirect.appendTo(logFile.toFile());
    ProcessBuilder builder =
        new ProcessBuilder().directory(plan.workingDirectory().toFile()).redirectError(log);
    builder.environment().putAll(command.environment());
    if (exitCodeDirectory == null) {
      process =
          builder
              .command(
                  Commands.concatenate(
                      ProcessTree.createMarkerPrefix(marker),
                      prependScript(START_BARRIER, command)))
              .redirectOutput(firstInput == null ? log : Redirect.PIPE)
              .start();
      tree = ProcessTree.identify(process.pid(), marker);
      exitWatcher = null;
    } else {
      // The watcher lacks the marker, so that it is no member of the tree, and no fault hits it.
      Path codeFile = exitCodeDirectory.resolve(marker);
      ExitWatcher.wrapCommand(
          builder,
          Commands.concatenate(
              ProcessTree.createMarkerPrefix(marker),
              prependScript(NODE_PROLOGUE + START_BARRIER, command)),
          codeFile);
      process = builder.start();
      String pid = process.inputReader(UTF_8).readLine();
      if (pid == null) {
        throw new IOException("The node's exit watcher did not start. Read " + logFile);
      }
      tree = ProcessTree.identify(Long.parseLong(pid), marker);
      exitWatcher =
          new ExitWatcher(ProcessTree.identify(process.pid(), marker), codeFile.toString());
    }
    outputReader = Thread.ofPlatform().daemon().start(() -> relayOutput(lineConsumer));
  }

  private static List<String> prependScript(String script, NodeCommand.Foreground command) {
    return Commands.concatenate(
        Commands.concatenate(Commands.SUPERVISED_PREFIX, List.of("sh", "-c", script, "isoproof")),
        command.arguments());
  }

  private void relayOutput(Consumer<String> lineConsumer) {
    try (BufferedReader reader = process.inputReader(UTF_8)) {
      reader.lines().forEach(lineConsumer);
    } catch (IOException | UncheckedIOException _) {
      // The pipe closed because the process exited, which the supervisor reports.
    }
  }

  ProcessTree getTree() {
    return tree;
  }

  @Nullable ExitWatcher getExitWatcher() {
    return exitWatcher;
  }

  void releaseBarrier() throws IOException {
    writeLine("");
    if (firstInput == null) {
      closeInput();
    } else {
      writeMessage(firstInput);
    }
  }

  void writeMessage(Object message) throws IOException {
    writeLine(Json.MAPPER.writeValueAsString(message));
  }

  private synchronized void writeLine(String line) throws IOException {
    process.getOutputStream().write((line + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
  }

  void closeInput() {
    Commands.closeInput(process);
  }

  /** Waits until an exited process is reaped and its output is relayed, and returns its code. */
  OptionalInt awaitExitCode() throws IOException {
    Polling.waitUntil(Duration.ofSeconds(5), () -> !process.isAlive() && !outputReader.isAlive());
    return process.isAlive() ? OptionalInt.empty() : OptionalInt.of(process.exitValue());
  }
}
