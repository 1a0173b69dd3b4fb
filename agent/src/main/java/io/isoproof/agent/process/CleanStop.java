package io.isoproof.agent.process;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ExitCodeReader;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.process.StopSignals.WrapperState;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessControl.StopResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks one incarnation to exit, kills what remains of it, and judges its exit codes. {@link
 * StopSignals} has the order of the signals.
 *
 * @param stopCommand empty to send the stop signal
 * @param child null unless this agent incarnation started the process
 * @param serverFinder returns the processes that serve a node's clients
 */
record CleanStop(
    String name,
    Incarnation incarnation,
    List<String> stopCommand,
    @Nullable ChildProcess child,
    Supplier<List<ProcessEntry>> serverFinder,
    Path logFile) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CleanStop.class);

  /** How long a process that outlives the server and the root may take to exit without a signal. */
  private static final Duration REMAINING_EXIT_TIMEOUT = Duration.ofSeconds(1);

  /** The codes of a shell whose {@code kill} or {@code wait} finds that its server is gone. */
  private static final Set<Integer> MISSING_SERVER_CODES = Set.of(1, 127);

  /** See {@link ProcessControl#stopProcess}. */
  StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested) throws IOException {
    try (ExitCodeReader reader = new ExitCodeReader()) {
      return stopProcess(role, timeout, onExitRequested, reader);
    }
  }

  StopResult stopProcess(
      Role role, Duration timeout, Runnable onExitRequested, ExitCodeReader reader)
      throws IOException {
    ProcessTree tree = incarnation.tree();
    if (tree.findMembers().isEmpty()) {
      return judgeCodes(NodeProcesses.NONE, WrapperState.UNSIGNALLED, List.of(), true, reader);
    }
    tree.resume();
    NodeProcesses processes =
        NodeProcesses.classifyMembers(tree.pid(), serverFinder.get(), tree.findMembers());
    watchProcesses(processes, reader);
    var signals = new StopSignals(incarnation, processes, serverFinder, reader, timeout);
    boolean serversExited;
    if (child != null && role == Role.WORKER) {
      child.closeInput();
      onExitRequested.run();
      serversExited = true;
    } else if (stopCommand.isEmpty()) {
      onExitRequested.run();
      serversExited = signals.sendSignals();
    } else {
      onExitRequested.run();
      runStopCommand(timeout);
      serversExited = ProcessEntry.awaitExits(processes.servers(), signals.getDeadlineNanos());
    }
    return finishStop(
        processes, signals, serversExited && awaitOtherExits(role, processes, signals), reader);
  }

  /** See {@link ProcessControl#continueStop}. */
  Optional<StopResult> continueStop(Duration timeout) throws IOException {
    ExitWatcher watcher = incarnation.exitWatcher();
    if (watcher == null || incarnation.tree().predatesBoot()) {
      return Optional.empty();
    }
    StopProgress progress = StopProgress.readProgress(incarnation, watcher);
    if (watcher.isUnsignalled() && progress.servers().stream().allMatch(ProcessEntry::isAlive)) {
      return Optional.of(stopProcess(Role.NODE, timeout, () -> {}));
    }
    NodeProcesses processes =
        NodeProcesses.classifyMembers(
            incarnation.tree().pid(), progress.servers(), progress.members());
    try (ExitCodeReader reader = new ExitCodeReader()) {
      watchProcesses(processes, reader);
      var signals = new StopSignals(incarnation, processes, serverFinder, reader, timeout);
      if (processes.wrappedServers().isEmpty() || !signals.restoreProgress(progress)) {
        return Optional.empty();
      }
      boolean exited =
          signals.sendRemainingSignals() && awaitOtherExits(Role.NODE, processes, signals);
      return Optional.of(finishStop(processes, signals, exited, reader));
    }
  }

  private void watchProcesses(NodeProcesses processes, ExitCodeReader reader) {
    ExitWatcher watcher = incarnation.exitWatcher();
    if (watcher != null) {
      reader.watchProcesses(watcher.process().isRootAlive() ? List.of() : processes.root());
      reader.watchProcesses(processes.wrappedServers());
      reader.watchProcesses(processes.siblings());
    }
  }

  private StopResult finishStop(
      NodeProcesses processes, StopSignals signals, boolean exited, ExitCodeReader reader)
      throws IOException {
    boolean rootExited = !incarnation.tree().isRootAlive();
    incarnation.tree().kill();
    ProcessTree.killProcesses(processes.members()); // Includes children that left the session.
    return exited
        ? judgeCodes(
            processes, signals.getWrapperState(), signals.getServerCodes(), rootExited, reader)
        : new StopResult(true, OptionalInt.empty());
  }

  /**
   * Returns whether the processes other than the servers exit in time. They may still be saving the
   * node's data. A wrapper need not exit, because it may wait for a server that is already gone.
   * The signal is SIGTERM, because a shell's background processes ignore SIGINT.
   */
  private boolean awaitOtherExits(Role role, NodeProcesses processes, StopSignals signals)
      throws IOException {
    long deadlineNanos = signals.getDeadlineNanos();
    List<ProcessEntry> children = List.of();
    if (role == Role.NODE && stopCommand.isEmpty()) {
      if (!signals.stopNewServers(
          processes.root(), deadlineNanos - (deadlineNanos - System.nanoTime()) / 10)) {
        return false;
      }
      if (incarnation.tree().isRootAlive()) {
        // A shell defers its trap during a foreground command, such as tail -f.
        children = processes.members().stream().filter(m -> !processes.root().contains(m)).toList();
        ProcessTree.sendSignal(Signal.TERM, children);
        signals.extendDeadline();
        if (!signals.stopNewServers(processes.root(), deadlineNanos)) {
          return false;
        }
      }
    }
    if (!ProcessEntry.awaitExits(processes.root(), deadlineNanos)) {
      return !processes.servers().isEmpty()
          && ProcessEntry.awaitExits(children, signals.getDeadlineNanos());
    }
    return role != Role.NODE || stopRemainingMembers(processes, signals);
  }

  /** Returns whether the members that have outlived the root exit in time. */
  private boolean stopRemainingMembers(NodeProcesses processes, StopSignals signals)
      throws IOException {
    long nowNanos = System.nanoTime();
    long signalNanos =
        nowNanos
            + Math.min(
                REMAINING_EXIT_TIMEOUT.toNanos(), (signals.getDeadlineNanos() - nowNanos) / 2);
    if (stopCommand.isEmpty() && !signals.stopNewServers(processes.wrappers(), signalNanos)) {
      return false;
    }
    ProcessEntry.awaitExits(listRemainingMembers(processes), signalNanos);
    List<ProcessEntry> remaining = listRemainingMembers(processes);
    ProcessTree.sendSignal(Signal.TERM, remaining);
    signals.extendDeadline();
    return signals.awaitNewCommandExits(remaining)
        && ProcessEntry.awaitExits(remaining, signals.getDeadlineNanos());
  }

  private List<ProcessEntry> listRemainingMembers(NodeProcesses processes) {
    Set<Long> listedPids = new HashSet<>();
    return Stream.concat(incarnation.tree().findMembers().stream(), processes.members().stream())
        .filter(member -> member.isAlive() && listedPids.add(member.pid()))
        .toList();
  }

  /**
   * Judges a stop that ended in time. A service has no exit codes. Before Linux 6.15, neither has a
   * server that was reaped by a process other than the exit watcher.
   */
  private StopResult judgeCodes(
      NodeProcesses processes,
      WrapperState wrapperState,
      List<Integer> serverCodes,
      boolean rootExited,
      ExitCodeReader reader)
      throws IOException {
    ExitWatcher watcher = incarnation.exitWatcher();
    if (watcher == null) {
      return new StopResult(false, OptionalInt.empty());
    }
    OptionalInt rootCode = rootExited ? watcher.awaitExitCode() : OptionalInt.empty();
    if (rootExited && rootCode.isEmpty() && !processes.root().isEmpty()) {
      rootCode = reader.readExitCode(processes.root().getFirst());
    }
    Set<Integer> excusedRootCodes = new HashSet<>();
    if (wrapperState == WrapperState.SIGNALLED_AFTER_SERVER_EXIT
        && serverCodes.stream().allMatch(incarnation::isCleanExit)) {
      excusedRootCodes.addAll(MISSING_SERVER_CODES);
      reader.readExitCodes(processes.siblings()).forEach(excusedRootCodes::remove);
    }
    if (processes.members().size() != 1) {
      // The root may be a wrapper. One in Python passes on its server's death by signal N as -N.
      excusedRootCodes.add(256 - incarnation.stopSignal().getNumber());
    }
    OptionalInt abnormalExitCode =
        IntStream.concat(
                rootCode.stream().filter(code -> !excusedRootCodes.contains(code)),
                serverCodes.stream().mapToInt(Integer::intValue))
            .filter(code -> !incarnation.isCleanExit(code))
            .findFirst();
    return new StopResult(
        false, abnormalExitCode, abnormalExitCode.isEmpty() && rootExited && rootCode.isEmpty());
  }

  private void runStopCommand(Duration timeout) {
    try {
      Commands.runWithLog(stopCommand, Path.of(incarnation.workingDirectory()), logFile, timeout);
    } catch (IOException e) {
      LOGGER.warn("The stop command of {} failed: {}", name, e.getMessage());
    }
  }
}
