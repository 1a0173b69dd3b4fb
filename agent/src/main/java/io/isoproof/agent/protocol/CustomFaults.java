package io.isoproof.agent.protocol;

import io.isoproof.api.FaultEffect;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The parts of a run's fault schedule that depend on its plugin or on the user.
 *
 * @param effectsByKind the kinds that they define
 * @param stepTimeout the limit of each application and each undo
 * @param upgradeVersions the versions of the upgrades, by cluster index
 */
public record CustomFaults(
    Map<String, FaultEffect> effectsByKind,
    Duration stepTimeout,
    Map<Integer, Set<String>> upgradeVersions) {
  public static final CustomFaults NONE = new CustomFaults(Map.of(), Duration.ZERO, Map.of());

  public CustomFaults {
    upgradeVersions = Objects.requireNonNullElse(upgradeVersions, Map.of()); // Earlier releases.
  }
}
