package io.isoproof.agent.doctor;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.custom.CommandFault;
import io.isoproof.agent.doctor.Finding.Severity;
import io.isoproof.agent.kind.FaultImplementations;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.process.NodeVersions;
import io.isoproof.agent.process.PluginSettings;
import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.FaultType;
import io.isoproof.api.NodeFaultType;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what each kind of fault lacks on this machine. That is an error for a planned kind.
 *
 * @param plan null without a test file
 */
record FaultExamination(AgentConfiguration configuration, @Nullable PlannedFaults plan) {
  List<Finding> examineKinds() {
    List<Finding> findings = new ArrayList<>();
    findings.addAll(
        examineTypes(
            "node faults",
            FaultImplementations.NODE_FAULTS,
            type -> type.findMissingRequirement().or(() -> findUpgradeProblem(type))));
    findings.addAll(examineLinkFaults());
    try {
      findings.addAll(plan == null ? examineAllPlugins() : examinePlannedPlugin(plan));
    } catch (IllegalArgumentException e) {
      findings.add(new Finding(Severity.ERROR, "custom faults", String.valueOf(e.getMessage())));
    }
    return findings;
  }

  private Optional<String> findUpgradeProblem(FaultType type) {
    if (plan == null || !type.getName().equals(FaultTypes.UPGRADE.getName())) {
      return Optional.empty();
    }
    try {
      DatabasePlugin plugin = Plugins.loadPlugin(plan.pluginName(), plan.pluginJars());
      List<Cluster> clusters = plan.clusters();
      return plan.upgradeVersions().entrySet().stream()
          .flatMap(
              entry ->
                  entry.getValue().stream()
                      .map(
                          version ->
                              NodeVersions.findUpgradeProblem(
                                  plugin, clusters.get(entry.getKey()), version)))
          .flatMap(Optional::stream)
          .findFirst();
    } catch (IllegalArgumentException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private List<Finding> examineLinkFaults() {
    Function<FaultType, Optional<String>> problemFinder;
    try {
      if (configuration.coordinators().isEmpty()) {
        Map<String, String> problemsByKind = LinkFaultProbe.findProblemsByKind();
        problemFinder = type -> Optional.ofNullable(problemsByKind.get(type.getName()));
      } else {
        Optional<String> problem = Network.findMissingRequirement(configuration);
        problemFinder = type -> problem.or(() -> FaultImplementations.findMissingRequirement(type));
      }
    } catch (IOException e) {
      problemFinder = _ -> Optional.of(String.valueOf(e.getMessage()));
    }
    return examineTypes("network faults", LinkFaultProbe.listTypes(), problemFinder);
  }

  /** Without a test file, the plugins have their default options. */
  private List<Finding> examineAllPlugins() {
    List<Path> jars = PluginSettings.listJars(configuration);
    List<Finding> findings = new ArrayList<>();
    for (DatabasePlugin plugin : Plugins.loadPlugins(jars).values()) {
      Map<String, String> defaults = new HashMap<>();
      for (PluginOption option : plugin.getOptions()) {
        defaults.compute(option.name(), (_, _) -> option.defaultValue());
      }
      String subject = plugin.getName() + " faults";
      try {
        findings.addAll(
            examineTypes(
                subject, plugin.getFaultTypes(defaults), FaultType::findMissingRequirement));
      } catch (RuntimeException e) {
        findings.add(new Finding(Severity.WARNING, subject, "name a test file: " + e));
      }
    }
    findings.addAll(
        examineTypes(
            "custom faults", Plugins.loadFaultTypes(jars), FaultType::findMissingRequirement));
    return findings;
  }

  private List<Finding> examinePlannedPlugin(PlannedFaults faults) {
    Map<String, String> sharedOptions = faults.clusters().getFirst().options();
    Map<String, NodeFaultType> typesByKind = new LinkedHashMap<>();
    Stream.concat(
            Plugins.loadPlugin(faults.pluginName(), faults.pluginJars())
                .getFaultTypes(sharedOptions)
                .stream(),
            Plugins.loadFaultTypes(faults.pluginJars()).stream())
        .forEach(type -> typesByKind.put(type.getName(), type));
    faults
        .effectsByKind()
        .forEach(
            (kind, effect) -> {
              if (FaultTypes.findBuiltInType(kind).isEmpty()) {
                typesByKind.putIfAbsent(kind, new CommandFault(kind, effect, sharedOptions));
              }
            });
    return examineTypes(
        "custom faults",
        List.copyOf(typesByKind.values()),
        type ->
            Stream.concat(
                    type.findMissingRequirement().stream(),
                    faults.clusters().stream()
                        .flatMap(cluster -> type.findOptionProblem(cluster.options()).stream()))
                .findFirst());
  }

  /** Returns a finding with the available kinds, and one for each problem with its kinds. */
  private <T extends FaultType> List<Finding> examineTypes(
      String subject, List<T> types, Function<T, Optional<String>> problemFinder) {
    Map<Optional<String>, List<String>> kindsByProblem = new LinkedHashMap<>();
    for (T type : types) {
      kindsByProblem
          .computeIfAbsent(problemFinder.apply(type), _ -> new ArrayList<>())
          .add(type.getName());
    }
    List<Finding> findings = new ArrayList<>();
    kindsByProblem.forEach(
        (problem, kinds) -> {
          String names = String.join(", ", kinds);
          boolean isPlanned =
              plan != null && kinds.stream().anyMatch(plan.effectsByKind()::containsKey);
          if (problem.isEmpty()) {
            findings.addFirst(new Finding(Severity.OK, subject, names));
          } else {
            findings.add(
                new Finding(isPlanned ? Severity.ERROR : Severity.WARNING, names, problem.get()));
          }
        });
    return findings;
  }
}
