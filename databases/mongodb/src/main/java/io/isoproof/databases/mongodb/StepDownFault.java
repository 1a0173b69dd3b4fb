package io.isoproof.databases.mongodb;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.FaultParameter;
import io.isoproof.api.Node;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.bson.Document;

/** Makes a primary step down. Nothing is undone: it can be elected again after a few seconds. */
final class StepDownFault implements NodeFaultType {
  private static final FaultParameter MODE =
      new FaultParameter.Choice("mode", List.of("graceful", "forced"));
  private static final int INELIGIBLE_SECONDS = 3;
  private static final int CATCH_UP_SECONDS = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Override
  public String getName() {
    return "step-down";
  }

  @Override
  public FaultEffect getEffect() {
    return FaultEffect.IMPAIRS_NODE;
  }

  @Override
  public List<FaultParameter> getParameters() {
    return List.of(MODE);
  }

  @Override
  public boolean targetsPrimaries() {
    return true;
  }

  @Override
  public String applyFault(FaultContext context) throws IOException {
    Node node = context.getNode();
    boolean isForced = "forced".equals(context.getParameters().get(MODE.name()));
    try (Connections connections = new Connections(context.getCluster())) {
      if (connections.describeNode(node).get("electionId") == null) {
        throw new IOException("it is not a primary");
      }
      stepDownPrimary(connections, node, isForced);
      return "replSetStepDown has made the primary a secondary";
    }
  }

  static void stepDownPrimary(Connections connections, Node primary, boolean isForced) {
    connections.runAdminCommand(
        primary,
        new Document("replSetStepDown", INELIGIBLE_SECONDS)
            .append("secondaryCatchUpPeriodSecs", isForced ? 0 : CATCH_UP_SECONDS)
            .append("force", isForced),
        TIMEOUT);
  }
}
