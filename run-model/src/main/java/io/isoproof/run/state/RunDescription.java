package io.isoproof.run.state;

import io.isoproof.api.Cluster;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.Node;
import io.isoproof.api.PluginOption;
import io.isoproof.core.config.OptionRequirement;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.CustomFaults;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The part of a {@link RunManifest} that all coordinators of a run share. */
public record RunDescription(String runId, TestConfiguration configuration, Placement placement) {
  /** Returns what agents need to open the run, with the given plugin options. */
  public RunAssignment createAssignment(Map<String, String> options) {
    return createAssignment(options, List.of());
  }

  /** Like {@link #createAssignment(Map)}, for a fleet's agents. */
  public RunAssignment createAssignment(
      Map<String, String> options, List<OptionRequirement> optionRequirements) {
    List<ScheduledFault> schedule = configuration.generateSchedule();
    List<String> kinds =
        schedule.stream().map(fault -> fault.specification().kind()).distinct().toList();
    return new RunAssignment(
        configuration.database().plugin(),
        new Cluster(runId, listNodes(), options),
        placement.listRecorderAddresses(),
        kinds.contains(FaultTypes.CLOCK_OFFSET.getName()),
        configuration.database().clusterOptions(),
        configuration.health().logPatterns(),
        optionRequirements,
        kinds.stream().anyMatch(FaultTypes::requiresVolume)
            ? configuration.database().volumeBytes()
            : 0,
        listCustomFaults(schedule));
  }

  private CustomFaults listCustomFaults(List<ScheduledFault> schedule) {
    Map<String, FaultEffect> effectsByKind = new TreeMap<>();
    configuration
        .faults()
        .streamFaults()
        .filter(fault -> FaultTypes.findBuiltInType(fault.kind()).isEmpty())
        .forEach(fault -> effectsByKind.put(fault.kind(), fault.effect()));
    return new CustomFaults(
        effectsByKind,
        configuration.timeouts().heal(),
        listUpgradeVersions(schedule),
        configuration
            .faults()
            .streamFaults()
            .map(FaultSpecification::kind)
            .anyMatch(FaultTypes::requiresQueue));
  }

  /** Returns the versions of the upgrades in {@code schedule}, by cluster index. */
  public static Map<Integer, Set<String>> listUpgradeVersions(List<ScheduledFault> schedule) {
    Map<Integer, Set<String>> versionsByCluster = new TreeMap<>();
    for (ScheduledFault scheduled : schedule) {
      FaultSpecification fault = scheduled.specification();
      if (fault.hasType(FaultTypes.UPGRADE)) {
        versionsByCluster
            .computeIfAbsent(fault.computeClusterIndex(), _ -> new TreeSet<>())
            .add(fault.parameters().get(PluginOption.VERSION));
      }
    }
    return versionsByCluster;
  }

  private List<Node> listNodes() {
    List<String> names = configuration.listProcessNames(TargetRole.DATABASE);
    List<Node> nodes = new ArrayList<>();
    for (Placement.Location node : placement.nodes()) {
      nodes.add(new Node(nodes.size(), node.name(), node.host(), node.port()));
    }
    for (String address : configuration.database().attachedAddresses()) {
      int separatorIndex = address.lastIndexOf(':');
      nodes.add(
          new Node(
              nodes.size(),
              names.get(nodes.size()),
              address.substring(0, separatorIndex),
              Integer.parseInt(address.substring(separatorIndex + 1))));
    }
    return nodes;
  }
}
