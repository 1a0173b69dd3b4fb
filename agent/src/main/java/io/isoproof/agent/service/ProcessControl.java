package io.isoproof.agent.service;

import io.isoproof.agent.fault.Fault.ProcessFault;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * The side effects on one named process. Each applies to its latest incarnation, with all of its
 * descendants. Calls that change the process are serialized, except {@link #writeMessage} and
 * {@link #abortStart}.
 */
public interface ProcessControl {
  /**
   * How a process reacted to a stop request.
   *
   * @param timedOut whether it had to be killed
   * @param abnormalExitCode a node's exit code, unless that is 0 or 128 plus the stop signal
   * @param unobserved whether the evidence for a clean stop is missing, such as the exit code of a
   *     node that has one
   */
  record StopResult(boolean timedOut, OptionalInt abnormalExitCode, boolean unobserved) {
    public StopResult(boolean timedOut, OptionalInt abnormalExitCode) {
      this(timedOut, abnormalExitCode, false);
    }
  }

  /** What listens on a node's port, compared with the previous poll that found a listener. */
  enum ListenerState {
    ABSENT,
    LISTENING,
    /** The earlier server has exited, not cleanly as far as is known, and another one listens. */
    REPLACED
  }

  /** The start of a service has failed, and has left no server. */
  final class ServerMissingException extends IOException {
    private static final long serialVersionUID = 1;

    public ServerMissingException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Stores {@code record} durably, with what a restarted agent needs to find the incarnation. */
  void writeRecord(ProcessRecord record) throws IOException;

  /**
   * Starts a new incarnation. Fails if another process listens on a node's port.
   *
   * @param firstStart whether a node's data is initialized
   * @param onCreated is run once the incarnation exists, if possible before its program runs
   */
  void launchProcess(StartProcess request, boolean firstStart, Runnable onCreated)
      throws IOException;

  /** Makes a {@link #launchProcess} that waits for a start command fail. Never waits for it. */
  default void abortStart() throws IOException {}

  /**
   * Returns whether an earlier agent incarnation died during a start command. Ask before a launch.
   */
  default boolean hasInterruptedStart() {
    return false;
  }

  /** Waits for that command, and adopts its server or else kills what it left. */
  default void completeInterruptedStart(Runnable onCreated) throws IOException {}

  boolean isAlive();

  /**
   * Notes that the node has passed a readiness check: its directory is now this run's, and the
   * processes on its port are its server. Fails if those are not this incarnation's.
   */
  void markReady() throws IOException;

  /** Returns whether the node runs, and nothing listens on its port. */
  default boolean isPortClosed() {
    return isAlive();
  }

  /** Returns a function that polls the port of the node's latest incarnation. */
  default Supplier<ListenerState> watchListener() {
    return () -> ListenerState.ABSENT;
  }

  /** Returns whether the node's directory is still the one of the last {@link #markReady}. */
  boolean hasRunDirectory();

  /**
   * Returns whether the server of the last {@link #markReady} has exited without the wrapper that
   * started it. Call it periodically.
   */
  boolean pollServerExit();

  /** Returns whether the exited node was killed together with the harness, as in a reboot. */
  boolean hasDiedWithMachine() throws IOException;

  /** Returns whether the process exits within {@code timeout}. */
  boolean awaitExit(Duration timeout) throws IOException;

  /**
   * Continues an interrupted {@link #stopProcess} of a wrapped server, once that has exited.
   * Returns empty, and sends no signal, unless it exits within {@code timeout} with a known code.
   */
  default Optional<StopResult> continueStop(Duration timeout) throws IOException {
    return Optional.empty();
  }

  /**
   * Returns whether a stop is clean only with a wrapped server's own exit code, which is lost if
   * {@link #continueStop} has returned empty.
   */
  default boolean needsServerExitCode() {
    return false;
  }

  /** Returns whether this agent incarnation started the process, and so holds its pipes. */
  boolean hasPipes();

  /** Writes {@code message} as a JSON line to the standard input. */
  void writeMessage(Object message) throws IOException;

  /** Fails unless signals to this process reach whatever serves the port of its node. */
  void confirmServer() throws IOException;

  /** Returns how long the plugin lets a requested stop take. */
  Duration getStopTimeout();

  /** Requests a clean exit, then kills what remains. */
  StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested) throws IOException;

  /** Returns the number of killed processes, after they have exited. */
  int killProcess(Runnable onSignalled) throws IOException;

  /** Returns the number of suspended processes. */
  int suspendProcess() throws IOException;

  void resumeProcess() throws IOException;

  /** Shifts the wall clock of a node, and returns the evidence. */
  String applyClockOffset(long faultId, long offsetMillis) throws IOException;

  /** Removes the offset of {@code faultId}, if it exists, and returns the evidence. */
  String removeClockOffset(long faultId) throws IOException;

  /** Returns the shell command with which an operator can undo {@code fault} on this process. */
  String formatUndoCommand(ProcessFault fault);

  /** Returns the code of the exited process, unless its parent has died or is a service manager. */
  OptionalInt awaitExitCode() throws IOException;

  /** Returns the end of the latest incarnation's output, without secrets. */
  String readLastOutput();

  /** Returns {@link ProcessRecord#createStatus} with the current measurements and redactions. */
  ProcessStatus describeProcess(ProcessRecord record);
}
