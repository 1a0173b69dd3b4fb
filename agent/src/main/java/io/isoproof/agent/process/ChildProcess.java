package io.isoproof.agent.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessTree;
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

  private final Process process;
  private final ProcessTree tree;
  private final @Nullable Object firstInput;
  private final Thread outputReader;

  /** Creates the process, which waits for {@link #releaseBarrier}. */
  ChildProcess(LaunchPlan plan, Path logFile, Consumer<String> lineConsumer) throws IOException {
    firstInput = plan.firstInput();
    String marker = UUID.randomUUID().toString();
    Redirect log = Redirect.appendTo(logFile.toFile());
    List<String> prefix =
        Commands.concatenate(
            Commands.SUPERVISED_PREFIX, List.of("sh", "-c", START_BARRIER, "isoproof"));
    ProcessBuilder builder =
        new ProcessBuilder(Commands.concatenate(prefix, plan.command()))
            .redirectError(log)
            .redirectOutput(firstInput == null ? log : Redirect.PIPE);
    builder.environment().put(ProcessTree.MARKER_VARIABLE, marker);
    process = builder.start();
    tree = ProcessTree.identifyTree(process.pid(), marker);
    outputReader = Thread.ofPlatform().daemon().start(() -> relayOutput(lineConsumer));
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
