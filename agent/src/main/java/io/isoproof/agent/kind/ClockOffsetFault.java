package io.isoproof.agent.kind;

import io.isoproof.agent.process.ClockLibrary;
import io.isoproof.agent.service.ProcessFaultContext;
import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.FaultParameter;
import io.isoproof.api.FaultParameter.SignedDuration;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Shifts the wall clock that a node reads. */
final class ClockOffsetFault implements NodeFaultType {
  private static final SignedDuration OFFSET = new SignedDuration("offset", Duration.ofSeconds(10));

  @Override
  public String getName() {
    return "clock-offset";
  }

  @Override
  public FaultEffect getEffect() {
    return FaultEffect.IMPAIRS_NODE;
  }

  @Override
  public List<FaultParameter> getParameters() {
    return List.of(OFFSET);
  }

  @Override
  public Optional<String> findMissingRequirement() {
    return ClockLibrary.findProblem();
  }

  @Override
  public String applyFault(FaultContext context) throws IOException {
    return ProcessFaultContext.getControl(context)
        .applyClockOffset(
            context.getFaultId(), OFFSET.getValue(context.getParameters()).toMillis());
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
