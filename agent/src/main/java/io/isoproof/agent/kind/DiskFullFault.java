package io.isoproof.agent.kind;

import io.isoproof.agent.service.ProcessFaultContext;
import io.isoproof.agent.volume.Impairment;
import io.isoproof.api.FaultContext;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;
import java.time.Duration;

/** Takes all free space of a node's volume. The node may exit. */
final class DiskFullFault extends ImpairmentFault {
  /** How long a node may still exit, because of a write that failed just before the heal. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(3);

  DiskFullFault() {
    super(FaultTypes.DISK_FULL);
  }

  @Override
  String applyToVolume(FaultContext context) throws IOException {
    context.allowExits();
    getVolume(context).impairVolume(context.getFaultId(), Impairment.FULL);
    return "its volume has no free block";
  }

  @Override
  public String undoFault(FaultContext context) throws IOException {
    getVolume(context).removeImpairment(context.getFaultId());
    ProcessFaultContext.getControl(context).awaitExit(EXIT_TIMEOUT);
    return "its volume has its space again";
  }
}
