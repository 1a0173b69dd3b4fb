package io.isoproof.agent.kind;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;

/** Kills all processes of a node with SIGKILL. */
final class CrashFault implements NodeFaultType {
  @Override
  public String getName() {
    return "crash";
  }

  @Override
  public FaultEffect getEffect() {
    return FaultEffect.STOPS_NODE;
  }

  @Override
  public String applyFault(FaultContext context) throws IOException {
    return context.killNode();
  }
}
