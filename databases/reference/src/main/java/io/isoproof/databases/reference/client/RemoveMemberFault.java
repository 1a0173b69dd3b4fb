package io.isoproof.databases.reference.client;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.time.Duration;

/** Removes a running node from the Raft group. The heal restarts it, and each start joins. */
public final class RemoveMemberFault implements NodeFaultType {
  /** An election may need the target, which stays down until the heal if another fault stops it. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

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
      if (!client.removeMember(context.getNode(), TIMEOUT)) {
        throw new IOException(
            "no leader confirmed its removal within " + TIMEOUT.toSeconds() + " s");
      }
    }
    return "the leader has committed a configuration without it";
  }

  @Override
  public String undoFault(FaultContext context) throws IOException {
    return context.killNode();
  }
}
