package io.isoproof.agent.service;

import io.isoproof.agent.fault.Fault.ProcessFault;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalInt;

/**
 * The side effects on one named process. Each applies to its latest incarnation, with all of its
 * descendants. Calls that change the process are serialized, except {@link #writeMessage}.
 */
public interface ProcessControl {
  /** Stores {@code record} durably, with what a restarted agent needs to find the incarnation. */
  void writeRecord(ProcessRecord record) throws IOException;

  /**
   * Starts a new incarnation.
   *
   * @param firstStart whether a node's data is initialized
   * @param onCreated is run once the incarnation exists, if possible before its program runs
   */
  void launchProcess(StartProcess request, boolean firstStart, Runnable onCreated)
      throws IOException;

  boolean isAlive();

  /**
   * Returns whether a node's server has exited without the wrapper that started it. Call it
   * periodically. It is true until {@link #forgetServerExit}.
   */
  boolean pollServerExit();

  void forgetServerExit();

  /** Returns whether the process exits within {@code timeout}. */
  boolean awaitExit(Duration timeout) throws IOException;

  /** Returns whether this agent incarnation started the process, and so holds its pipes. */
  boolean hasPipes();

  /** Writes {@code message} as a JSON line to the standard input. */
  void writeMessage(Object message) throws IOException;

  /** Fails unless signals to this process reach whatever serves the port of its node. */
  void confirmServer() throws IOException;

  /** Requests a clean exit, then kills what remains. Returns whether the exit was clean. */
  boolean stopProcess(Role role, Duration timeout, Runnable onExitRequested) throws IOException;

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

  /** Returns the code of the exited process, which only its parent can know. */
  OptionalInt awaitExitCode() throws IOException;

  /** Describes the exit, with the end of the log. */
  String describeExit(OptionalInt exitCode);

  /** Returns {@link ProcessRecord#createStatus} with the current measurements. */
  ProcessStatus describeProcess(ProcessRecord record);
}
