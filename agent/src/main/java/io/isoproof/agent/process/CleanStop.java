package io.isoproof.agent.process;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessControl.StopResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks one incarnation to exit, and kills what remains of it.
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

  /** How long a wrapper may take to exit with the code of its server. */
  private static final Duration WRAPPER_EXIT_TIMEOUT = Duration.ofSeconds(5);

  /** How long a process that outlives the server and the root may take to exit without a signal. */
  private static final Duration REMAINING_EXIT_TIMEOUT = Duration.ofSeconds(1);

  /** See {@link ProcessControl#stopProcess}. */
  StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested) throws IOException {
    ProcessTree tree = incarnation.tree();
    List<ProcessEntry> members = tree.findMembers();
    if (members.isEmpty()) {
      return createResult(true, true, List.of());
    }
    ExitWatcher watcher = incarnation.exitWatcher();
    boolean isWatched = watcher != null && watcher.process().isRootAlive();
    tree.resume();
    List<ProcessEntry> servers = serverFinder.get();
    List<ProcessEntry> root =
        members.stream().filter(member -> member.pid() == tree.pid()).toList();
    // Any member of a node that does not listen yet may be its server.
    boolean isServerUnknown = servers.isEmpty() && role == Role.NODE && stopCommand.isEmpty();
    List<ProcessEntry> targets = isServerUnknown ? members : servers;
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<OptionalInt> serverExitCodes = List.of();
    if (child != null && role == Role.WORKER) {
      child.closeInput();
      onExitRequested.run();
    } else if (stopCommand.isEmpty()) {
      onExitRequested.run();
      serverExitCodes =
          signalServersThenRoot(
              targets, WrappedServers.selectServers(targets, members), root, deadlineNanos);
    } else {
      onExitRequested.run();
      runStopCommand(timeout);
    }
    awaitExits(Stream.concat(targets.stream(), root.stream()).toList(), deadlineNanos);
    boolean exited = (targets.isEmpty() ? root : targets).stream().noneMatch(ProcessEntry::isAlive);
    boolean rootExited = !tree.isRootAlive();
    if (role == Role.NODE && exited && rootExited) {
      exited = stopRemainingMembers(members, deadlineNanos);
    }
    tree.kill();
    ProcessTree.killProcesses(members); // Includes children that left the session.
    return exited
        ? createResult(isWatched, rootExited, serverExitCodes)
        : new StopResult(true, OptionalInt.empty());
  }

  /**
   * Returns whether the node's other processes exit in time. They may still be saving its data.
   * They get SIGTERM, because a shell's background processes ignore SIGINT.
   */
  private boolean stopRemainingMembers(List<ProcessEntry> members, long deadlineNanos)
      throws IOException {
    long nowNanos = System.nanoTime();
    awaitExits(
        listRemainingMembers(members),
        nowNanos + Math.min(REMAINING_EXIT_TIMEOUT.toNanos(), (deadlineNanos - nowNanos) / 2));
    List<ProcessEntry> remaining = listRemainingMembers(members);
    ProcessTree.sendSignal(Signal.TERM, remaining);
    return awaitExits(remaining, deadlineNanos);
  }

  private List<ProcessEntry> listRemainingMembers(List<ProcessEntry> earlierMembers) {
    Set<Long> listedPids = new HashSet<>();
    return Stream.concat(incarnation.tree().findMembers().stream(), earlierMembers.stream())
        .filter(member -> member.isAlive() && listedPids.add(member.pid()))
        .toList();
  }

  /**
   * Judges a stop that ended in time.
   *
   * @param isWatched false for a node that has outlived its exit watcher, as when the whole harness
   *     was killed. Like a service, it has no exit code.
   * @param serverExitCodes those of the servers under a wrapper, each empty if it is unknown
   */
  private StopResult createResult(
      boolean isWatched, boolean rootExited, List<OptionalInt> serverExitCodes) throws IOException {
    ExitWatcher watcher = incarnation.exitWatcher();
    if (watcher == null) {
      return new StopResult(false, OptionalInt.empty());
    }
    OptionalInt rootExitCode = rootExited ? watcher.awaitExitCode() : OptionalInt.empty();
    OptionalInt abnormalExitCode =
        Stream.concat(Stream.of(rootExitCode), serverExitCodes.stream())
            .flatMapToInt(OptionalInt::stream)
            .filter(code -> !isCleanExit(code))
            .findFirst();
    // A wrapper that handles the signal and exits with 0 answers for its server.
    boolean lacksExitCode =
        (rootExited && rootExitCode.isEmpty())
            || (rootExitCode.orElse(-1) != 0 && serverExitCodes.contains(OptionalInt.empty()));
    return new StopResult(false, abnormalExitCode, isWatched && lacksExitCode);
  }

  private boolean isCleanExit(int exitCode) {
    return exitCode == 0 || exitCode == incarnation.stopSignal().getExitCode();
  }

  private void runStopCommand(Duration timeout) {
    try {
      Commands.runWithLog(stopCommand, Path.of(incarnation.workingDirectory()), logFile, timeout);
    } catch (IOException e) {
      LOGGER.warn("The stop command of {} failed: {}", name, e.getMessage());
    }
  }

  /**
   * A wrapper that gets the signal first exits without its server, or kills it. So the root gets it
   * only after the servers have exited, or after half of the time if it has a handler that may stop
   * them.
   *
   * @return the exit codes of {@code wrapped}, without the unknown ones if the root exited without
   *     the signal
   */
  private List<OptionalInt> signalServersThenRoot(
      List<ProcessEntry> servers,
      WrappedServers wrapped,
      List<ProcessEntry> root,
      long deadlineNanos)
      throws IOException {
    ProcessTree tree = incarnation.tree();
    Signal signal = incarnation.stopSignal();
    boolean rootIsServer = servers.stream().anyMatch(server -> server.pid() == tree.pid());
    long halfwayNanos = deadlineNanos - (deadlineNanos - System.nanoTime()) / 2;
    wrapped.suspendParents();
    boolean exited =
        signalServers(
            servers,
            rootIsServer || root.stream().anyMatch(entry -> entry.catchesSignal(signal))
                ? halfwayNanos
                : deadlineNanos);
    List<OptionalInt> exitCodes = wrapped.readExitCodes();
    if (exited && !exitCodes.stream().allMatch(code -> isCleanExit(code.orElse(-1)))) {
      tree.resume();
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (awaitExits(
          root, System.nanoTime() + Math.min(WRAPPER_EXIT_TIMEOUT.toNanos(), remainingNanos))) {
        return exitCodes.stream().filter(OptionalInt::isPresent).toList();
      }
    }
    if (!rootIsServer) {
      tree.signalRoot(signal);
    }
    if (!wrapped.parents().isEmpty()) {
      tree.resume();
    }
    return exitCodes;
  }

  /** Returns whether all have exited. A server's children are signalled only if they outlive it. */
  private boolean signalServers(List<ProcessEntry> servers, long deadlineNanos) throws IOException {
    Set<Long> serverPids = servers.stream().map(ProcessEntry::pid).collect(Collectors.toSet());
    Map<Boolean, List<ProcessEntry>> byIsChild =
        servers.stream()
            .collect(Collectors.partitioningBy(server -> serverPids.contains(server.parentPid())));
    for (boolean isChild : List.of(false, true)) {
      List<ProcessEntry> group = byIsChild.getOrDefault(isChild, List.of());
      ProcessTree.sendSignal(incarnation.stopSignal(), group);
      if (!awaitExits(group, deadlineNanos)) {
        return false;
      }
    }
    return true;
  }

  private static boolean awaitExits(List<ProcessEntry> processes, long deadlineNanos)
      throws IOException {
    return Polling.waitUntil(
        Duration.ofNanos(deadlineNanos - System.nanoTime()),
        () -> processes.stream().noneMatch(ProcessEntry::isAlive));
  }
}
