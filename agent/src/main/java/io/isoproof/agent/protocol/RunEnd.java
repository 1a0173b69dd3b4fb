package io.isoproof.agent.protocol;

import io.isoproof.core.storage.RunCompletion;
import org.jspecify.annotations.Nullable;

/**
 * How a run ended on an agent.
 *
 * @param epoch the highest epoch that the agent had accepted
 * @param status the run's last status as JSON, with its outcome. Null if no coordinator sent one
 * @param completion of {@code status}
 */
public record RunEnd(
    String runId,
    long epoch,
    Kind kind,
    boolean leaveNodesRunning,
    @Nullable String status,
    RunCompletion completion) {
  /** Which coordinators can open the run again. One that is to resume it always can. */
  public enum Kind {
    /** The agent ended it, or a coordinator without an epoch. Any but a replaced one can. */
    INTERRUPTED,
    /** Its coordinator ended it without the verdict of a sealed history. A later epoch can. */
    UNSEALED,
    /** The agent has started another run since. None can. */
    SUPERSEDED,
    /** It has the verdict of a sealed history. None can. */
    FINISHED
  }

  /** Returns whether {@code request} may open the run again. */
  public boolean admits(AgentRequest.OpenRun request) {
    if (request.resumesEndedRun() && (request.epoch() == 0 || request.epoch() > epoch)) {
      return true;
    }
    return switch (kind) {
      case INTERRUPTED -> request.epoch() == 0 || request.epoch() >= epoch;
      case UNSEALED -> request.epoch() > epoch;
      case SUPERSEDED, FINISHED -> false;
    };
  }

  public RunEnd withKind(Kind newKind) {
    return new RunEnd(runId, epoch, newKind, leaveNodesRunning, status, completion);
  }

  /** Returns this end with the status of {@code earlier}, if it has none of its own. */
  public RunEnd inheritStatus(RunEnd earlier) {
    return status != null
        ? this
        : new RunEnd(runId, epoch, kind, leaveNodesRunning, earlier.status, earlier.completion);
  }
}
