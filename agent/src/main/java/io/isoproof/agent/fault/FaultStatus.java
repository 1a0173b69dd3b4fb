package io.isoproof.agent.fault;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The state of a fault on one agent.
 *
 * @param detail the evidence for the state, or the reason for it
 * @param undoCommand for a stuck fault, what an operator runs on the agent's machine. It is only
 *     displayed, never executed.
 * @param confirmationMillis the time from the fault's injection until this confirmation of its
 *     effect or its heal, or 0 if that is unknown
 * @param missedTargets for a fault that was applied, the targets that it did not affect, with the
 *     reasons
 * @param interruption for a fault that was applied, what ended its effect before the heal
 */
public record FaultStatus(
    long faultId,
    State state,
    String detail,
    @Nullable String undoCommand,
    long confirmationMillis,
    @Nullable String missedTargets,
    @Nullable Interruption interruption) {
  private static final long LEFTOVER_ID = -1;

  /**
   * What ended a fault's effect before its heal.
   *
   * @param cause continues "the fault ended when"
   * @param effectMillis the time from the injection until the agent noticed it, if that is known
   */
  public record Interruption(String cause, @Nullable Long effectMillis) {
    public String formatDescription() {
      return effectMillis == null
          ? cause
          : String.format(Locale.ROOT, "%s, after %.1f s", cause, effectMillis / 1000.0);
    }
  }

  /** {@link #NO_EFFECT} and {@link #HEALED} are final. */
  public enum State {
    /** The effect is confirmed. */
    APPLIED,
    /** The effect has ended early, or the agent has restarted. The fault awaits its heal. */
    INTERRUPTED,
    /** The effect could not be produced or confirmed, and nothing of the fault remains. */
    NO_EFFECT,
    /** The fault is confirmed to be absent, and can never be applied again. */
    HEALED,
    /** Healing failed. The agent keeps retrying. */
    STUCK
  }

  /** Returns the status of something that the run's end cannot remove, and that no fault owns. */
  public static FaultStatus createLeftover(String detail, String undoCommand) {
    return new FaultStatus(LEFTOVER_ID, State.STUCK, detail, undoCommand, 0);
  }

  public boolean describesLeftover() {
    return faultId == LEFTOVER_ID;
  }

  public FaultStatus(long faultId, State state, String detail) {
    this(faultId, state, detail, null, 0);
  }

  public FaultStatus(
      long faultId,
      State state,
      String detail,
      @Nullable String undoCommand,
      long confirmationMillis) {
    this(faultId, state, detail, undoCommand, confirmationMillis, null, null);
  }
}
