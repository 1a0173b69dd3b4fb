package io.isoproof.run.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One step of a {@link NodeTimeline}.
 *
 * @param elapsedMillis when the node entered {@code state}, on the axis of {@link
 *     MetricsSample#elapsedMillis}. It is 0 before the workload.
 * @param eventId identifies the node's entry in its agent's journal, which several coordinators may
 *     log; null for a coordinator's own observation
 * @param reason a predicate whose subject is the node, such as "exited with code 139"
 * @param failed whether the node ended as no correct one does
 * @param dataLost whether the node's directory is not this run's, so that it stays down
 * @param stopUnobserved whether the server ended, and the evidence for {@code failed} is missing
 * @param agentClockMillis for {@link NodeState#UNOBSERVED}, the time of {@code elapsedMillis} on
 *     the clock of the agent's journal. Null if that is unknown, and for other states.
 * @param declarable whether the change is {@code failed} only because the plugin does not declare
 *     that exit normal
 * @param limitation for {@link NodeState#UP}, a predicate that says which of the node's exits or
 *     exit codes cannot be judged; null if all can
 * @param version the version that an upgrade gave to the server which became ready or exited
 */
public record NodeChanged(
    long timeMillis,
    long elapsedMillis,
    String node,
    String agent,
    NodeState state,
    @Nullable Long eventId,
    String reason,
    boolean failed,
    boolean dataLost,
    boolean stopUnobserved,
    @Nullable Long agentClockMillis,
    boolean declarable,
    @Nullable String limitation,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String version)
    implements ControlRecord {
  public NodeChanged(
      long timeMillis,
      long elapsedMillis,
      String node,
      String agent,
      NodeState state,
      @Nullable Long eventId,
      String reason,
      boolean failed,
      boolean dataLost) {
    this(
        timeMillis,
        elapsedMillis,
        node,
        agent,
        state,
        eventId,
        reason,
        failed,
        dataLost,
        false,
        null,
        false,
        null,
        null);
  }

  /** Returns whether the node's server ended on its own or abnormally. */
  public boolean describesExit() {
    return failed || state == NodeState.EXITED;
  }
}
