package io.isoproof.agent.fault;

import io.isoproof.agent.fault.Fault.NetworkFault;
import io.isoproof.api.LinkFaultType.LinkControl;
import java.io.IOException;
import java.util.Optional;

/** Drops the packets of a run's processes. Thread-safe. */
public interface NetworkFaults {
  /** Runs the probes that precede a fault, so that its application need not wait for them. */
  default void prepareFault(NetworkFault fault) throws IOException {}

  /**
   * Returns the control with which a fault's type installs its rules.
   *
   * @param onInjected is run when the rules are installed
   */
  LinkControl selectLinks(long faultId, NetworkFault fault, long leaseMillis, Runnable onInjected)
      throws IOException;

  /** See {@link FaultActuator#findLostEffect}. */
  default Optional<String> findLostEffect(long faultId) {
    return Optional.empty();
  }

  /** Looks for new ports of the nodes, and returns whether the agent's status has changed. */
  default boolean updateUndeclaredPorts() {
    return false;
  }

  /** Removes a fault's rules, if any exist, and returns the evidence. */
  String undoFault(long faultId) throws IOException;

  String formatUndoCommand(long faultId);

  /** Removes all rules of the run. */
  void removeAllRules() throws IOException;
}
