package io.isoproof.agent.service;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.NetworkFaults;
import io.isoproof.agent.fault.UndoLog;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.LogStatus;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.api.FaultType;
import io.isoproof.core.config.RunAssignment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** The files, processes and network of one run on an {@link AgentHost}. */
public interface RunHost {
  /** Returns the assignment without local and secret options. */
  RunAssignment getAssignment();

  /** Keeps the secret options of {@code assignment} in memory, if it has any. */
  void acceptSecrets(RunAssignment assignment);

  /** Adds the replacements in {@code addresses} to the assignment, and stores it. */
  void mergeRecorders(List<String> addresses);

  UndoLog getUndoLog();

  NetworkFaults getNetworkFaults();

  Optional<FaultType> findFaultType(String kind);

  /** Only the kinds of fault that a plugin or the user defines need it. */
  default FaultTargets getFaultTargets() {
    throw new UnsupportedOperationException("this host has only the built-in kinds of fault");
  }

  /** Gives each running and later step of a custom fault only a few seconds. */
  default void shortenFaultSteps() {}

  /** Returns why a kind of fault in the schedule cannot be applied to {@code node}. */
  default Optional<String> findFaultProblem(String node) {
    return Optional.empty();
  }

  /**
   * Returns the voters of the cluster of {@code node} without {@code removedNodes}, and fails
   * unless they are a majority.
   */
  default List<String> listRemainingVoters(String node, List<String> removedNodes)
      throws IOException {
    throw new IOException("this host has no database");
  }

  /** Commits an append for the stopped {@code node}, and waits until all {@code voters} have it. */
  default void awaitReplication(long faultId, String node, List<String> voters) throws IOException {
    throw new IOException("this host has no database");
  }

  /** Returns the last record that {@link ProcessControl#writeRecord} stored for each process. */
  List<ProcessRecord> readProcessRecords() throws IOException;

  /**
   * Returns the services that an earlier agent incarnation was starting. They may lack a record.
   */
  default List<String> listInterruptedStarts() throws IOException {
    return List.of();
  }

  /**
   * Kills the initialization commands of earlier agent incarnations, and the nodes whose record
   * could not be written. Returns the names of those nodes.
   */
  default Set<String> killUnrecordedProcesses() throws IOException {
    return Set.of();
  }

  /**
   * Makes each {@link ProcessControl#launchProcess} that waits for an initialization command fail.
   */
  default void abortInitializations() throws IOException {}

  /** Kills the processes that initialization commands have left running. */
  default void killInitializationDaemons() throws IOException {}

  /**
   * Returns the control of process {@code name}, attached to the incarnation of its stored record.
   *
   * @param lineConsumer receives the output lines of a worker or checker process
   */
  ProcessControl openProcess(String name, Consumer<String> lineConsumer) throws IOException;

  /** Adds the agent's own process and the machine's measurements to the arguments. */
  AgentStatus createStatus(List<ProcessStatus> processes, List<FaultStatus> activeFaults);

  /** Serves {@code call}, which may block for long. */
  boolean executeCall(AgentRequest.DelegatedCall call) throws IOException;

  /** Kills the agent's process, and does not return. */
  void killAgent();

  /** Reads the new lines of the nodes' logs, and returns whether they have a new match. */
  default boolean pollLogs() {
    return false;
  }

  /** Reads each followed node's logs to their present end, for at most about {@code timeout}. */
  List<LogStatus> readRemainingLogs(Duration timeout);

  /** Collects the log files of the named nodes, then optionally deletes their data. */
  void archiveNodes(List<String> names, boolean deleteData);

  /**
   * Unmounts the volumes of the stopped nodes, and returns a stuck status if a loop device remains.
   *
   * @param mayResume whether the nodes may start again, and so keep their reserved space
   */
  default Optional<FaultStatus> releaseVolumes(boolean mayResume) {
    return Optional.empty();
  }

  /**
   * Records the end of the run.
   *
   * @param needsCleanup whether a process or a fault may remain, so that the run stays stored
   */
  void releaseRun(boolean needsCleanup) throws IOException;

  /** Counts the run as finished, and deletes the earlier runs that thereby expire. */
  default void applyRetention() throws IOException {}

  /** Deletes the stopped recorders' shared memory, on a host that has any. */
  default void deleteWatermarks() throws IOException {}
}
