package io.isoproof.agent.kind;

import io.isoproof.api.FaultContext;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.NodeFaultDeclaration;
import java.io.IOException;

/** Kills all processes of a node with SIGKILL. */
final class CrashFault extends NodeFaultDeclaration {
  CrashFault() {
    super(FaultTypes.CRASH);
  }

  @Override
  public String applyFault(FaultContext context) throws IOException {
    return context.killNode();
  }
}
