package io.isoproof.agent.protocol;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.storage.RunCompletion;
import io.isoproof.recorder.ClockFault;
import io.isoproof.transport.Request;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's request to an agent. Every request is idempotent. {@link OpenRun} binds the
 * connection to a run and an epoch, which each {@link RunRequest} then acts under.
 */
public sealed interface AgentRequest<R> extends Request<R> {
  /** Returns the agent's current description. */
  record Describe() implements AgentRequest<AgentDescription> {}

  /**
   * Starts or rejoins a run. Send it on each new connection, and again when the epoch rises. Fails
   * if the agent serves another run, has accepted a higher epoch, or has a {@link RunEnd} that does
   * not admit the request. A request that fails changes nothing.
   *
   * @param epoch 0 until the recorders have granted one. The agent accepts 0 only while no other
   *     coordinator of the run is connected
   * @param reportIntervalSeconds the time between reports while no process changes its state
   * @param resumesEndedRun whether the sender was started to finish or clean up an ended run
   */
  record OpenRun(RunAssignment run, long epoch, int reportIntervalSeconds, boolean resumesEndedRun)
      implements AgentRequest<AgentStatus> {
    public OpenRun {
      reportIntervalSeconds = Math.max(1, reportIntervalSeconds);
    }

    public OpenRun(RunAssignment run, long epoch) {
      this(run, epoch, 1, false);
    }
  }

  /** Returns how run {@code runId} ended on the agent, or null if it is active or unknown. */
  record GetRunEnd(String runId) implements AgentRequest<RunEnd> {}

  /** Ends a run whose {@code end} the agent has missed, unless that run has been resumed since. */
  record AdoptRunEnd(RunEnd end) implements AgentRequest<Void> {}

  /**
   * Acts as {@link EndRun} on an active run, and on what an ended one has left. Unlike {@link
   * OpenRun}, it affects no other run. Fails with {@code STALE_EPOCH} while another coordinator of
   * the run is connected.
   *
   * @param run has the secrets to redact, unless the agent still knows them
   */
  record CleanUpRun(RunAssignment run, boolean leaveNodesRunning)
      implements AgentRequest<List<FaultStatus>> {}

  /**
   * Lists the regular files under {@code path}, recursively. Needs no {@link OpenRun} if the run
   * has ended. The run's end redacts the nodes' logs, so until then a list that includes one is
   * refused.
   *
   * @param path relative to the run directory, such as {@code logs} or {@code recorders}
   */
  record ListFiles(String runId, String path) implements AgentRequest<List<RunFile>> {}

  /** Returns at most {@link #MAX_LENGTH} bytes of a listed file, and none at its end. */
  record ReadFile(String runId, String path, long offset) implements AgentRequest<byte[]> {
    public static final int MAX_LENGTH = 4 << 20;
  }

  /** Has no effect. */
  record Ping() implements AgentRequest<Void> {}

  /** A request of the root of a run with cells. It needs no {@link OpenRun}. */
  sealed interface CellRequest<R> extends AgentRequest<R> {}

  /**
   * Makes the agent store {@code cell} and dial its coordinators, until it leaves that cell, joins
   * another or opens another run. Fails if another run is using the agent.
   */
  record JoinCell(CellAssignment cell) implements CellRequest<Void> {}

  /**
   * Starts or resumes the coordinator of the agent's cell, unless it is running.
   *
   * @param manifest the run to start or resume. The agent replaces its paths with its own
   * @param secrets the options of scope SECRET, which are never stored
   * @param finishRequested whether the workload is to end at once, as for {@code isoproof heal}
   */
  record StartCoordinator(
      String runId, JsonNode manifest, Map<String, String> secrets, boolean finishRequested)
      implements CellRequest<Void> {
    @Override
    public String toString() {
      return "StartCoordinator[runId=" + runId + "]";
    }
  }

  /**
   * Makes an agent of the cell with {@code runId} also dial those {@code addresses} that are new.
   */
  record AddCoordinators(String runId, List<String> addresses) implements CellRequest<Void> {}

