package io.isoproof.coordinator.launch;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.CoordinatorLaunch;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Supervises a cell's coordinator or standby on an agent's machine. The root supplies the test and
 * its secrets. Plugins, commands and credentials are the agent's.
 */
public record CellSupervisor(RunFiles files, CoordinatorLaunch launch) {
  /** Starts or resumes the cell's run, and returns when its status has an outcome. */
  public void superviseCell() throws IOException, InterruptedException {
    RunManifest manifest = applyAgentSettings(readManifest());
    files.writeManifest(manifest);
    if (launch.request().finishRequested()) {
      files.requestFinish();
    }
    try {
      new RunSupervisor(files, selectOptions(manifest.configuration().database())).superviseRun();
    } catch (ConfigurationException e) {
      files.writeStatus(RunStatus.createIdle(manifest, RunOutcome.createBadInput(e)));
    }
  }

  /** Returns the root's manifest, with the replacements of recorders that this machine knows. */
  private RunManifest readManifest() throws IOException {
    Placement stored = files.hasManifest() ? files.readManifest().placement() : null;
    RunManifest manifest = Json.MAPPER.treeToValue(launch.request().manifest(), RunManifest.class);
    if (stored == null) {
      return manifest;
    }
    return manifest.placement() == null
        ? manifest.withRun(new RunDescription(manifest.runId(), manifest.configuration(), stored))
        : manifest.mergeRecorders(stored.toRecorderPlacement());
  }

  private RunManifest applyAgentSettings(RunManifest manifest) {
    LocalSettings.FleetSection fleet = requireNonNull(manifest.localSettings().fleet());
    return new RunManifest(
        launch.request().runId(),
        manifest.configuration(),
        new LocalSettings(
            launch.pluginJars(),
            Map.of(),
            null,
            List.of(),
            Map.of(),
            false,
            new LocalSettings.FleetSection(
                    fleet.coordinators(),
                    launch.credentials(),
                    fleet.agentCount(),
                    fleet.joinTimeout())
                .withOptionRequirements(fleet.optionRequirements()),
            0),
        manifest.listenAddress(),
        manifest.placement(),
        manifest.standby(),
        manifest.plannedPlacement());
  }

  /** Returns the options that are not stored: the agent's local ones, and the secrets. */
  private Map<String, String> selectOptions(TestConfiguration.DatabaseSection database) {
    DatabasePlugin plugin;
    try {
      plugin =
          Plugins.loadPlugin(
              database.plugin(), launch.pluginJars().stream().map(Path::of).toList());
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(String.valueOf(e.getMessage()), e);
    }
    Stream.concat(Stream.of(database.options()), database.clusterOptions().stream())
        .forEach(options -> requireScope(plugin, options.keySet(), PluginOption.Scope.TEST));
    requireScope(plugin, launch.request().secrets().keySet(), PluginOption.Scope.SECRET);
    Map<String, String> options = new HashMap<>(launch.request().secrets());
    options.putAll(launch.databaseOptions().getOrDefault(database.plugin(), Map.of()));
    return options;
  }

  private static void requireScope(
      DatabasePlugin plugin, Set<String> names, PluginOption.Scope scope) {
    Set<String> allowedNames =
        plugin.getOptions().stream()
            .filter(option -> option.scope() == scope)
            .map(PluginOption::name)
            .collect(Collectors.toSet());
    for (String name : names) {
      if (!allowedNames.contains(name)) {
        throw new ConfigurationException(
            "the agent's plugin %s has no option '%s' of scope %s."
                .formatted(plugin.getName(), name, scope));
      }
    }
  }
}
