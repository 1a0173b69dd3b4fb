package io.isoproof.agent.kind;

import io.isoproof.agent.service.ProcessFaultContext;
import io.isoproof.agent.volume.NodeVolume;
import io.isoproof.agent.volume.VolumeRequirements;
import io.isoproof.api.FaultContext;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.util.Optional;

/** A fault on a node's volume. Nodes get volumes only if the schedule has such a fault. */
abstract class VolumeFault implements NodeFaultType {
  static NodeVolume getVolume(FaultContext context) throws IOException {
    return ProcessFaultContext.getControl(context).getVolume();
  }

  static boolean isNodeAlive(FaultContext context) {
    return ProcessFaultContext.getControl(context).isAlive();
  }

  @Override
  public final Optional<String> findMissingRequirement() {
    return VolumeRequirements.findMissingRequirement();
  }
}
