package io.isoproof.agent.fault;

import java.io.IOException;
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

  /** Returns whether it is certain that the rules of an applied network fault no longer exist. */
  default boolean hasLostRules(long faultId) {
    return false;
  }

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
