package io.isoproof.agent.network;

import io.isoproof.agent.fault.Fault.NetworkFault;
import io.isoproof.api.LinkFaultType.LinkControl;
import io.isoproof.api.Node;
import java.io.IOException;
import java.util.List;

/** The machine's own network, when the agent has no permission to change its firewall. */
final class UnfilteredNetwork implements Network {
  static final String REASON =
      "network faults need a root agent with --firewall, or a local run with user namespaces";

  @Override
  public List<String> prepareNode(Node node) {
    return List.of();
  }

  @Override
  public List<String> prepareWorker(String name, int index) {
    return List.of();
  }

  @Override
  public LinkControl selectLinks(
      long faultId, NetworkFault fault, long leaseMillis, Runnable onInjected) throws IOException {
    throw new IOException(REASON);
  }

  @Override
  public String undoFault(long faultId) {
    return "the run has no rules in this network namespace";
  }

  @Override
  public String formatUndoCommand(long faultId) {
    return "true";
  }

  @Override
  public void removeAllRules() {}
}
