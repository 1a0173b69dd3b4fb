package io.isoproof.agent.protocol;

import io.isoproof.api.FaultEffect;
import java.time.Duration;
import java.util.Map;

/**
 * The kinds of fault in a run's schedule that a plugin or the user defines.
 *
 * @param stepTimeout the limit of each application and each undo
 */
public record CustomFaults(Map<String, FaultEffect> effectsByKind, Duration stepTimeout) {
  public static final CustomFaults NONE = new CustomFaults(Map.of(), Duration.ZERO);
}
