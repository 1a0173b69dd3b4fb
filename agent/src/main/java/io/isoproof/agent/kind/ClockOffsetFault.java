package io.isoproof.agent.kind;

import io.isoproof.agent.process.ClockLibrary;
import io.isoproof.agent.service.ProcessFaultContext;
import io.isoproof.api.FaultContext;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.NodeFaultDeclaration;
import java.io.IOException;
import java.util.Optional;

/** Shifts the wall clock that a node reads. */
final class ClockOffsetFault extends NodeFaultDeclaration {
  ClockOffsetFault() {
    super(FaultTypes.CLOCK_OFFSET);
  }

  @Override
  public Optional<String> findMissingRequirement() {
    return ClockLibrary.findProblem();
  }

  @Override
  public String applyFault(FaultContext context) throws IOException {
    return ProcessFaultContext.getControl(context)
        .applyClockOffset(
            context.getFaultId(),
            FaultTypes.CLOCK_OFFSET_PARAMETER.getValue(context.getParameters()).toMillis());
  }

  @Override
  public String undoFault(FaultContext context) throws IOException {
    return ProcessFaultContext.getControl(context).removeClockOffset(context.getFaultId());
  }

  @Override
  public Optional<String> findLostEffect(FaultContext context) {
    return ProcessFaultContext.getControl(context).findLostClockOffset();
  }

  @Override
  public Optional<String> formatUndoCommand(FaultContext context) {
    return Optional.of(ProcessFaultContext.getControl(context).formatClockResetCommand());
  }
}
