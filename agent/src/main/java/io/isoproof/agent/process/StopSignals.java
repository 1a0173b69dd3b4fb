package io.isoproof.agent.process;

import io.isoproof.agent.os.ExitCodeReader;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the signals of one stop. Each server gets the stop signal once, and the whole timeout,
 * while its wrapper is suspended and so can neither signal, restart nor reap it. The wrapper gets
 * the signal afterwards, or with a timeout of its own if only it can stop the server. Not
 * thread-safe.
 */
final class StopSignals {
  enum WrapperState {
    /** The root has exited on its own, or is no wrapper. */
    UNSIGNALLED,
    SIGNALLED_BEFORE_SERVER_EXIT,
    SIGNALLED_AFTER_SERVER_EXIT
  }

  /** How long a wrapper may take to react to its server's exit. */
  private static final Duration WRAPPER_TIMEOUT = Duration.ofSeconds(5);

  /** The time that a wrapper has even if its server has used up the stop timeout. */
  private static final Duration MINIMUM_WRAPPER_TIMEOUT = Duration.ofSeconds(2);

  /** A shell that polls is briefly busy between its commands. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(100);

  private static final Duration SUSPENSION_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SERVER_SCAN_INTERVAL = Duration.ofMillis(50);

  private static final List<Signal> SHUTDOWN_SIGNALS =
      List.of(Signal.HUP, Signal.INT, Signal.QUIT, Signal.USR1, Signal.USR2, Signal.TERM);

  private final Incarnation incarnation;
  private final ProcessTree tree;
  private final Signal signal;
  private final NodeProcesses processes;
  private final Supplier<List<ProcessEntry>> serverFinder;
  private final ExitCodeReader reader;
  private final Duration timeout;
  private final List<Integer> serverCodes = new ArrayList<>();
  private WrapperState wrapperState = WrapperState.UNSIGNALLED;
  private boolean hasWorkLeft;
  private long deadlineNanos;

  /** Null until the wrapper of an exited server is released. */
  private @Nullable List<ProcessEntry> membersAtRelease;

  /** {@code processes} are those at the start of the stop. */
  StopSignals(
      Incarnation incarnation,
      NodeProcesses processes,
      Supplier<List<ProcessEntry>> serverFinder,
      ExitCodeReader reader,
      Duration timeout) {
    this.incarnation = incarnation;
    this.processes = processes;
    this.serverFinder = serverFinder;
    this.reader = reader;
    this.timeout = timeout;
    tree = incarnation.tree();
    signal = incarnation.stopSignal();
    deadlineNanos = computeNewDeadlineNanos();
  }

  /** Returns the reading of {@link System#nanoTime} by which all processes must have exited. */
  long getDeadlineNanos() {
    return deadlineNanos;
  }

  WrapperState getWrapperState() {
    return wrapperState;
  }

  /** Returns the known exit codes of the servers that had a wrapper. */
  List<Integer> getServerCodes() {
    return List.copyOf(serverCodes);
  }

  /** Returns whether each server that was signalled has exited in time. */
  boolean sendSignals() throws IOException {
    if (processes.servers().isEmpty()) {
      markSignalled();
      tree.signalRoot(signal);
      return true;
    }
    return processes.wrappedServers().isEmpty()
        ? signalServers(processes)
        : stopWrappedServers(processes);
  }

  /** Returns whether the awaited servers have exited in time, and a server's code is known. */
  boolean restoreProgress(StopProgress progress) throws IOException {
    serverCodes.addAll(progress.serverCodes());
    wrapperState = progress.wrapperState();
    hasWorkLeft = progress.hasWorkLeft();
    reader.watchProcesses(progress.awaitedServers());
    if (!ProcessEntry.awaitExits(progress.awaitedServers(), deadlineNanos)) {
      return false;
    }
    recordServerExits(progress.awaitedServers());
    return !serverCodes.isEmpty();
  }

  /** Sends the signals that follow {@link #restoreProgress}. See {@link #sendSignals}. */
  boolean sendRemainingSignals() throws IOException {
    if (wrapperState == WrapperState.UNSIGNALLED) {
      return releaseWrapper();
    }
    tree.resume();
    return true;
  }

