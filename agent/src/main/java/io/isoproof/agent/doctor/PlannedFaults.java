package io.isoproof.agent.doctor;

import io.isoproof.api.Cluster;
import io.isoproof.api.FaultEffect;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a test file's faults need of this machine.
 *
 * @param clusters with this machine's local options
 * @param effectsByKind the kinds without which the run is refused
 * @param upgradeVersions by cluster index
 */
public record PlannedFaults(
    String pluginName,
    List<Path> pluginJars,
    List<Cluster> clusters,
    Map<String, FaultEffect> effectsByKind,
    Map<Integer, Set<String>> upgradeVersions) {}
