package io.isoproof.agent.kind;

import io.isoproof.agent.volume.Impairment;
import io.isoproof.api.FaultContext;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;

/** Blocks every write to a node's volume. */
final class DiskStallFault extends ImpairmentFault {
  DiskStallFault() {
    super(FaultTypes.DISK_STALL);
  }

  @Override
  String applyToVolume(FaultContext context) throws IOException {
    getVolume(context).impairVolume(context.getFaultId(), Impairment.FROZEN);
    return "its volume is frozen";
  }

  @Override
  public String undoFault(FaultContext context) throws IOException {
    getVolume(context).removeImpairment(context.getFaultId());
    return "its volume is not frozen";
  }
}