  /** {@code current} is {@link #processes}, unless the wrapper has started its server again. */
  private boolean stopWrappedServers(NodeProcesses current) throws IOException {
    List<ProcessEntry> servers = current.wrappedServers();
    boolean hasHandler = current.root().stream().anyMatch(root -> root.catchesSignal(signal));
    if (hasHandler && servers.stream().allMatch(server -> server.ignoresSignal(signal))) {
      markSignalled();
      ProcessTree.sendSignal(signal, servers); // It may use sigwait(3).
      signalRootBeforeServerExit(servers);
      return awaitServerExits(current);
    }
    boolean areParentsIdle = suspendIdleWrappers(current);
    boolean isFirstServer = current.equals(processes);
    hasWorkLeft =
        isFirstServer
            && (hasHandler
                ? areParentsIdle && !hasIndependentSibling()
                : processes.hasRelayingParent());
    storeProgress(servers);
    if (!signalServers(current)) {
      return hasHandler && probeSignalTranslation(current) && awaitServerExits(current);
    }
    recordServerExits(servers);
    if (isFirstServer) {
      return releaseWrapper();
    }
    signalInnerWrappers(current);
    signalRootAfterServerExit();
    return true;
  }

  private long computeNewDeadlineNanos() {
    return System.nanoTime() + timeout.toNanos();
  }

  /** Returns whether all have exited. A server's children are signalled only if they outlive it. */
  private boolean signalServers(NodeProcesses current) throws IOException {
    long serverDeadlineNanos = computeNewDeadlineNanos();
    List<ProcessEntry> topmost = NodeProcesses.selectTopmostProcesses(current.servers());
    markSignalled();
    for (List<ProcessEntry> group : List.of(topmost, current.servers())) {
      ProcessTree.sendSignal(signal, group);
      if (!ProcessEntry.awaitExits(group, serverDeadlineNanos)) {
        return false;
      }
    }
    return true;
  }

  private boolean awaitServerExits(NodeProcesses current) throws IOException {
    if (!ProcessEntry.awaitExits(current.servers(), deadlineNanos)) {
      return false;
    }
    recordServerExits(current.wrappedServers());
    return true;
  }

  private void recordServerExits(List<ProcessEntry> servers) throws IOException {
    serverCodes.addAll(reader.readExitCodes(servers));
    storeProgress(List.of());
    extendDeadline();
  }

  /** Gives the remaining processes time to react to an exit or a signal that has just happened. */
  void extendDeadline() {
    long nowNanos = System.nanoTime();
    deadlineNanos =
        nowNanos + Math.max(deadlineNanos - nowNanos, MINIMUM_WRAPPER_TIMEOUT.toNanos());
  }

  private void markSignalled() {
    ExitWatcher watcher = incarnation.exitWatcher();
    if (watcher != null) {
      watcher.markSignalled();
    }
  }

  private void storeProgress(List<ProcessEntry> awaitedServers) {
    ExitWatcher watcher = incarnation.exitWatcher();
    if (watcher != null) {
      new StopProgress(
              processes.members(),
              processes.servers(),
              awaitedServers,
              serverCodes,
              hasWorkLeft,
              wrapperState)
          .writeProgress(watcher);
    }
  }

  /**
   * Returns whether the servers' parents were idle. A wrapper that relays output or traces a member
   * is not suspended, because the server needs it. Outer wrappers are suspended first, because a
   * shell with job control takes its child's suspension for an exit.
   */
  private static boolean suspendIdleWrappers(NodeProcesses current) throws IOException {
    Polling.waitUntil(IDLE_TIMEOUT, () -> current.wrappers().stream().allMatch(current::isIdle));
    List<ProcessEntry> idle = current.wrappers().stream().filter(current::isIdle).toList();
    for (ProcessEntry wrapper : idle) {
      suspendProcesses(List.of(wrapper));
    }
    return idle.containsAll(current.parents());
  }

  private boolean hasIndependentSibling() {
    // A wrapper that polls may have no other live child in one of the scans.
    return processes.hasIndependentSibling()
        || classifyMembers(processes.servers()).hasIndependentSibling();
  }

  private NodeProcesses classifyMembers(List<ProcessEntry> servers) {
    return NodeProcesses.classifyMembers(tree.pid(), servers, tree.findMembers());
  }

  private static void suspendProcesses(List<ProcessEntry> targets) throws IOException {
    ProcessTree.sendSignal(Signal.STOP, targets);
    Polling.waitUntil(
        SUSPENSION_TIMEOUT, () -> targets.stream().allMatch(ProcessEntry::isSuspended));
  }

  /**
   * Resumes the wrapper of servers that have exited. It first gets time to exit on its own if it
   * may pass on a failure, or has work left. Any other gets the signal before it resumes, because
   * it would take the server's exit for a crash. Returns false if a new server exceeds the timeout.
   */
  private boolean releaseWrapper() throws IOException {
    membersAtRelease = tree.findMembers();
    boolean isClean =
        serverCodes.size() >= processes.wrappedServers().size()
            && serverCodes.stream().allMatch(incarnation::isCleanExit);
    if (!processes.parents().isEmpty() && (!isClean || hasWorkLeft)) {
      tree.resume();
      long nowNanos = System.nanoTime();
      if (ProcessEntry.awaitExits(
          processes.root(),
          nowNanos + Math.min(WRAPPER_TIMEOUT.toNanos(), (deadlineNanos - nowNanos) / 2))) {
        return true;
      }
      NodeProcesses current = findNewServers();
      if (!current.wrappedServers().isEmpty()) {
        return stopWrappedServers(current);
      }
    }
    signalRootAfterServerExit();
    return true;
  }