  /**
   * Is passed on to the cell's connected coordinators, which end the workload.
   *
   * @param byUser false if the run's processes died, so that the cell is judged on its whole plan
   */
  record RelayStop(String runId, boolean byUser) implements CellRequest<Void> {}

  /** Returns what is new since the sender's last {@link CoordinatorState} of that run. */
  record GetCoordinatorState(String runId, long logOffset, int manifestHashCode)
      implements CellRequest<CoordinatorState> {}

  /**
   * Kills the cell's coordinator, and acts as {@link EndRun} without keeping nodes or deleting
   * data.
   *
   * @param secrets the secret options, without which the agent deletes the logs that need redaction
   */
  record EndCellRun(String runId, Map<String, String> secrets)
      implements CellRequest<List<FaultStatus>> {
    @Override
    public String toString() {
      return "EndCellRun[runId=" + runId + "]";
    }
  }

  /** Kills the cell's coordinator, and stops dialing the cell. */
  record LeaveCell(String runId) implements CellRequest<Void> {}

  /** A request that needs an open run. */
  sealed interface RunRequest<R> extends AgentRequest<R> {}

  /** Returns the state of the run's processes and faults. */
  record GetStatus() implements RunRequest<AgentStatus> {}

  /**
   * Starts a process, unless one of that name is running or a fault keeps it down. The reply does
   * not wait for readiness. Its output goes to {@code logs/NAME.log}.
   */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(StartNode.class),
    @JsonSubTypes.Type(StartRecorder.class),
    @JsonSubTypes.Type(StartWorker.class),
    @JsonSubTypes.Type(StartChecker.class)
  })
  sealed interface StartProcess extends RunRequest<ProcessStatus> {
    /** Returns the process's name, which is unique in the run across all roles. */
    String name();

    default Role role() {
      return switch (this) {
        case StartNode _ -> Role.NODE;
        case StartRecorder _ -> Role.RECORDER;
        case StartWorker _ -> Role.WORKER;
        case StartChecker _ -> Role.CHECKER;
      };
    }
  }

  /**
   * Starts the cluster's node {@code name} in {@code nodes/NAME}, and initializes it once.
   *
   * @param hasData whether the node has been ready. The request then fails with {@code DATA_LOST}
   *     unless its directory is still this run's: it would rejoin without the writes that it
   *     acknowledged, and the verdict would blame the database for their loss.
   */
  record StartNode(String name, boolean hasData) implements StartProcess {
    public StartNode(String name) {
      this(name, false);
    }
  }

  /**
   * Journals that the incarnation {@code pid} of a node has passed the plugin's readiness check.
   * Fails if another process serves the node's port.
   */
  record MarkReady(String name, long pid) implements RunRequest<Void> {}

  /** Makes all that has been written to the volume of node {@code name} durable. */
  record SyncVolume(String name) implements RunRequest<Void> {}

  /**
   * Returns a stuck status if the run's end could not release the volume of the stopped node {@code
   * name}, and otherwise null.
   */
  record CheckVolumeRelease(String name) implements RunRequest<FaultStatus> {}

  /** Removes an entry that the run log holds from the journal of process {@code name}. */
  record AcknowledgeEvent(String name, long eventId) implements RunRequest<Void> {}

  /** Makes the agent report at once. */
  record RequestReport() implements RunRequest<Void> {}

  /** Announces replaced recorders, for the processes and faults that start from now on. */
  record PlaceRecorders(List<String> addresses) implements RunRequest<Void> {}

  /**
   * Starts a recorder in {@code recorders/NAME}. The agent restarts it whenever it exits.
   *
   * @param addresses the placement that puts the recorder on this agent. Restarts use the same, so
   *     a replaced recorder never starts under its replacement's epoch
   */
  record StartRecorder(
      String name, int index, List<String> addresses, long maxBytes, ClockFault clockFault)
      implements StartProcess {}

  /**
   * Starts a worker process.
   *
   * @param isReader whether it only reads one of this agent's nodes for the final sweep, which is
   *     part of the role {@code node}
   */
  record StartWorker(String name, WorkerParameters parameters, boolean isReader)
      implements StartProcess {
    public StartWorker(String name, WorkerParameters parameters) {
      this(name, parameters, false);
    }
  }

  /**
   * Starts {@code isoproof follow RUN_DIRECTORY} with {@code configuration} as its first input
   * line. Its JSON output lines are relayed in reports.
   */
  record StartChecker(String name, JsonNode configuration) implements StartProcess {}

  /** Writes a line to a worker process's standard input. */
  record SendToWorker(String name, WorkerRequest request) implements RunRequest<Void> {}

  /** Writes a line to a checker process's standard input. */
  record SendToChecker(String name, JsonNode message) implements RunRequest<Void> {}

  /** Reads the followed logs to their present end, for at most about {@code timeout}. */
  record ReadLogs(Duration timeout) implements RunRequest<List<LogStatus>> {}

  /** A call that an agent makes for the coordinator, over the routes of its own machine. */
  sealed interface DelegatedCall extends RunRequest<Boolean> {}

  /**
   * Returns whether a machine of the run's fleet answers an attempt to connect, at least with a
   * reset. No data is sent. In case a firewall filters {@code port}, that of a node on {@code host}
   * is tried next. The agent cannot verify {@code host}: a machine with only workers or a checker
   * is not in its assignment, and may join at any time.
   */
  record ProbeMachine(String host, int port) implements DelegatedCall {
    /** For each of the two ports. It leaves time for one retransmission. */
    public static final Duration PORT_TIMEOUT = Duration.ofMillis(1_500);
  }

  /** Returns whether the plugin finds the run's node {@code name} ready. */
  record CheckReadiness(String name) implements DelegatedCall {}

  /**
   * Returns whether the own copy of node {@code name} shows an append that follows the first such
   * request for the fault.
   */
  record CheckRejoin(String name, long faultId) implements DelegatedCall {}

  /** Has the plugin set up one cluster. Returns true, or fails. */
  record SetUpCluster(int clusterIndex, boolean requiresOnePrimary) implements DelegatedCall {}

  /** Stops a process cleanly, and kills it after {@code timeout}. It is not restarted. */
  record StopProcess(String name, Duration timeout) implements RunRequest<Void> {}

  /** Announces an {@link ApplyFault}, so that it takes less time. Has no effect and is optional. */
  record PrepareFault(Fault fault) implements RunRequest<Void> {}

  /**
   * Applies a fault, which the agent heals by itself after {@code lease}.
   *
   * @param faultId not negative, and unique in the run across epochs
   */
  record ApplyFault(long faultId, Fault fault, Duration lease) implements RunRequest<FaultStatus> {
    public ApplyFault {
      if (faultId < 0 || lease.toMillis() <= 0) {
        throw new IllegalArgumentException(
            "Expected faultId >= 0 and a positive lease, but got " + faultId + " and " + lease);
      }
    }
  }

  /** Heals a fault, and rejects any later request to apply it. */
  record HealFault(long faultId) implements RunRequest<FaultStatus> {}

  /** Heals every applied or stuck fault, and returns their statuses. */
  record HealAllFaults() implements RunRequest<List<FaultStatus>> {}

  /**
   * Heals all faults, stops the processes, copies the nodes' log files to {@code logs}, and frees
   * the agent for another run. Returns the statuses of the faults that were still active.
   *
   * @param deleteNodeData deletes {@code nodes/NAME} of each stopped node
   * @param status as in {@link RunEnd}, which the agent stores first
   * @param completion {@link RunCompletion#UNFINISHED} unless {@code status} has the verdict of a
   *     sealed history
   */
  record EndRun(
      boolean leaveNodesRunning,
      boolean deleteNodeData,
      @Nullable String status,
      RunCompletion completion)
      implements RunRequest<List<FaultStatus>> {
    public EndRun(boolean leaveNodesRunning, boolean deleteNodeData) {
      this(leaveNodesRunning, deleteNodeData, null, RunCompletion.UNFINISHED);
    }
  }
}
