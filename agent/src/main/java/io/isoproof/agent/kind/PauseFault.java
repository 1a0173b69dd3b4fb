package io.isoproof.agent.kind;

import io.isoproof.agent.service.ProcessFaultContext;
import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.util.Optional;

/** Suspends all processes of a node with SIGSTOP. */
final class PauseFault implements NodeFaultType {
  @Override
  public String getName() {
    return "pause";
  }

  @Override
  public FaultEffect getEffect() {
    return FaultEffect.SUSPENDS_NODE;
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