  private void signalRootAfterServerExit() throws IOException {
    wrapperState = WrapperState.SIGNALLED_AFTER_SERVER_EXIT;
    tree.signalRoot(signal);
    storeProgress(List.of());
    tree.resume();
  }

  /** Restarts the timeout, because the servers' shutdown may begin only now. */
  private void signalRootBeforeServerExit(List<ProcessEntry> servers) {
    wrapperState = WrapperState.SIGNALLED_BEFORE_SERVER_EXIT;
    tree.signalRoot(signal);
    storeProgress(servers);
    deadlineNanos = computeNewDeadlineNanos();
  }

  /** Ends a restart loop that the root's signal does not reach, such as one in a pipeline. */
  private void signalInnerWrappers(NodeProcesses current) {
    ProcessTree.sendSignal(
        signal,
        current.wrappers().stream()
            .filter(wrapper -> wrapper.pid() != tree.pid() && processes.isMember(wrapper))
            .toList());
  }

  /**
   * Signals each new server once it listens, until {@code wrappers} exit or {@code
   * scanDeadlineNanos}. A shell defers its trap while such a server runs. Returns whether each
   * exited within the timeout.
   */
  boolean stopNewServers(List<ProcessEntry> wrappers, long scanDeadlineNanos) throws IOException {
    while (wrappers.stream().anyMatch(ProcessEntry::isAlive)) {
      NodeProcesses current = findNewServers();
      if (!current.wrappedServers().isEmpty()) {
        storeProgress(current.wrappedServers());
        if (!signalServers(current)) {
          return false;
        }
        signalInnerWrappers(current);
        recordServerExits(current.wrappedServers());
      }
      if (System.nanoTime() - scanDeadlineNanos >= 0) {
        break;
      }
      ProcessEntry.awaitExits(wrappers, System.nanoTime() + SERVER_SCAN_INTERVAL.toNanos());
    }
    return true;
  }

  /**
   * Returns whether those of {@code remaining} that the wrapper has started since its server's exit
   * end within a timeout of their own. Each may be a server that does not listen yet.
   */
  boolean awaitNewCommandExits(List<ProcessEntry> remaining) throws IOException {
    List<ProcessEntry> commands =
        membersAtRelease == null
            ? List.of()
            : processes.selectNewCommands(membersAtRelease, remaining);
    if (commands.isEmpty()) {
      return true;
    }
    boolean exited = ProcessEntry.awaitExits(commands, computeNewDeadlineNanos());
    extendDeadline();
    return exited;
  }

  /** Classifies the members around the servers that have begun to listen during the stop. */
  private NodeProcesses findNewServers() {
    // Any member of a node that did not listen yet may become its server.
    List<ProcessEntry> excluded =
        processes.servers().isEmpty() ? processes.root() : processes.members();
    List<ProcessEntry> servers =
        NodeProcesses.selectTopmostProcesses(serverFinder.get()).stream()
            .filter(server -> !NodeProcesses.containsPid(excluded, server.pid()))
            .toList();
    NodeProcesses current = servers.isEmpty() ? NodeProcesses.NONE : classifyMembers(servers);
    reader.watchProcesses(current.wrappedServers());
    return current;
  }

  /**
   * Signals the wrapper of servers that have exceeded the timeout, and returns whether it sends
   * them another signal than the stop signal within a second timeout. They are suspended until
   * then, so that it stays pending.
   */
  private boolean probeSignalTranslation(NodeProcesses current) throws IOException {
    List<ProcessEntry> servers = current.wrappedServers();
    suspendProcesses(servers);
    signalRootBeforeServerExit(servers);
    ProcessTree.sendSignal(Signal.CONT, current.wrappers().reversed());
    Polling.waitUntil(
        timeout,
        () ->
            !tree.isRootAlive()
                || servers.stream().noneMatch(ProcessEntry::isAlive)
                || hasTranslatedSignal(servers));
    if (!hasTranslatedSignal(servers)) {
      return false;
    }
    tree.resume();
    return true;
  }

  private boolean hasTranslatedSignal(List<ProcessEntry> servers) {
    return SHUTDOWN_SIGNALS.stream()
        .filter(candidate -> candidate != signal)
        .anyMatch(
            candidate ->
                servers.stream()
                    .anyMatch(server -> server.isAlive() && server.hasPendingSignal(candidate)));
  }
}
