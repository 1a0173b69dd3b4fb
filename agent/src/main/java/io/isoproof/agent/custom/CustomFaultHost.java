package io.isoproof.agent.custom;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.network.PacketQueue;
import io.isoproof.agent.process.PluginSettings;
import io.isoproof.agent.service.FaultTargets;
import io.isoproof.api.Cluster;
import io.isoproof.api.FaultType;
import io.isoproof.api.Node;
import io.isoproof.api.NodeFaultType;
import io.isoproof.api.Plugins;
import io.isoproof.api.support.NodeVariables;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.CustomFaults;
import io.isoproof.core.storage.RunDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One run's custom kinds of fault on this machine, and what they see of a node. Thread-safe. */
public final class CustomFaultHost implements FaultTargets {
  private final String agentName;
  private final PluginSettings settings;
  private final RunDirectory runDirectory;
  private final Map<String, GuardedFaultType> typesByKind = new TreeMap<>();
  private final Optional<String> queueProblem;

  /** A kind that neither the plugin nor a jar defines is one of the user's commands. */
  public CustomFaultHost(AgentConfiguration configuration, PluginSettings settings) {
    agentName = configuration.name();
    this.settings = settings;
    RunAssignment run = settings.getPublicAssignment();
    runDirectory = configuration.resolveRunDirectory(run.runId());
    CustomFaults faults = run.customFaults();
    queueProblem = faults.usesQueues() ? PacketQueue.findProblem() : Optional.empty();
    if (faults.effectsByKind().isEmpty()) {
      return;
    }
    Map<String, NodeFaultType> javaTypes = new HashMap<>();
    Stream.concat(
            settings.getPlugin().getFaultTypes(run.cluster().options()).stream(),
            Plugins.loadFaultTypes(PluginSettings.listJars(configuration)).stream())
        .forEach(type -> javaTypes.put(type.getName(), type));
    faults
        .effectsByKind()
        .forEach(
            (kind, effect) ->
                typesByKind.put(
                    kind,
                    new GuardedFaultType(
                        javaTypes.getOrDefault(
                            kind, new CommandFault(kind, effect, settings.getLocalOptions())),
                        faults.stepTimeout(),
                        text -> settings.createRedactor().redactSecrets(text))));
  }

  public Optional<FaultType> findType(String kind) {
    return Optional.ofNullable(typesByKind.get(kind));
  }

  /** See {@link GuardedFaultType#shortenSteps}. */
  public void shortenSteps() {
    typesByKind.values().forEach(GuardedFaultType::shortenSteps);
  }

  /** Returns why one of the kinds cannot be applied to {@code node}. */
  public Optional<String> findProblem(String node) {
    RunAssignment run = settings.getPublicAssignment();
    return run.findNode(node)
        .flatMap(found -> settings.findUpgradeProblem(run.computeClusterIndex(found)))
        .map(reason -> describeProblem("upgrade", reason))
        .or(() -> queueProblem.map(reason -> describeProblem("delay and bandwidth", reason)))
        .or(() -> findCustomProblem(node));
  }

  private String describeProblem(String kind, String reason) {
    return "agent %s cannot apply %s faults: %s".formatted(agentName, kind, reason);
  }

  private Optional<String> findCustomProblem(String node) {
    if (typesByKind.isEmpty()) {
      return Optional.empty();
    }
    Map<String, String> options =
        new HashMap<>(settings.getPublicAssignment().resolveNodeOptions(node));
    options.putAll(settings.getLocalOptions());
    return typesByKind.values().stream()
        .flatMap(
            type ->
                type
                    .findMissingRequirement()
                    .or(() -> type.findOptionProblem(options))
                    .map(reason -> describeProblem(type.getName(), reason))
                    .stream())
        .findFirst();
  }

  @Override
  public Node getNode(String name) throws IOException {
    RunAssignment run = settings.getPublicAssignment();
    return run.toClusterNode(run.getNode(name));
  }

  private int computeClusterIndex(String name) throws IOException {
    RunAssignment run = settings.getPublicAssignment();
    return run.computeClusterIndex(run.getNode(name));
  }

  @Override
  public Cluster getCluster(String name) throws IOException {
    return settings.createCluster(computeClusterIndex(name));
  }

  @Override
  public Path getDirectory(String name) {
    return runDirectory.resolveNode(name);
  }

  @Override
  public Path getStateDirectory(long faultId, String name) {
    return runDirectory.resolveAgentState(agentName).resolve("faults", faultId + "." + name);
  }

  @Override
  public Map<String, String> getEnvironment(long faultId, String name) throws IOException {
    RunAssignment run = settings.getPublicAssignment();
    Cluster cluster = run.createCluster(computeClusterIndex(name), Map.of());
    Map<String, String> variables =
        NodeVariables.createVariables(cluster.runId(), cluster.nodes(), getNode(name));
    variables.put("ISOPROOF_FAULT_ID", Long.toString(faultId));
    variables.put(
        GuardedFaultType.STATE_DIRECTORY_VARIABLE, getStateDirectory(faultId, name).toString());
    return variables;
  }
}
