package io.isoproof.agent.process;

import io.isoproof.agent.os.ExitCodeReader;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Sends the signals of one stop. The server gets the stop signal once, and the whole timeout, while
 * its wrapper is suspended and so can neither signal, restart nor reap it. The wrapper gets the
 * signal afterwards, or with a timeout of its own if only it can stop the server. Not thread-safe.
 */
final class StopSignals {
  enum WrapperState {
    /** The root has exited on its own, or is no wrapper. */
    UNSIGNALLED,
    SIGNALLED_BEFORE_SERVER_EXIT,
    SIGNALLED_AFTER_SERVER_EXIT,
    SERVER_TIMED_OUT
  }

  /** How long a wrapper may take to react to its server's exit. */
  private static final Duration WRAPPER_TIMEOUT = Duration.ofSeconds(5);

  /** The time that a wrapper has even if its server has used up the stop timeout. */
  private static final Duration MINIMUM_WRAPPER_TIMEOUT = Duration.ofSeconds(2);

  /** A shell that polls is briefly busy between its commands. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(100);

  private static final Duration SUSPENSION_TIMEOUT = Duration.ofSeconds(1);

  private static final List<Signal> SHUTDOWN_SIGNALS =
      List.of(Signal.HUP, Signal.INT, Signal.QUIT, Signal.USR1, Signal.USR2, Signal.TERM);

  private final Incarnation incarnation;
  private final ProcessTree tree;
  private final Signal signal;
  private final NodeProcesses processes;
  private final ExitCodeReader reader;
  private final Duration timeout;
  private long deadlineNanos;

  StopSignals(
      Incarnation incarnation, NodeProcesses processes, ExitCodeReader reader, Duration timeout) {
    this.incarnation = incarnation;
    this.processes = processes;
    this.reader = reader;
    this.timeout = timeout;
    tree = incarnation.tree();
    signal = incarnation.stopSignal();
    restartTimeout();
  }

  /** Returns the reading of {@link System#nanoTime} by which all processes must have exited. */
  long getDeadlineNanos() {
    return deadlineNanos;
  }

  WrapperState sendSignals() throws IOException {
    List<ProcessEntry> servers = processes.wrappedServers();
    if (processes.servers().isEmpty()) {
      tree.signalRoot(signal);
      return WrapperState.UNSIGNALLED;
    }
    if (servers.isEmpty()) {
      return signalServers() ? WrapperState.UNSIGNALLED : WrapperState.SERVER_TIMED_OUT;
    }
    boolean hasHandler = processes.root().stream().anyMatch(root -> root.catchesSignal(signal));
    if (hasHandler && servers.stream().allMatch(server -> server.ignoresSignal(signal))) {
      ProcessTree.sendSignal(signal, servers); // It may use sigwait(3).
      tree.signalRoot(signal);
      return WrapperState.SIGNALLED_BEFORE_SERVER_EXIT;
    }
    boolean areParentsIdle = suspendIdleWrappers();
    boolean hasWorkLeft =
        hasHandler ? areParentsIdle && !hasIndependentSibling() : processes.hasRelayingParent();
    if (signalServers()) {
      return releaseWrapper(hasWorkLeft);
    }
    return hasHandler && probeSignalTranslation()
        ? WrapperState.SIGNALLED_BEFORE_SERVER_EXIT
        : WrapperState.SERVER_TIMED_OUT;
  }

