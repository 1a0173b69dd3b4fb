package io.isoproof.agent.kind;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;

/** Stops a node cleanly. */
final class RestartFault implements NodeFaultType {
  @Override
  public String getName() {
    return "restart";
  }

  @Override
  public FaultEffect getEffect() {
    return FaultEffect.STOPS_NODE;
  }

  @Override
  public String applyFault(FaultContext context) throws IOException {
    return context.stopNode();
  }
}
