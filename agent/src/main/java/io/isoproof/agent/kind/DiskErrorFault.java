package io.isoproof.agent.kind;

import io.isoproof.agent.volume.Impairment;
import io.isoproof.agent.volume.NodeVolume;
import io.isoproof.api.FaultContext;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;

/** Makes every read and write of a node's device fail. The node may exit. */
final class DiskErrorFault extends ImpairmentFault {
  DiskErrorFault() {
    super(FaultTypes.DISK_ERROR);
  }

  @Override
  String applyToVolume(FaultContext context) throws IOException {
    context.allowExits();
    getVolume(context).impairVolume(context.getFaultId(), Impairment.FAILING);
    return "a synced write to its volume fails";
  }

  /** The node's open files stay on the failed device, so only a restart heals it. */
  @Override
  public String undoFault(FaultContext context) throws IOException {
    NodeVolume volume = getVolume(context);
    if (volume.isImpairedByOtherFault(context.getFaultId()) || !volume.hasFailed()) {
      volume.removeImpairment(context.getFaultId());
      return "";
    }
    context.killNode();
    volume.restoreVolume();
    return "its volume is mounted again";
  }
}
