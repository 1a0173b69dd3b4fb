package io.isoproof.agent.fault;

import io.isoproof.agent.fault.Fault.NetworkFault;
import java.io.IOException;

/** Drops the packets of a run's processes. Thread-safe. */
public interface NetworkFaults {
  /** Runs the probes that precede a fault, so that {@link #applyFault} need not wait for them. */
  default void prepareFault(NetworkFault fault) throws IOException {}

  /**
   * Applies a fault, and returns the evidence of its effect.
   *
   * @param onInjected is run when the rules are installed
   */
  String applyFault(long faultId, NetworkFault fault, long leaseMillis, Runnable onInjected)
      throws IOException;

  /** Returns whether it is certain that the rules of an applied fault no longer exist. */
  default boolean hasLostRules(long faultId) {
    return false;
  }

  /** Removes a fault's rules, if any exist, and returns the evidence. */
  String undoFault(long faultId) throws IOException;

  String formatUndoCommand(long faultId);

  /** Removes all rules of the run. */
  void removeAllRules() throws IOException;
}
