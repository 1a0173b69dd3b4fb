package io.isoproof.agent.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.process.ProcessRecord.Incarnation;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.NodeCommand;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and stops the incarnations of one named process. Its {@link SupervisedProcess} serializes
 * all calls except {@link #writeMessage}.
 */
final class ProcessControl {

  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessControl.class);
  private static final int LOG_TAIL_LENGTH = 600;
  private static final Duration SERVICE_PID_TIMEOUT = Duration.ofSeconds(10);

  private final LaunchPlanner planner;
  private final Path logFile;
  private final Consumer<String> lineConsumer;
  private volatile @Nullable ChildProcess child;

  ProcessControl(LaunchPlanner planner, Path logFile, Consumer<String> lineConsumer) {
    this.planner = planner;
    this.logFile = logFile;
    this.lineConsumer = lineConsumer;
  }

  void launchProcess(
      StartProcess request, boolean firstStart, Consumer<Incarnation> incarnationStore)
      throws IOException {
    Files.createDirectories(logFile.getParent());
    LaunchPlan plan = planner.planLaunch(request, firstStart);
    switch (plan.command()) {
      case NodeCommand.Foreground command -> launchForeground(command, plan, incarnationStore);
      case NodeCommand.Service command ->
          launchService(request.name(), command, plan, incarnationStore);
    }
  }

  private void launchForeground(
      NodeCommand.Foreground command, LaunchPlan plan, Consumer<Incarnation> incarnationStore)
      throws IOException {
    Signal stopSignal = Signal.valueOf(command.stopSignal());
    ChildProcess started = new ChildProcess(command, plan, logFile, lineConsumer);
    try {
      incarnationStore.accept(
          createIncarnation(started.getTree(), stopSignal, List.of(), plan, command.arguments()));
      started.releaseBarrier();
    } catch (IOException e) {
      started.closeInput();
      throw e;
    } finally {
      child = started;
    }
  }

  private void launchService(
      String name,
      NodeCommand.Service command,
      LaunchPlan plan,
      Consumer<Incarnation> incarnationStore)
      throws IOException {
    Commands.runWithLog(command.startCommand(), plan.workingDirectory(), logFile);
    ProcessTree tree =
        ProcessTree.identify(awaitServicePid(name, command, plan), UUID.randomUUID().toString());
    incarnationStore.accept(
        createIncarnation(tree, Signal.TERM, command.stopCommand(), plan, command.startCommand()));
    planner.registerService(name, tree.pid());
  }

  /** A daemon may write its PID file only after the start command has returned. */
  private static long awaitServicePid(String name, NodeCommand.Service command, LaunchPlan plan)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command.processIdCommand()).directory(plan.workingDirectory().toFile());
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
              + output
              + "', which is no running process");
    }
    return Long.parseLong(output.toString());
  }

  private Incarnation createIncarnation(
      ProcessTree tree,
      Signal stopSignal,
      List<String> stopCommand,
      LaunchPlan plan,
      List<String> startCommand) {
    String directory = plan.workingDirectory().toString();
    String displayedCommand =
        Commands.quoteArguments(List.of("cd", directory))
            + " && "
            + Commands.quoteArguments(redactArguments(startCommand));
    // The incarnation is written to disk, so a stop command with a secret yields to the signal.
    boolean hasSecret = !redactArguments(stopCommand).equals(stopCommand);
    return new Incarnation(
        tree, stopSignal, hasSecret ? List.of() : stopCommand, directory, displayedCommand);
  }

  private List<String> redactArguments(List<String> arguments) {
    return arguments.stream().map(planner::redactSecrets).toList();
  }

  boolean hasChild() {
    return child != null;
  }

  void writeMessage(Object message) throws IOException {
    ChildProcess current = child;
    if (current == null) {
      throw new IOException("The process lost its standard input when the agent restarted");
    }
    current.writeMessage(message);
  }

  /** Requests a clean exit, then kills what remains. Returns whether the root exited in time. */
  boolean stopProcess(ProcessRecord process, Duration timeout, Runnable onExitRequested)
      throws IOException {
    ProcessTree tree = process.tree();
    List<ProcessEntry> members = tree.findMembers();
    if (members.isEmpty()) {
      return true;
    }
    tree.resume();
    requestExit(process);
    onExitRequested.run();
    boolean exited = Polling.waitUntil(timeout, () -> !tree.isRootAlive());
    tree.kill();
    ProcessTree.killProcesses(members); // Includes children that left the session.
    return exited;
  }

  private void requestExit(ProcessRecord process) {
    Incarnation incarnation = process.incarnation();
    ChildProcess current = child;
    if (current != null && process.request().role() == Role.WORKER) {
      current.closeInput();
    } else if (incarnation.stopCommand().isEmpty()) {
      incarnation.tree().signalRoot(incarnation.stopSignal());
    } else {
      try {
        Commands.runWithLog(
            incarnation.stopCommand(), Path.of(incarnation.workingDirectory()), logFile);
      } catch (IOException e) {
        LOGGER.warn("The stop command of {} failed: {}", process.request().name(), e.getMessage());
      }
    }
  }

  /** Returns the code of the exited process, which only its parent can know. */
  OptionalInt awaitExitCode() throws IOException {
    ChildProcess current = child;
    return current == null ? OptionalInt.empty() : current.awaitExitCode();
  }

  String describeExit() throws IOException {
    OptionalInt exitCode = awaitExitCode();
    String summary = exitCode.isPresent() ? "exited with code " + exitCode.getAsInt() : "exited";
    try (InputStream log = Files.newInputStream(logFile)) {
      log.skipNBytes(Math.max(0, Files.size(logFile) - 2 * LOG_TAIL_LENGTH));
      String text = planner.redactSecrets(new String(log.readAllBytes(), UTF_8)).strip();
      String tail = text.substring(Math.max(0, text.length() - LOG_TAIL_LENGTH));
      return tail.isEmpty() ? summary : summary + "; " + logFile + " ends with: " + tail;
    } catch (IOException _) {
      return summary;
    }
  }
}
