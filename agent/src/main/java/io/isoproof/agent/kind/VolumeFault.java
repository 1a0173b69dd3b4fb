package io.isoproof.agent.kind;

import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessFaultContext;
import io.isoproof.agent.volume.NodeVolume;
import io.isoproof.agent.volume.VolumeRequirements;
import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultType;
import io.isoproof.core.fault.NodeFaultDeclaration;
import java.io.IOException;
import java.util.Optional;

/** A fault on a node's volume. Nodes get volumes only if the schedule has such a fault. */
abstract class VolumeFault extends NodeFaultDeclaration {
  VolumeFault(FaultType declaration) {
    super(declaration);
  }

  static NodeVolume getVolume(FaultContext context) throws IOException {
    return ProcessFaultContext.getControl(context).getVolume();
  }

  static boolean isNodeAlive(FaultContext context) {
    return ProcessFaultContext.getControl(context).isAlive();
  }

  /** Applies the fault to a node that neither stops nor starts, and returns the evidence. */
  abstract String applyToVolume(FaultContext context) throws IOException;

  /** A stop is judged, so it must not meet a fault that begins after it. */
  @Override
  public final String applyFault(FaultContext context) throws IOException {
    return ProcessFaultContext.runExclusively(
        context,
        () -> {
          ProcessControl control = ProcessFaultContext.getControl(context);
          if (!control.hasRunDirectory()) {
            throw new IOException("it has never been ready, so its initialization is not synced");
          }
          if (control.isRebuildingData()) {
            throw new IOException(
                "it has not been ready since a wipe, so its files are not synced");
          }
          control.requireFilesOnVolume();
          return applyToVolume(context);
        });
  }

  @Override
  public final Optional<String> findMissingRequirement() {
    return VolumeRequirements.findMissingRequirement();
  }
}
