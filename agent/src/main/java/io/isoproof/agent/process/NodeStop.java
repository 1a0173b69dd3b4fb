package io.isoproof.agent.process;

import io.isoproof.agent.monitor.ExitFile.Exit;
import io.isoproof.agent.monitor.ExitFile.Field;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.service.ProcessControl.StopResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the main process to exit, sends SIGTERM to the processes that outlive it, and kills all at
 * one deadline. Each step's time is in the launch's file, so that any agent can continue the stop.
 *
 * @param stopCommand empty to send {@code stopSignal}
 * @param requiresExitCode false if a process other than the monitor may reap the main process
 */
record NodeStop(
    NodeTree tree,
    Signal stopSignal,
    List<String> stopCommand,
    boolean requiresExitCode,
    Path workingDirectory,
    Path logFile) {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeStop.class);

  /** How long a process that outlives the main process may take to exit without a signal. */
  private static final long SURVIVOR_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** An agent that finds a process gone later than this after a deadline has missed its exit. */
  private static final long OBSERVATION_TOLERANCE_NANOS = Duration.ofSeconds(1).toNanos();

  StopResult stopNode(Duration timeout, Runnable onExitRequested) throws IOException {
    tree.resume();
    String marker = UUID.randomUUID().toString();
    try {
      return awaitStop(requestExit(timeout, onExitRequested, marker) + timeout.toNanos());
    } finally {
      killCommandProcesses(marker);
    }
  }

  /** Kills the stop command's background processes, such as a timer for its own SIGKILL. */
  private void killCommandProcesses(String marker) {
    if (stopCommand.isEmpty()) {
      return;
    }
    // The root has exited, so only the marker identifies the members. All are younger than the
    // agent.
    long agentStartTicks = ProcessEntry.readCurrent().startTicks();
    try {
      ProcessSet.killProcesses(
          new ProcessTree(-1, agentStartTicks, ProcessTree.CURRENT_BOOT_ID, marker).findMembers());
    } catch (IOException e) {
      LOGGER.warn("The stop command in {} left a process: {}", workingDirectory, e.getMessage());
    }
  }

  private StopResult awaitStop(long deadlineNanos) throws IOException {
    if (!waitUntil(deadlineNanos, () -> !tree.isMainAlive())) {
      tree.kill();
      return new StopResult(true, OptionalInt.empty());
    }
    long observedExitNanos = System.nanoTime();
    long emptyDeadlineNanos =
        deadlineNanos
            + signalSurvivors(
                tree.findMainExit().map(Exit::nanos).orElse(observedExitNanos), deadlineNanos);
    boolean isEmpty = waitUntil(emptyDeadlineNanos, tree::isEmpty);
    boolean hasSurvivors = !isEmpty && !tree.findMembers().isEmpty();
    tree.kill();

    Optional<Exit> exit = tree.findMainExit();
    long emptyNanos = tree.readValue(Field.EMPTY_NANOS);
    boolean timedOut =
        hasSurvivors
            || (exit.isPresent() && Math.min(exit.get().nanos(), observedExitNanos) > deadlineNanos)
            || (isEmpty && emptyNanos > emptyDeadlineNanos);
    boolean unobserved =
        exit.isEmpty()
            && (requiresExitCode
                || tree.isMonitorKilled()
                || observedExitNanos > deadlineNanos + OBSERVATION_TOLERANCE_NANOS);
    return new StopResult(
        timedOut,
        exit.stream()
            .mapToInt(Exit::code)
            .filter(code -> code != 0 && code != stopSignal.getExitCode())
            .findFirst(),
        unobserved);
  }

  private static boolean waitUntil(long deadlineNanos, Polling.Condition condition)
      throws IOException {
    return Polling.waitUntil(Duration.ofNanos(deadlineNanos - System.nanoTime()), condition);
  }

  /** Returns the time of the request. A server may abort on a second one, so it gets only one. */
  private long requestExit(Duration timeout, Runnable onExitRequested, String marker) {
    long earlierNanos = tree.readValue(Field.STOP_REQUEST_NANOS);
    if (earlierNanos != 0) {
      return earlierNanos;
    }
    onExitRequested.run();
    if (stopCommand.isEmpty()) {
      tree.findMain().ifPresent(main -> main.signalRoot(stopSignal));
      return recordTime(Field.STOP_REQUEST_NANOS);
    }
    long requestNanos = System.nanoTime();
    try {
      Process command = Commands.startWithLog(stopCommand, workingDirectory, logFile, marker);
      requestNanos = recordTime(Field.STOP_REQUEST_NANOS);
      Commands.awaitCommand(command, logFile, timeout);
    } catch (IOException e) {
      LOGGER.warn("The stop command in {} failed: {}", workingDirectory, e.getMessage());
    }
    return requestNanos;
  }

  private long recordTime(Field field) {
    long nowNanos = System.nanoTime();
    tree.writeValue(field, nowNanos);
    return nowNanos;
  }

  /**
   * Returns by how much the signal was late, as after a restart of the agent. That time is not the
   * node's. The signal is SIGTERM, because a shell's background processes ignore SIGINT.
   */
  private long signalSurvivors(long exitNanos, long deadlineNanos) throws IOException {
    long dueNanos = exitNanos + Math.min(SURVIVOR_TIMEOUT_NANOS, (deadlineNanos - exitNanos) / 2);
    long signalNanos = tree.readValue(Field.SURVIVOR_SIGNAL_NANOS);
    if (signalNanos == 0) {
      if (waitUntil(dueNanos, tree::isEmpty)) {
        signalNanos = tree.readValue(Field.EMPTY_NANOS);
      } else {
        ProcessSet.sendSignal(Signal.TERM, tree.findMembers());
        signalNanos = recordTime(Field.SURVIVOR_SIGNAL_NANOS);
      }
    }
    return Math.max(0, signalNanos - dueNanos);
  }
}
