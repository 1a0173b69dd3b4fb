package io.isoproof.agent.process;

import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The versions that upgrades have given to one agent's nodes. They survive a reboot. */
public record NodeVersions(Path stateDirectory) {
  /** Returns why this machine cannot upgrade the nodes of {@code cluster}, with the remedy. */
  public static Optional<String> findUpgradeProblem(
      DatabasePlugin plugin, Cluster cluster, String version) {
    try {
      Optional<String> problem = plugin.findUpgradeProblem(cluster.options(), version);
      if (problem.isEmpty()) {
        Optional<NodeLauncher> launcher = plugin.createLauncher(replaceVersion(cluster, version));
        if (launcher.isPresent()) {
          launcher.get().checkInstallation();
        }
      }
      return problem;
    } catch (IOException | IllegalArgumentException e) {
      return Optional.of(String.valueOf(e.getMessage()).replaceFirst("\\.$", ""));
    }
  }

  static Cluster replaceVersion(Cluster cluster, String version) {
    Map<String, String> options = new HashMap<>(cluster.options());
    options.put(PluginOption.VERSION, version);
    return new Cluster(cluster.runId(), cluster.nodes(), options);
  }

  /** Returns empty if the node has not been upgraded. */
  Optional<String> readVersion(String node) throws IOException {
    return Files.exists(resolveFile(node))
        ? Optional.of(DurableFiles.readJson(resolveFile(node), String.class))
        : Optional.empty();
  }

  void writeVersion(String node, String version) throws IOException {
    DurableFiles.writeJson(resolveFile(node), version);
  }

  private Path resolveFile(String node) {
    return stateDirectory.resolve(node + ".version");
  }
}
