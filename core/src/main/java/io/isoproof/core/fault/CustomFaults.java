package io.isoproof.core.fault;

import io.isoproof.api.FaultEffect;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The parts of a run's fault schedule that an agent checks or loads for that run only.
 *
 * @param effectsByKind the kinds that a plugin or the user defines
 * @param stepTimeout the limit of each application and each undo
 * @param upgradeVersions the versions of the upgrades, by cluster index
 * @param usesQueues whether a fault holds packets in a queue of the kernel
 */
public record CustomFaults(
    Map<String, FaultEffect> effectsByKind,
    Duration stepTimeout,
    Map<Integer, Set<String>> upgradeVersions,
    boolean usesQueues) {
  public static final CustomFaults NONE =
      new CustomFaults(Map.of(), Duration.ZERO, Map.of(), false);

  public CustomFaults {
    upgradeVersions = Objects.requireNonNullElse(upgradeVersions, Map.of()); // Earlier releases.
  }
}
