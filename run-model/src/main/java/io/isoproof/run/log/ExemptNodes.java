package io.isoproof.run.log;

import java.util.List;
import java.util.function.Predicate;

/**
 * Defines which nodes are lost or stuck. No phase waits for them, and no check needs their
 * evidence. The coordinator applies it to the current state of the run, and the outcome to the
 * state at the end of the log.
 */
public record ExemptNodes(
    Predicate<String> isOnLostMachine, NodeTimeline timeline, List<FaultRecord> stuckFaults) {

  /** As {@link #isLost(String)}, for a caller on which the state of the faults depends. */
  public static boolean isLost(
      String node, Predicate<String> isOnLostMachine, NodeTimeline timeline) {
    return isOnLostMachine.test(node) || timeline.hasLostData(node);
  }

  /** Returns whether the machine or the directory of {@code node} is lost. */
  public boolean isLost(String node) {
    return isLost(node, isOnLostMachine, timeline);
  }

  /**
   * Returns whether a fault is stuck on {@code node} itself. A node that merely has not rejoined is
   * not exempt from any check.
   */
  public boolean isStuck(String node) {
    return stuckFaults.stream()
        .anyMatch(
            fault ->
                fault.listStuckNodes().contains(node) && !fault.listUnjoinedNodes().contains(node));
  }

  public boolean isExempt(String node) {
    return isLost(node) || isStuck(node);
  }
}
