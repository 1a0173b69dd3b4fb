package io.isoproof.run.config;

import static java.util.Objects.requireNonNull;

import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.PluginOption;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks an entry of the kind {@code upgrade}, and splits it into one fault for each node.
 *
 * @param clusterOptions the options of each cluster, with the local ones
 */
record UpgradePlanner(DatabasePlugin plugin, List<Map<String, String>> clusterOptions) {
  /** Returns the steps of {@code upgrade}, each {@code interval} after the end of the previous. */
  List<ScheduledFault> planSteps(
      YamlMapping entry,
      ScheduledFault upgrade,
      List<String> nodeNames,
      Duration interval,
      Duration runDuration) {
    if (upgrade.skippable()) {
      throw entry.createError("skippable", "an upgrade is never skipped. Remove this key.");
    }
    FaultSpecification fault = upgrade.specification();
    List<String> targets;
    try {
      checkVersion(entry, fault);
      targets = listTargets(entry, fault, nodeNames);
    } catch (ConfigurationException e) {
      throw e;
    } catch (IllegalArgumentException e) {
      throw entry.createError("kind", String.valueOf(e.getMessage()));
    }
    List<ScheduledFault> steps = new ArrayList<>();
    for (String node : targets) {
      steps.add(
          new ScheduledFault(
              upgrade.startMillis()
                  + steps.size() * (upgrade.durationMillis() + interval.toMillis()),
              upgrade.durationMillis(),
              fault.withTargets(TargetSelector.NAMED, List.of(node))));
    }
    if (steps.getLast().startMillis() >= runDuration.toMillis()) {
      throw entry.createError(
          "at",
          "the upgrade would reach %s at %s, but the run's duration is %s. Raise that, or lower the fault's duration or faults.interval."
              .formatted(
                  targets.getLast(),
                  Quantities.formatMillis(steps.getLast().startMillis()),
                  Quantities.formatDuration(runDuration)));
    }
    return steps;
  }

  private List<Map<String, String>> selectOptions(FaultSpecification fault) {
    return fault.cluster() == 0 ? clusterOptions : List.of(clusterOptions.get(fault.cluster() - 1));
  }

  private void checkVersion(YamlMapping entry, FaultSpecification fault) {
    String version = requireNonNull(fault.parameters().get(PluginOption.VERSION));
    for (Map<String, String> options : selectOptions(fault)) {
      Optional<String> problem = plugin.findUpgradeProblem(options, version);
      if (problem.isPresent()) {
        throw entry.createError("version", "cannot apply upgrade: " + problem.get() + ".");
      }
    }
  }

  private List<String> listTargets(
      YamlMapping entry, FaultSpecification fault, List<String> nodeNames) {
    if (fault.selector() == TargetSelector.NAMED) {
      return fault.targets();
    }
    if (fault.selector() != TargetSelector.ALL) {
      throw entry.createError("target", "for an upgrade, write 'all' or a list of nodes.");
    }
    List<List<Integer>> orders =
        selectOptions(fault).stream()
            .map(options -> plugin.getUpgradeOrder(options, nodeNames.size()))
            .distinct()
            .toList();
    if (orders.size() > 1) {
      throw entry.createError(
          "kind",
          "the clusters upgrade their nodes in different orders. Write one upgrade for each, with 'cluster'.");
    }
    return orders.getFirst().stream().map(nodeNames::get).toList();
  }
}
