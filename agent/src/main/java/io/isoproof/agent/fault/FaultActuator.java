package io.isoproof.agent.fault;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The side effects of faults. Calls for different fault IDs may be concurrent. */
public interface FaultActuator {
  /** The confirmed effect of a fault. {@code missedTargets} is as in {@link FaultStatus}. */
  record Effect(String evidence, @Nullable String missedTargets) {}

  /**
   * Applies a fault to at least one of its targets.
   *
   * @param onInjected is run when the signals are sent or the rules installed, if only the
   *     confirmation remains
   * @throws IOException if the effect is not confirmed. The fault may be partly applied.
   */
  Effect applyFault(long faultId, Fault fault, long leaseMillis, Runnable onInjected)
      throws IOException;

  /**
   * Applies a step of an upgrade whose intent an earlier agent incarnation logged, unless that has
   * done so. Returns whether the step has had its effect.
   */
  default boolean resumeUpgrade(long faultId, Fault fault) {
    return false;
  }

  /**
   * Returns what has ended the effect of an applied fault, or a part of it, if that is certain. The
   * text continues "the fault ended when". It must not wait for another fault's step, and may run
   * concurrently with {@link #undoFault}, in which case its result is discarded.
   */
  Optional<String> findLostEffect(long faultId, Fault fault);

  /**
   * Removes whatever exists of a fault, and returns the evidence. Idempotent, and safe for a fault
   * that was never applied.
   *
   * @throws IOException if the fault may remain
   */
  String undoFault(long faultId, Fault fault) throws IOException;

  /** Returns the shell command with which an operator can undo the fault. */
  String formatUndoCommand(long faultId, Fault fault);
}