  private void restartTimeout() {
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Returns whether all have exited. A server's children are signalled only if they outlive it. */
  private boolean signalServers() throws IOException {
    List<ProcessEntry> topmost = NodeProcesses.selectTopmostProcesses(processes.servers());
    for (List<ProcessEntry> group : List.of(topmost, processes.servers())) {
      ProcessTree.sendSignal(signal, group);
      if (!ProcessEntry.awaitExits(group, deadlineNanos)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether the servers' parents were idle. A wrapper that relays output or traces a member
   * is not suspended, because the server needs it. Outer wrappers are suspended first, because a
   * shell with job control takes its child's suspension for an exit.
   */
  private boolean suspendIdleWrappers() throws IOException {
    Polling.waitUntil(IDLE_TIMEOUT, () -> processes.wrappers().stream().allMatch(this::isIdle));
    List<ProcessEntry> idle = processes.wrappers().stream().filter(this::isIdle).toList();
    for (ProcessEntry wrapper : idle) {
      suspendProcesses(List.of(wrapper));
    }
    return idle.containsAll(processes.parents());
  }

  private boolean isIdle(ProcessEntry wrapper) {
    return wrapper.isWaitingForChild()
        && processes.members().stream().noneMatch(wrapper::isTracerOf);
  }

  private boolean hasIndependentSibling() {
    // A wrapper that polls may have no other live child in one of the scans.
    return processes.hasIndependentSibling()
        || NodeProcesses.classifyMembers(tree.pid(), processes.servers(), tree.findMembers())
            .hasIndependentSibling();
  }

  private static void suspendProcesses(List<ProcessEntry> targets) throws IOException {
    ProcessTree.sendSignal(Signal.STOP, targets);
    Polling.waitUntil(
        SUSPENSION_TIMEOUT, () -> targets.stream().allMatch(ProcessEntry::isSuspended));
  }

  /**
   * Resumes the wrapper of servers that have exited. It first gets time to exit on its own if it
   * may pass on a failure, or has work left. Any other gets the signal before it resumes, because
   * it would take the server's exit for a crash.
   *
   * @param hasWorkLeft whether the wrapper is expected to finish its script or relay the last
   *     output
   */
  private WrapperState releaseWrapper(boolean hasWorkLeft) throws IOException {
    List<Integer> codes = reader.readExitCodes(processes.wrappedServers());
    boolean isClean =
        codes.size() == processes.wrappedServers().size()
            && codes.stream().allMatch(incarnation::isCleanExit);
    long nowNanos = System.nanoTime();
    long remainingNanos = Math.max(deadlineNanos - nowNanos, MINIMUM_WRAPPER_TIMEOUT.toNanos());
    deadlineNanos = nowNanos + remainingNanos;
    if (!processes.parents().isEmpty() && (!isClean || hasWorkLeft)) {
      tree.resume();
      if (ProcessEntry.awaitExits(
          processes.root(), nowNanos + Math.min(WRAPPER_TIMEOUT.toNanos(), remainingNanos / 2))) {
        return WrapperState.UNSIGNALLED;
      }
    }
    tree.signalRoot(signal);
    tree.resume();
    return WrapperState.SIGNALLED_AFTER_SERVER_EXIT;
  }

  /**
   * Signals the wrapper of servers that have exceeded the timeout, restarts the timeout, and
   * returns whether it sends them another signal than the stop signal in that time. They are
   * suspended until then, so that it stays pending.
   */
  private boolean probeSignalTranslation() throws IOException {
    List<ProcessEntry> servers = processes.wrappedServers();
    suspendProcesses(servers);
    tree.signalRoot(signal);
    ProcessTree.sendSignal(Signal.CONT, processes.wrappers().reversed());
    restartTimeout();
    Polling.waitUntil(
        timeout,
        () ->
            !tree.isRootAlive()
                || servers.stream().noneMatch(ProcessEntry::isAlive)
                || hasTranslatedSignal());
    if (!hasTranslatedSignal()) {
      return false;
    }
    tree.resume();
    return true;
  }

  private boolean hasTranslatedSignal() {
    return SHUTDOWN_SIGNALS.stream()
        .filter(candidate -> candidate != signal)
        .anyMatch(
            candidate ->
                processes.wrappedServers().stream()
                    .anyMatch(server -> server.isAlive() && server.hasPendingSignal(candidate)));
  }
}
