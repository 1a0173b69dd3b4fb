package io.isoproof.run.log;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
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
 * @param stuckParts for a stuck fault, where it is stuck. Everywhere else it is healed.
 * @param earlyEnds where the effect ended before the heal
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
    @Nullable String undoCommand,
    List<StuckPart> stuckParts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<EarlyEnd> earlyEnds)
    implements ControlRecord {
  /** A stuck fault that does not say where, as in earlier releases, is stuck everywhere. */
  public FaultRecord {
    earlyEnds = Objects.requireNonNullElse(earlyEnds, List.of());
    stuckParts = Objects.requireNonNullElse(stuckParts, List.of());
    if (state == FaultState.STUCK && stuckParts.isEmpty()) {
      List<String> nodes =
          specification.role() == TargetRole.DATABASE ? specification.targets() : List.of();
      stuckParts =
          agents.stream()
              .map(agent -> new StuckPart(agent, nodes, false, undoCommand == null))
              .toList();
    }
  }

  /**
   * A machine on which the fault is not undone, or on which a target is not ready again.
   *
   * @param nodes the database nodes that this affects
   * @param lost whether the machine is lost, and the heal had not failed there before the loss
   * @param undone whether the fault is undone there, so that only {@code nodes} are not ready
   */
  public record StuckPart(String agent, List<String> nodes, boolean lost, boolean undone) {}

  /**
   * A machine on which the effect, or a part of it, ended before the heal.
   *
   * @param effectMillis how long it had lasted there when the agent or the coordinator noticed that
   */
  public record EarlyEnd(String agent, String cause, long effectMillis) {}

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
        null,
        List.of(),
        List.of());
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
        null,
        List.of(),
        earlyEnds);
  }

  public FaultRecord withDetail(@Nullable String newDetail) {
    return new FaultRecord(
        id,
        specification,
        agents,
        state,
        intendedAtMillis,
        appliedAtMillis,
        healedAtMillis,
        latenessMillis,
        timing,
        effective,
        newDetail,
        undoCommand,
        stuckParts,
        earlyEnds);
  }

  public FaultRecord withEarlyEnd(EarlyEnd end) {
    return new FaultRecord(
        id,
        specification,
        agents,
        state,
        intendedAtMillis,
        appliedAtMillis,
        healedAtMillis,
        latenessMillis,
        timing,
        effective,
        detail,
        undoCommand,
        stuckParts,
        Stream.concat(earlyEnds.stream(), Stream.of(end)).toList());
  }

  public FaultRecord withTiming(Timing newTiming) {
    return new FaultRecord(
        id,
        specification,
        agents,
        state,
        intendedAtMillis,
        appliedAtMillis,
        healedAtMillis,
        latenessMillis,
        newTiming,
        effective,
        detail,
        undoCommand,
        stuckParts,
        earlyEnds);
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
        null,
        List.of(),
        earlyEnds);
  }

  /** Returns this fault as stuck on all its agents and targets. */
  public FaultRecord toStuck(String reason, @Nullable String command) {
    return toStuck(reason, command, List.of());
  }

  public FaultRecord toStuck(String reason, @Nullable String command, List<StuckPart> parts) {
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
        command,
        parts,
        earlyEnds);
  }

  /** Returns the time of the request. The fault takes effect between that and its confirmation. */
  public long computeStartMillis() {
    return timing == null
        ? intendedAtMillis
        : timing.scheduledAtMillis() + timing.requestLatenessMillis();
  }

  public List<String> listStuckNodes() {
    return stuckParts.stream().flatMap(part -> part.nodes().stream()).distinct().toList();
  }

  /** Returns the removed nodes whose heal is complete, except that they have not rejoined. */
  public List<String> listUnjoinedNodes() {
    return stuckParts.stream()
        .filter(part -> part.undone() && specification.removesNodes())
        .flatMap(part -> part.nodes().stream())
        .toList();
  }

  @JsonIgnore
  public boolean isStuckOnlyOnLostMachines() {
    return !stuckParts.isEmpty() && stuckParts.stream().allMatch(StuckPart::lost);
  }
}
