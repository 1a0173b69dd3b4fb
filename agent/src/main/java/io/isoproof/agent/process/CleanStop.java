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
import java.util.stream.IntStream;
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

  /**
   * What a stop has learned about the servers under a wrapper.
   *
   * @param exitCodes each empty if it is unknown and the root has not exited on its own
   * @param hasWrapper whether the root's exit code is a wrapper's
   * @param isRootCodeIgnored whether the root had to be signalled after clean exits of all servers,
   *     so that its exit code results from that signal
   */
  private record ServerExits(
      List<OptionalInt> exitCodes, boolean hasWrapper, boolean isRootCodeIgnored) {
    static final ServerExits NONE = new ServerExits(List.of(), false, false);
  }

  /** See {@link ProcessControl#stopProcess}. */
  StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested) throws IOException {
    ProcessTree tree = incarnation.tree();
    List<ProcessEntry> members = tree.findMembers();
    if (members.isEmpty()) {
      return createResult(true, true, ServerExits.NONE);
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
    ServerExits serverExits = ServerExits.NONE;
    if (child != null && role == Role.WORKER) {
      child.closeInput();
      onExitRequested.run();
    } else if (stopCommand.isEmpty()) {
      onExitRequested.run();
      serverExits =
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
        ? createResult(isWatched, rootExited, serverExits)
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
   */
  private StopResult createResult(boolean isWatched, boolean rootExited, ServerExits serverExits)
      throws IOException {
    ExitWatcher watcher = incarnation.exitWatcher();
    if (watcher == null) {
      return new StopResult(false, OptionalInt.empty());
    }
    OptionalInt rootExitCode = rootExited ? watcher.awaitExitCode() : OptionalInt.empty();
    // A wrapper in Python passes on its server's death by signal N as -N.
    int negatedSignalCode = 256 - incarnation.stopSignal().getNumber();
    IntStream rootExitCodes =
        rootExitCode.stream()
            .filter(_ -> !serverExits.isRootCodeIgnored())
            .filter(code -> !serverExits.hasWrapper() || code != negatedSignalCode);
    List<OptionalInt> serverExitCodes = serverExits.exitCodes();
    OptionalInt abnormalExitCode =
        IntStream.concat(rootExitCodes, serverExitCodes.stream().flatMapToInt(OptionalInt::stream))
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
   * only after the servers have exited, or if its handler may be needed to stop them.
   */
  private ServerExits signalServersThenRoot(
      List<ProcessEntry> servers,
      WrappedServers wrapped,
      List<ProcessEntry> root,
      long deadlineNanos)
      throws IOException {
    ProcessTree tree = incarnation.tree();
    Signal signal = incarnation.stopSignal();
    boolean rootIsServer = servers.stream().anyMatch(server -> server.pid() == tree.pid());
    boolean hasWrapperHandler =
        !rootIsServer && root.stream().anyMatch(entry -> entry.catchesSignal(signal));
    long fallbackNanos =
        hasWrapperHandler ? computeFallbackNanos(servers, deadlineNanos) : deadlineNanos;
    wrapped.suspendParents();
    boolean exited = signalServers(servers, fallbackNanos);
    List<OptionalInt> exitCodes = wrapped.readExitCodes();
    boolean areCodesClean = exitCodes.stream().allMatch(code -> isCleanExit(code.orElse(-1)));
    boolean hasCleanServerExit = areCodesClean && !exitCodes.isEmpty();
    // A handler that runs after its server's exit may fail, for example in kill(1).
    boolean awaitsWrapper = exited && (!areCodesClean || (hasCleanServerExit && hasWrapperHandler));
    if (awaitsWrapper) {
      tree.resume();
      long timeoutNanos = (deadlineNanos - System.nanoTime()) / (hasCleanServerExit ? 2 : 1);
      if (awaitExits(
          root, System.nanoTime() + Math.min(WRAPPER_EXIT_TIMEOUT.toNanos(), timeoutNanos))) {
        return new ServerExits(
            exitCodes.stream().filter(OptionalInt::isPresent).toList(), true, false);
      }
    }
    if (!rootIsServer) {
      tree.signalRoot(signal);
    }
    if (!wrapped.parents().isEmpty()) {
      tree.resume();
    }
    if (awaitsWrapper && hasWrapperHandler) {
      // A shell defers its trap while a server that it has restarted runs in the foreground.
      ProcessTree.sendSignal(signal, serverFinder.get());
    }
    return new ServerExits(exitCodes, !exitCodes.isEmpty(), awaitsWrapper && hasCleanServerExit);
  }

  /**
   * Returns when a wrapper's handler gets to stop {@code servers}. The wrapper may then exit, which
   * loses their exit codes. So servers that may be in their shutdown get 90% of the timeout.
   */
  private long computeFallbackNanos(List<ProcessEntry> servers, long deadlineNanos) {
    boolean isSignalIgnored =
        servers.stream().anyMatch(server -> server.ignoresSignal(incarnation.stopSignal()));
    return deadlineNanos - (deadlineNanos - System.nanoTime()) / (isSignalIgnored ? 2 : 10);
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
