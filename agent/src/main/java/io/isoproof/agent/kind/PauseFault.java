package io.isoproof.agent.kind;

import io.isoproof.agent.service.ProcessFaultContext;
import io.isoproof.api.FaultContext;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.NodeFaultDeclaration;
import java.io.IOException;
import java.util.Optional;

/** Suspends all processes of a node with SIGSTOP. */
final class PauseFault extends NodeFaultDeclaration {
  PauseFault() {
    super(FaultTypes.PAUSE);
  }

  @Override
  public String applyFault(FaultContext context) throws IOException {
    return context.suspendNode();
  }

  @Override
  public Optional<String> formatUndoCommand(FaultContext context) {
    return Optional.of(ProcessFaultContext.getControl(context).formatResumeCommand());
  }
}
