package io.isoproof.run.log;

import io.isoproof.run.schedule.FaultSpecification;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one fault. Each transition logs the whole record. Times are the coordinator's wall
 * clock in milliseconds since 1970.
 *
 * @param id the fault's position in the schedule, from 1
 * @param specification the fault, with its targets resolved
 * @param agents the agents that are asked to apply it
 * @param latenessMillis the time from the scheduled start until the last agent's confirmation
 * @param timing null unless an agent confirmed an effect, and in the oldest histories
 * @param effective whether an agent confirmed an effect
 * @param detail why the fault had no effect or only a partial one, or why it is stuck
 * @param undoCommand for a stuck fault, the command that undoes it; null if it is undone, but a
 *     node is not ready again
 */
public record FaultRecord(
    int id,
    FaultSpecification specification,
    List<String> agents,
    FaultState state,
    long intendedAtMillis,
    @Nullable Long appliedAtMillis,
    @Nullable Long healedAtMillis,
    long latenessMillis,
    @Nullable Timing timing,
    boolean effective,
    @Nullable String detail,
    @Nullable String undoCommand)
    implements ControlRecord {

  /**
   * The steps before a fault's confirmation. Each lateness is the time from the scheduled start.
   *
   * @param requestLatenessMillis until the intent was durable and the requests were sent
   * @param applicationLatenessMillis until the last agent had sent its signals or installed its
   *     rules. An upper bound, because it includes the delivery of that agent's reply.
   */
  public record Timing(
      long scheduledAtMillis, long requestLatenessMillis, long applicationLatenessMillis) {}

  public static FaultRecord createIntent(
      int id, FaultSpecification specification, List<String> agents, long timeMillis) {
    return new FaultRecord(
        id,
        specification,
        agents,
        FaultState.INTENDED,
        timeMillis,
        null,
        null,
        0,
        null,
        false,
        null,
        null);
  }

  public FaultRecord toApplied(
      long timeMillis,
      long newLatenessMillis,
      @Nullable Timing newTiming,
      boolean hadEffect,
      @Nullable String newDetail) {
    return new FaultRecord(
        id,
        specification,
        agents,
        FaultState.APPLIED,
        intendedAtMillis,
        timeMillis,
        null,
        newLatenessMillis,
        newTiming,
        hadEffect,
        newDetail,
        null);
  }

  public FaultRecord toHealed(long timeMillis) {
    return new FaultRecord(
        id,
        specification,
        agents,
        FaultState.HEALED,
        intendedAtMillis,
        appliedAtMillis,
        timeMillis,
        latenessMillis,
        timing,
        effective,
        state == FaultState.STUCK ? null : detail,
        null);
  }

  public FaultRecord toStuck(String reason, @Nullable String command) {
    return new FaultRecord(
        id,
        specification,
        agents,
        FaultState.STUCK,
        intendedAtMillis,
        appliedAtMillis,
        null,
        latenessMillis,
        timing,
        effective,
        reason,
        command);
  }
}
