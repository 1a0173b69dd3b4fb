package io.isoproof.agent.process;

import io.isoproof.agent.log.LogFollower;
import io.isoproof.agent.log.LogPaths;
import io.isoproof.agent.volume.NodeVolume;
import io.isoproof.agent.volume.VolumeOwner;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.workload.DatabaseHandles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The volumes of one agent's nodes, if the run's schedule needs volumes. Thread-safe. */
public final class NodeVolumes {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeVolumes.class);

  private final Path directory;
  private final RunDirectory runDirectory;
  private final PluginSettings settings;
  private final RunAssignment run;
  private final NodeLogFiles logFiles;
  private final LogFollower logFollower;
  private final Map<String, NodeVolume> volumesByNode = new ConcurrentSkipListMap<>();

  /** Mounts the volumes that an earlier incarnation of agent {@code agentName} has created. */
  NodeVolumes(String agentName, NodeLogFiles logFiles, LogFollower logFollower) throws IOException {
    this.logFiles = logFiles;
    this.logFollower = logFollower;
    runDirectory = logFiles.runDirectory();
    settings = logFiles.settings();
    run = settings.getPublicAssignment();
    directory = runDirectory.resolveVolumes(agentName);
    for (Path imageDirectory : DurableFiles.listDirectory(directory)) {
      String name = String.valueOf(imageDirectory.getFileName());
      try {
        getVolume(name).mountVolume();
      } catch (IOException e) {
        // The node's next start tries again.
        LOGGER.warn("Cannot mount the volume of {}: {}", name, e.getMessage());
      }
    }
  }

  Optional<NodeVolume> findVolume(String name) {
    return run.volumeBytes() == 0 ? Optional.empty() : Optional.of(getVolume(name));
  }

  private NodeVolume getVolume(String name) {
    return volumesByNode.computeIfAbsent(
        name,
        _ ->
            new NodeVolume(
                directory.resolve(name, run.runId() + "." + name + ".img"),
                runDirectory.resolveNode(name),
                run.volumeBytes(),
                new Owner(name)));
  }

  public List<String> listAlmostFullNodes() {
    return volumesByNode.keySet().stream()
        .filter(name -> getVolume(name).pollAlmostFull())
        .toList();
  }

  void deleteVolume(String name) throws IOException {
    NodeVolume volume = volumesByNode.get(name);
    if (volume != null) {
      volume.releaseVolume(true);
    }
  }

  /** Unmounts all volumes, and keeps their images. Fails after all were tried, if one remains. */
  public void releaseVolumes(boolean mayResume) throws IOException {
    List<String> failures = new ArrayList<>();
    for (NodeVolume volume : volumesByNode.values()) {
      try {
        if (!mayResume) {
          volume.trimVolume();
        }
        volume.releaseVolume(false);
      } catch (IOException e) {
        failures.add(String.valueOf(e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(String.join("; ", failures));
    }
  }

  private final class Owner implements VolumeOwner {
    private final String name;

    Owner(String name) {
      this.name = name;
    }

    @Override
    public List<Path> listLogFiles() throws IOException {
      List<Path> files = new ArrayList<>(List.of(logFiles.resolveOutput(name)));
      for (Path path : logFiles.askLogFiles(name)) {
        files.addAll(LogPaths.listAllFiles(path));
      }
      return files;
    }

    @Override
    public List<Path> listVolatileFiles() throws IOException {
      Node node = run.toClusterNode(run.getNode(name));
      Path nodeDirectory = runDirectory.resolveNode(name);
      return DatabaseHandles.callLauncher(
              "getVolatileFiles",
              () ->
                  settings
                      .createLauncherWithKnownOptions(name)
                      .getVolatileFiles(node, nodeDirectory))
          .stream()
          .map(nodeDirectory::resolve)
          .toList();
    }

    @Override
    public void suspendLogs() {
      logFollower.suspendNode(name);
    }

    @Override
    public void resumeLogs() {
      logFollower.resumeNode(name);
    }
  }
}
