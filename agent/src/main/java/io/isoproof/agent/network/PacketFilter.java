package io.isoproof.agent.network;

import java.io.IOException;
import java.util.List;

/** A kernel mechanism that drops or queues packets. */
interface PacketFilter {
  /** Drops each packet that one of {@code rules} selects with {@code probability}. */
  void installRules(long faultId, List<DropRule> rules, double probability, long leaseMillis)
      throws IOException;

  /** Sends each packet that one of {@code rules} selects to a queue, as long as that exists. */
  void installQueueRules(long faultId, List<DropRule> rules, int queueNumber, long leaseMillis)
      throws IOException;

  /** Returns whether it is certain that the installed rules of a fault no longer exist. */
  default boolean hasLostRules(long faultId) {
    return false;
  }

  long countDroppedPackets(long faultId) throws IOException;

  /** Removes the rules of a fault, if any, and confirms that none is left. */
  void removeRules(long faultId) throws IOException;

  void removeAllRules() throws IOException;

  String formatUndoCommand(long faultId);
}
