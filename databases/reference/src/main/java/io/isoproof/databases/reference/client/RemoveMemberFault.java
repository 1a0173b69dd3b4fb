package io.isoproof.databases.reference.client;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;

/** Removes a running node from the Raft group. The heal restarts it, and each start joins. */
public final class RemoveMemberFault implements NodeFaultType {
  @Override
  public String getName() {
    return "remove-member";
  }

  @Override
  public FaultEffect getEffect() {
    return FaultEffect.REMOVES_NODE;
  }

  @Override
  public String applyFault(FaultContext context) throws IOException, InterruptedException {
    context.allowExits(); // The heal of an overlapping crash must not start it.
    try (MembershipClient client = new MembershipClient(context.getCluster())) {
      client.removeMember(context.getNode());
    }
    return "the leader has committed a configuration without it";
  }

  @Override
  public String undoFault(FaultContext context) throws IOException {
    return context.killNode();
  }
}
