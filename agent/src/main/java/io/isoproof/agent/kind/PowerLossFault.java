package io.isoproof.agent.kind;

import io.isoproof.api.FaultContext;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;

/** Kills a node, and discards what it has not synced. */
final class PowerLossFault extends VolumeFault {
  PowerLossFault() {
    super(FaultTypes.POWER_LOSS);
  }

  @Override
  String applyToVolume(FaultContext context) throws IOException {
    String evidence = context.killNode();
    if (isNodeAlive(context)) {
      throw new IOException("it is starting");
    }
    getVolume(context).discardUnsyncedWrites();
    return evidence + ", and its volume lost an unsynced file";
  }

  @Override
  public String undoFault(FaultContext context) throws IOException {
    if (!isNodeAlive(context)) {
      getVolume(context).restoreVolume();
    }
    return "";
  }
}
