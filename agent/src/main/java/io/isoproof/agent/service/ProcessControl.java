package io.isoproof.agent.service;

import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.volume.NodeVolume;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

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

  /**
   * Whether the main process of a ready node is as declared.
   *
   * @param violation why it is not, with the fix
   * @param hasForeignServer whether a process outside the node owns its port
   * @param limitation as in {@link io.isoproof.agent.protocol.ProcessEvent}
   */
  record MainProcessStatus(
      @Nullable String violation, boolean hasForeignServer, @Nullable String limitation) {
    public static final MainProcessStatus CONFIRMED = new MainProcessStatus(null, false, null);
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

  /** Begins the slow part of the next launch, while a fault keeps the process down. */
  default void prepareRestart() {}

  /** Undoes {@link #prepareRestart}. */
  default void cancelRestart() throws IOException {}

  /** Makes a {@link #launchProcess} that waits for a start command fail. Never waits for it. */
  default void abortStart() throws IOException {}

  /**
   * Returns whether an earlier agent incarnation died between the start of a node's command and the
   * launch's record. Ask before a launch.
   */
  default boolean hasInterruptedStart() {
    return false;
  }

  /** Waits for a service's start command, and adopts the server or else kills what it left. */
  default void completeInterruptedStart(Runnable onCreated) throws IOException {}

  boolean isAlive();

  /** Call it when the node has passed a readiness check. */
  default MainProcessStatus checkMainProcess() {
    return MainProcessStatus.CONFIRMED;
  }

  /** Notes that the node has passed a readiness check, so that its directory is now this run's. */
  void markReady() throws IOException;

  /** Returns whether the node's monitor has been killed before the main process has exited. */
  default boolean isMonitorKilled() {
    return false;
  }

  /** Returns whether the node's directory is still the one of the last {@link #markReady}. */
  boolean hasRunDirectory();

  /** Returns the volume that holds the node's directory. */
  default NodeVolume getVolume() throws IOException {
    throw new IOException("it has no volume");
  }

  /** Fails if the node has a volume, and has an undeclared file outside it open for writing. */
  default void requireFilesOnVolume() throws IOException {}

  /** Makes all that has been written to the node's volume durable, if it has one. */
  default void syncVolume() throws IOException {}

  /**
   * Empties the directory of a node that is down, and returns the evidence. The next launch
   * completes an erasure that was interrupted.
   */
  default String eraseData() throws IOException {
    throw new IOException("it is no node");
  }

  /** Returns whether the node has not been ready since {@link #eraseData}. */
  default boolean isRebuildingData() {
    return false;
  }

  /** Returns whether the node's own files have left little space on its volume. */
  default boolean hasFullVolume() {
    return false;
  }

  /** Searches the lines that the node has logged so far. */
  default void readLogs() {}

  /** Sets whether the lines that are searched from now on can report a crash. */
  default void setCrashReportsIgnored(boolean ignored) {}

  /** Returns whether the exited node was killed together with the harness, as in a reboot. */
  boolean wasTerminatedByReboot() throws IOException;

  /** Returns whether the process exits within {@code timeout}. */
  boolean awaitExit(Duration timeout) throws IOException;

  /** Returns whether this agent incarnation started the process, and so holds its pipes. */
  boolean hasPipes();

  /** Writes {@code message} as a JSON line to the standard input. */
  void writeMessage(Object message) throws IOException;

  /** Fails unless signals to this process reach whatever serves the port of its node. */
  void confirmServer() throws IOException;

  /** Returns how long the plugin lets a requested stop take. */
  Duration getStopTimeout();

  /**
   * Requests a clean exit, then kills what remains. For a node, a repeated call continues the same
   * stop, also in a later agent incarnation.
   */
  StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested) throws IOException;

  /** Returns the number of killed processes, after they have exited. */
  int killProcess(Runnable onSignalled) throws IOException;

  /** Returns the number of suspended processes. */
  int suspendProcess() throws IOException;

  void resumeProcess() throws IOException;

  /** Describes a process that runs although {@link #suspendProcess} has suspended it. */
  default Optional<String> findResumedProcess() {
    return Optional.empty();
  }

  /** Describes a server that an outside manager has started on the port of a node that is down. */
  default Optional<String> findRestartedServer() {
    return Optional.empty();
  }

  /** Describes why a node no longer has the offset of the latest {@link #applyClockOffset}. */
  default Optional<String> findLostClockOffset() {
    return Optional.empty();
  }

  /** Shifts the wall clock of a node, and returns the evidence. */
  String applyClockOffset(long faultId, long offsetMillis) throws IOException;

  /** Removes the offset of {@code faultId}, if it exists, and returns the evidence. */
  String removeClockOffset(long faultId) throws IOException;

  /** Returns the shell command with which an operator can remove every clock offset. */
  default String formatClockResetCommand() {
    return formatHealCommand();
  }

  /** Returns the shell command with which an operator can undo {@link #suspendProcess}. */
  default String formatResumeCommand() {
    return formatHealCommand();
  }

  /** Returns the shell command with which an operator can heal every fault of the machine. */
  String formatHealCommand();

  /**
   * Returns the code of the exited process, unless its parent has died or is no part of the run.
   */
  OptionalInt awaitExitCode() throws IOException;

  /** Returns the end of the latest incarnation's output, without secrets. */
  String readLastOutput();

  /** Durably makes each later start of a node use {@code version}. */
  default void setUpgradedVersion(String version) throws IOException {
    throw new IOException("only a node has a version");
  }

  default Optional<String> findUpgradedVersion() {
    return Optional.empty();
  }

  /** Returns {@link ProcessRecord#createStatus} with the current measurements and redactions. */
  ProcessStatus describeProcess(ProcessRecord record);
}
