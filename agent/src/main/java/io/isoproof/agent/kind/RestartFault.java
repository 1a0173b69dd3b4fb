package io.isoproof.agent.kind;

import io.isoproof.api.FaultContext;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.NodeFaultDeclaration;
import java.io.IOException;

/** Stops a node cleanly. */
final class RestartFault extends NodeFaultDeclaration {
  RestartFault() {
    super(FaultTypes.RESTART);
  }

  @Override
  public String applyFault(FaultContext context) throws IOException {
    return context.stopNode();
  }
}
