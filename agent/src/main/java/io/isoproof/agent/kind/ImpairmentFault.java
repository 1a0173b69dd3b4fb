package io.isoproof.agent.kind;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultType;
import java.io.IOException;
import java.util.Optional;

/** A fault on the volume of a node that keeps running. */
abstract class ImpairmentFault extends VolumeFault {
  ImpairmentFault(FaultType declaration) {
    super(declaration);
  }

  @Override
  public final Optional<String> findLostEffect(FaultContext context) {
    try {
      return getVolume(context).findEndOfImpairment(context.getFaultId());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
