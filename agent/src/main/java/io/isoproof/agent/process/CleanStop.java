package io.isoproof.agent.process;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ExitCodeReader;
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
import java.util.ArrayList;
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

  /** The codes of a shell whose {@code kill} or {@code wait} finds that its server is gone. */
  private static final Set<Integer> MISSING_SERVER_CODES = Set.of(1, 127);

  /**
   * Death by a signal that a running wrapper may cause: HUP, INT, QUIT, KILL, USR1, USR2 or PIPE.
   */
  private static final Set<Integer> WRAPPER_SIGNAL_CODES =
      Set.of(129, 130, 131, 137, 138, 140, 141);

  /**
   * What a stop has learned about the servers under a wrapper.
   *
   * @param exitCodes each empty if it is unknown
   * @param isRootSignalled false if the root has exited on its own
   * @param isRootSignalLate whether the root got the signal only after all servers had exited
   */
  private record ServerExits(
      List<OptionalInt> exitCodes, boolean isRootSignalled, boolean isRootSignalLate) {
    static final ServerExits NONE = new ServerExits(List.of(), false, false);

    ServerExits withCodes(List<OptionalInt> codes) {
      return new ServerExits(codes, isRootSignalled, isRootSignalLate);
    }
  }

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
    List<ProcessEntry> members = tree.findMembers();
    ExitWatcher watcher = incarnation.exitWatcher();
    Set<Integer> excusedRootCodes = new HashSet<>();
    if (members.size() != 1) {
      // The root may be a wrapper. One in Python passes on its server's death by signal N as -N.
      excusedRootCodes.add(256 - incarnation.stopSignal().getNumber());
    }
    if (members.isEmpty()) {
      return watcher == null
          ? new StopResult(false, OptionalInt.empty())
          : judgeCodes(watcher.awaitExitCode(), excusedRootCodes, true, ServerExits.NONE);
    }
    boolean isWatched = watcher != null && watcher.process().isRootAlive();
    tree.resume();
    List<ProcessEntry> servers = serverFinder.get();
    List<ProcessEntry> root =
        members.stream().filter(member -> member.pid() == tree.pid()).toList();
    // Any member of a node that does not listen yet may be its server.
    boolean isServerUnknown = servers.isEmpty() && role == Role.NODE && stopCommand.isEmpty();
    List<ProcessEntry> targets = isServerUnknown ? members : servers;
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    WrappedServers wrapped = WrappedServers.selectServers(targets, members);
    boolean hasOnlyDaemons =
        !targets.isEmpty()
            && wrapped.servers().isEmpty()
            && targets.stream().noneMatch(target -> target.pid() == tree.pid());
    ServerExits serverExits = ServerExits.NONE;
    if (child != null && role == Role.WORKER) {
      child.closeInput();
      onExitRequested.run();
    } else if (stopCommand.isEmpty()) {
      reader.watchProcesses(watcher == null || isWatched ? List.of() : root);
      reader.watchProcesses(hasOnlyDaemons ? targets : wrapped.servers());
      reader.watchProcesses(wrapped.siblings());
      onExitRequested.run();
      serverExits = signalServersThenRoot(targets, wrapped, root, deadlineNanos, reader);
    } else {
      onExitRequested.run();
      runStopCommand(timeout);
    }
    List<ProcessEntry> children =
        members.stream().filter(member -> !root.contains(member)).toList();
    long nowNanos = System.nanoTime();
    if (serverExits.isRootSignalLate()
        && !awaitExits(root, deadlineNanos - (deadlineNanos - nowNanos) / 10)) {
      // A shell defers its trap during a command such as tail -f, so nothing may have signalled
      // them.
      ProcessTree.sendSignal(Signal.TERM, children);
    }
    awaitExits(Stream.concat(targets.stream(), root.stream()).toList(), deadlineNanos);
    boolean exited = (targets.isEmpty() ? root : targets).stream().noneMatch(ProcessEntry::isAlive);
    boolean rootExited = !tree.isRootAlive();
    if (role == Role.NODE && exited && rootExited) {
      exited = stopRemainingMembers(members, deadlineNanos);
    } else if (role == Role.NODE && exited && serverExits.isRootSignalLate()) {
      exited = children.stream().noneMatch(ProcessEntry::isAlive);
    }
    tree.kill();
    ProcessTree.killProcesses(members); // Includes children that left the session.
    if (!exited || watcher == null) {
      return new StopResult(!exited, OptionalInt.empty());
    }
    OptionalInt rootCode = rootExited ? watcher.awaitExitCode() : OptionalInt.empty();
    if (rootExited && rootCode.isEmpty() && !root.isEmpty()) {
      rootCode = reader.readExitCode(root.getFirst());
    }
    serverExits =
        serverExits.withCodes(completeCodes(serverExits.exitCodes(), wrapped.servers(), reader));
    if (serverExits.isRootSignalLate()
        && (hasOnlyDaemons
            ? !hasFailedProcess(targets, reader)
            : hasCleanServerExit(serverExits.exitCodes()))) {
      excusedRootCodes.addAll(MISSING_SERVER_CODES);
      for (ProcessEntry sibling : wrapped.siblings()) {
        // The wrapper may have passed on this code.
        reader.readExitCode(sibling).ifPresent(excusedRootCodes::remove);
      }
    }
    StopResult result = judgeCodes(rootCode, excusedRootCodes, rootExited, serverExits);
    // Like a service, a node that has outlived its exit watcher needs no exit code.
    return isWatched ? result : new StopResult(false, result.abnormalExitCode());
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

  /** Judges a stop that ended in time. */
  private StopResult judgeCodes(
      OptionalInt rootExitCode,
      Set<Integer> excusedRootCodes,
      boolean rootExited,
      ServerExits serverExits) {
    IntStream rootExitCodes =
        rootExitCode.stream().filter(code -> !excusedRootCodes.contains(code));
    List<OptionalInt> serverExitCodes = serverExits.exitCodes();
    OptionalInt abnormalExitCode =
        IntStream.concat(rootExitCodes, serverExitCodes.stream().flatMapToInt(OptionalInt::stream))
            .filter(code -> !isCleanExit(code))
            .findFirst();
    // A wrapper that exits on its own, or handles the signal and exits with 0, answers for its
    // server.
    boolean lacksExitCode =
        (rootExited && rootExitCode.isEmpty())
            || (serverExits.isRootSignalled()
                && rootExitCode.orElse(-1) != 0
                && serverExitCodes.contains(OptionalInt.empty()));
    return new StopResult(false, abnormalExitCode, lacksExitCode);
  }

  /**
   * Adds the codes of {@code servers} that were running or reaped when {@code exitCodes} were read.
   */
  private static List<OptionalInt> completeCodes(
      List<OptionalInt> exitCodes, List<ProcessEntry> servers, ExitCodeReader reader)
      throws IOException {
    List<OptionalInt> codes = new ArrayList<>(exitCodes);
    for (int index = 0; index < codes.size(); index++) {
      OptionalInt code = reader.readExitCode(servers.get(index));
      if (codes.get(index).isEmpty() && !WRAPPER_SIGNAL_CODES.contains(code.orElse(0))) {
        codes.set(index, code);
      }
    }
    return codes;
  }

  private boolean hasFailedProcess(List<ProcessEntry> processes, ExitCodeReader reader)
      throws IOException {
    for (ProcessEntry process : processes) {
      if (!reader.readExitCode(process).stream().allMatch(this::isCleanExit)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasCleanServerExit(List<OptionalInt> exitCodes) {
    return !exitCodes.isEmpty()
        && exitCodes.stream().allMatch(code -> isCleanExit(code.orElse(-1)));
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
      long deadlineNanos,
      ExitCodeReader reader)
      throws IOException {
    ProcessTree tree = incarnation.tree();
    Signal signal = incarnation.stopSignal();
    boolean rootIsServer = servers.stream().anyMatch(server -> server.pid() == tree.pid());
    boolean hasWrapperHandler =
        !rootIsServer && root.stream().anyMatch(entry -> entry.catchesSignal(signal));
    long fallbackNanos =
        hasWrapperHandler ? computeFallbackNanos(servers, deadlineNanos, reader) : deadlineNanos;
    boolean areParentsIdle = wrapped.suspendParents();
    // A wrapper that polls may have had no other child in the first scan.
    boolean hasBusyHandler =
        hasWrapperHandler
            && (!areParentsIdle
                || wrapped.hasIndependentSibling()
                || WrappedServers.selectServers(servers, tree.findMembers())
                    .hasIndependentSibling());
    boolean exited = signalServers(servers, fallbackNanos);
    if (!exited
        && servers.stream()
            .filter(ProcessEntry::isAlive)
            .noneMatch(server -> server.catchesSignal(signal) || server.ignoresSignal(signal))) {
      // A signal that the wrapper forwards would abort the shutdown, with a code that looks clean.
      exited = awaitExits(servers, deadlineNanos);
    }
    List<OptionalInt> exitCodes = wrapped.readExitCodes();
    boolean hasCleanServerExit = hasCleanServerExit(exitCodes);
    // A wrapper that only waits for its server goes on by itself, and may pass on a code. A busy
    // one needs the signal at once, because it would take the server's exit for a crash.
    boolean needsSignal =
        hasBusyHandler
            ? hasCleanServerExit(completeCodes(exitCodes, wrapped.servers(), reader))
            : hasCleanServerExit && !hasWrapperHandler;
    if (exited && !exitCodes.isEmpty() && !needsSignal) {
      tree.resume();
      long timeoutNanos = (deadlineNanos - System.nanoTime()) / (hasCleanServerExit ? 2 : 1);
      if (awaitExits(
          root, System.nanoTime() + Math.min(WRAPPER_EXIT_TIMEOUT.toNanos(), timeoutNanos))) {
        return new ServerExits(exitCodes, false, false);
      }
    }
    if (!rootIsServer) {
      tree.signalRoot(signal);
    }
    if (!wrapped.parents().isEmpty()) {
      tree.resume();
    }
    if (exited && !exitCodes.isEmpty() && hasWrapperHandler) {
      // A shell defers its trap while a server that it has restarted runs in the foreground.
      ProcessTree.sendSignal(signal, serverFinder.get());
    }
    return new ServerExits(exitCodes, true, exited);
  }

  /**
   * Returns when a wrapper's handler gets to stop {@code servers}. The wrapper may then exit, which
   * loses their exit codes on an old kernel. There, servers that may be in their shutdown get 90%
   * of the timeout.
   */
  private long computeFallbackNanos(
      List<ProcessEntry> servers, long deadlineNanos, ExitCodeReader reader) {
    boolean isEarly =
        servers.stream().allMatch(reader::keepsExitCode)
            || servers.stream().anyMatch(server -> server.ignoresSignal(incarnation.stopSignal()));
    return deadlineNanos - (deadlineNanos - System.nanoTime()) / (isEarly ? 2 : 10);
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
