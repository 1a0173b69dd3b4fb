package io.isoproof.run.log;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.transport.Json;
import io.isoproof.workload.WorkerCounts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A record of a coordinator's control stream, stored as JSON. Each {@code timeMillis} is the
 * coordinator's wall clock in milliseconds since 1970, and orders nothing.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(ControlRecord.CoordinatorStarted.class),
  @JsonSubTypes.Type(ControlRecord.Checkpoint.class),
  @JsonSubTypes.Type(ControlRecord.PhaseStarted.class),
  @JsonSubTypes.Type(ControlRecord.PlanResumed.class),
  @JsonSubTypes.Type(ControlRecord.FinalStopStarted.class),
  @JsonSubTypes.Type(ControlRecord.AnomalyAnnounced.class),
  @JsonSubTypes.Type(ControlRecord.AgentLocated.class),
  @JsonSubTypes.Type(ControlRecord.RecorderReplaced.class),
  @JsonSubTypes.Type(ControlRecord.WorkerAssigned.class),
  @JsonSubTypes.Type(ControlRecord.CountsRecorded.class),
  @JsonSubTypes.Type(ControlRecord.ActivityRecorded.class),
  @JsonSubTypes.Type(ControlRecord.ProcessExited.class),
  @JsonSubTypes.Type(ControlRecord.DatabaseInterrupted.class),
  @JsonSubTypes.Type(ControlRecord.LogsSearched.class),
  @JsonSubTypes.Type(ControlRecord.SweepEnded.class),
  @JsonSubTypes.Type(ControlRecord.IntentWithdrawn.class),
  @JsonSubTypes.Type(ControlRecord.RereadsEnded.class),
  @JsonSubTypes.Type(ControlRecord.RangesDigested.class),
  @JsonSubTypes.Type(ControlRecord.DurabilityUndecided.class),
  @JsonSubTypes.Type(ClusterSwept.class),
  @JsonSubTypes.Type(ConvergenceSampled.class),
  @JsonSubTypes.Type(MachineRecord.MachinesJoined.class),
  @JsonSubTypes.Type(MachineRecord.MachinesLost.class),
  @JsonSubTypes.Type(MachineRecord.MachinesLostAfterSeal.class),
  @JsonSubTypes.Type(ClusterStartEnded.class),
  @JsonSubTypes.Type(ServerDescribed.class),
  @JsonSubTypes.Type(FaultRecord.class),
  @JsonSubTypes.Type(VolumesChecked.class),
  @JsonSubTypes.Type(NodeChanged.class),
  @JsonSubTypes.Type(FaultSkipped.class),
  @JsonSubTypes.Type(LogMatched.class),
  @JsonSubTypes.Type(LogsRead.class),
  @JsonSubTypes.Type(MetricsSample.class)
})
public sealed interface ControlRecord
    permits ControlRecord.CoordinatorStarted,
        ControlRecord.Checkpoint,
        ControlRecord.PhaseStarted,
        ControlRecord.PlanResumed,
        ControlRecord.FinalStopStarted,
        ControlRecord.AnomalyAnnounced,
        ControlRecord.AgentLocated,
        ControlRecord.RecorderReplaced,
        ControlRecord.WorkerAssigned,
        ControlRecord.CountsRecorded,
        ControlRecord.ActivityRecorded,
        ControlRecord.ProcessExited,
        ControlRecord.DatabaseInterrupted,
        ControlRecord.LogsSearched,
        ControlRecord.SweepEnded,
        ControlRecord.IntentWithdrawn,
        ControlRecord.RereadsEnded,
        ControlRecord.RangesDigested,
        ControlRecord.DurabilityUndecided,
        ClusterSwept,
        ConvergenceSampled,
        MachineRecord,
        ClusterStartEnded,
        ServerDescribed,
        FaultRecord,
        VolumesChecked,
        NodeChanged,
        FaultSkipped,
        LogMatched,
        LogsRead,
        MetricsSample {

  /**
   * The first record of each control stream.
   *
   * @param faults the faults that this coordinator read after fencing its predecessors, except
   *     those whose heal a {@link Checkpoint} shows to be durable. The list replaces their records,
   *     whose unacknowledged tails may or may not reach the sealed history.
   * @param rulesVersion 0 if absent: the run keeps the outcome that its release's rules gave it
   */
  record CoordinatorStarted(
      long timeMillis,
      int epoch,
      String runId,
      TestConfiguration configuration,
      Placement placement,
      List<FaultRecord> faults,
      int rulesVersion)
      implements ControlRecord {
    public CoordinatorStarted(
        long timeMillis,
        int epoch,
        String runId,
        TestConfiguration configuration,
        Placement placement,
        List<FaultRecord> faults) {
      this(timeMillis, epoch, runId, configuration, placement, faults, /* rulesVersion= */ 1);
    }
  }

  /** A majority had acknowledged the stream's previous checkpoint, or else its first record. */
  record Checkpoint(long timeMillis) implements ControlRecord {}

  /**
   * A phase transition.
   *
   * @param reason why the previous phase ended early, or null if it ran to its end
   * @param requestedByUser whether a stop or fail-fast is that reason
   * @param elapsedMillis at the end of the workload, the monotonic time since its start
   * @param unreachableStreamIds at an early end, the worker streams whose processes may not learn
   *     of it
   */
  record PhaseStarted(
      long timeMillis,
      RunPhase phase,
      @Nullable String reason,
      boolean requestedByUser,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long elapsedMillis,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> unreachableStreamIds)
      implements ControlRecord {
    public PhaseStarted(
        long timeMillis,
        RunPhase phase,
        @Nullable String reason,
        boolean requestedByUser,
        @Nullable Long elapsedMillis) {
      this(timeMillis, phase, reason, requestedByUser, elapsedMillis, List.of());
    }

    public PhaseStarted(
        long timeMillis, RunPhase phase, @Nullable String reason, boolean requestedByUser) {
      this(timeMillis, phase, reason, requestedByUser, null);
    }

    public PhaseStarted(long timeMillis, RunPhase phase, @Nullable String reason) {
      this(timeMillis, phase, reason, false);
    }

    /** Histories of release 0.1.0 identify the user's request only by these reasons. */
    @JsonCreator
    static PhaseStarted decodeRecord(
        @JsonProperty("timeMillis") long timeMillis,
        @JsonProperty("phase") RunPhase phase,
        @JsonProperty("reason") @Nullable String reason,
        @JsonProperty("requestedByUser") @Nullable Boolean requestedByUser,
        @JsonProperty("elapsedMillis") @Nullable Long elapsedMillis,
        @JsonProperty("unreachableStreamIds") @Nullable List<Integer> unreachableStreamIds) {
      return new PhaseStarted(
          timeMillis,
          phase,
          reason,
          Objects.requireNonNullElse(
              requestedByUser,
              "a stop was requested".equals(reason)
                  || "an anomaly was proven, and fail-fast is set".equals(reason)),
          elapsedMillis,
          Objects.requireNonNullElse(unreachableStreamIds, List.of()));
    }
  }

  /**
   * A successor found no worker process with the workload's time, and resumed the plan at {@code
   * elapsedMillis}.
   *
   * @param formerStreamIds the worker streams that may have recorded later times on a former clock
   */
  record PlanResumed(long timeMillis, long elapsedMillis, List<Integer> formerStreamIds)
      implements ControlRecord {}

  /** Durable before any node is stopped for good. From here on, none is started or swept. */
  record FinalStopStarted(long timeMillis) implements ControlRecord {}

  /**
   * A live checker has proven an anomaly of {@code anomalyType}, so a successor seals the history
   * even if it cannot sweep. The verdict comes from the final check alone. An export carries one
   * for each proven type whose order it may lack.
   *
   * @param clusterIndex as in {@link AnnouncedAnomaly}
   */
  record AnomalyAnnounced(
      long timeMillis,
      String anomalyType,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer clusterIndex)
      implements ControlRecord {
    public AnomalyAnnounced(long timeMillis, String anomalyType) {
      this(timeMillis, anomalyType, null);
    }
  }

  /** An agent's directory, logged before its first fault for the undo command of a stuck one. */
  record AgentLocated(long timeMillis, String agent, String directory) implements ControlRecord {}

  /** A recorder moved to {@code location}, because its machine was lost. */
  record RecorderReplaced(long timeMillis, Placement.Location location) implements ControlRecord {}

  /**
   * Reserves a stream for a new incarnation of a worker process, before that process starts.
   *
   * @param previousRecordedCount the acknowledged completions that the previous incarnation
   *     reported
   */
  record WorkerAssigned(
      long timeMillis, int processIndex, int streamId, String agent, long previousRecordedCount)
      implements ControlRecord {}

  /** A record that the worker process with {@code streamId} wrote to its own stream. */
  record CountsRecorded(int streamId, WorkerCounts counts) implements ControlRecord {}

  /** What earlier releases recorded instead of {@link CountsRecorded}. */
  record ActivityRecorded(int streamId, WorkerActivity activity) implements ControlRecord {}

  /**
   * A process exited, or its agent became unreachable, and no fault of the schedule caused it.
   *
   * @param hung whether the coordinator stopped the process because it hung
   * @param normal whether it is a node's exit that fails no health check. A node's exit is logged
   *     as a {@link NodeChanged}, except by earlier releases.
   * @param eventId as in {@link NodeChanged}
   */
  record ProcessExited(
      long timeMillis,
      TargetRole role,
      String name,
      String agent,
      String reason,
      boolean hung,
      boolean normal,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long eventId)
      implements ControlRecord {
    public ProcessExited(
        long timeMillis,
        TargetRole role,
        String name,
        String agent,
        String reason,
        boolean hung,
        boolean normal) {
      this(timeMillis, role, name, agent, reason, hung, normal, null);
    }

    public ProcessExited(
        long timeMillis, TargetRole role, String name, String agent, String reason) {
      this(timeMillis, role, name, agent, reason, false, false);
    }
  }

  /** What earlier releases logged instead of a {@link NodeChanged} to state STOPPED. */
  record DatabaseInterrupted(long timeMillis, List<String> stoppedNodes) implements ControlRecord {}

  /**
   * What earlier releases logged instead of {@link LogMatched} and {@link LogsRead}.
   *
   * @param nodeCount the nodes that were searched
   * @param failures each node's name and its first matching line
   * @param errors for each node whose logs could not be searched, the reason
   */
  record LogsSearched(long timeMillis, int nodeCount, List<String> failures, List<String> errors)
      implements ControlRecord {
    public LogsSearched {
      errors = Objects.requireNonNullElse(errors, List.of());
    }
  }

  /**
   * The end of the final sweep in a history of an earlier release.
   *
   * @param failure why the sweep is incomplete, or null if it read every key
   */
  record SweepEnded(long timeMillis, long durationMillis, @Nullable String failure)
      implements ControlRecord {}

  /** Occurs only in stored histories. The checker reads its digests itself. */
  record RangesDigested(long timeMillis) implements ControlRecord {}

  /** Cancels the intent of a fault that was logged ahead of its start, and never started. */
  record IntentWithdrawn(long timeMillis, int faultId) implements ControlRecord {}

  /**
   * The end of the rereads in a history of an earlier release.
   *
   * @param failure why the rereads are incomplete, or null if what is still missing is lost
   */
  record RereadsEnded(long timeMillis, long durationMillis, @Nullable String failure)
      implements ControlRecord {}

  /**
   * What an export carries instead of its run's log, if that log limits the verdict on durability.
   *
   * @param sweepFailure a sentence on why the history cannot be valid
   */
  record DurabilityUndecided(@Nullable String sweepFailure) implements ControlRecord {}

  default String encodeJson() {
    try {
      return Json.MAPPER.writeValueAsString(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ControlRecord decodeJson(String json) {
    try {
      return Json.MAPPER.readValue(json, ControlRecord.class);
    } catch (IOException e) {
      throw new UncheckedIOException("Invalid control record: " + e.getMessage(), e);
    }
  }
}
