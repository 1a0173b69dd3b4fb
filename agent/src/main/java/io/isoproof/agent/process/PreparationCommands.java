package io.isoproof.agent.process;

import io.isoproof.agent.monitor.ExitFile;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs the commands before a node's first start, each under a monitor, so that neither they nor
 * their daemons outlive the run. A command's file exists while it runs. Thread-safe.
 */
final class PreparationCommands {
  private final RunDirectory runDirectory;
  private final Path stateDirectory;
  private final Set<NodeTree> runningTrees = ConcurrentHashMap.newKeySet();

  PreparationCommands(RunDirectory runDirectory, Path stateDirectory) {
    this.runDirectory = runDirectory;
    this.stateDirectory = stateDirectory;
  }

  /** Runs {@code command} in the directory of {@code node}. If it fails, its daemons are killed. */
  void runCommand(String node, List<String> command) throws IOException {
    Path logFile = runDirectory.resolveLog(node);
    ExitFile file = new ExitFile(stateDirectory.resolve(node + "." + UUID.randomUUID()));
    MonitorProcess monitor = new MonitorProcess(file, logFile);
    NodeTree tree = monitor.getTree();
    try {
      tree.initializeFile(false, 0);
      monitor.startCommand(command, Map.of(), runDirectory.resolveNode(node));
      runningTrees.add(tree);
      if (!tree.awaitCommand(logFile)) {
        throw new IOException("Cannot write the exit code of a node command to " + file.path());
      }
    } catch (IOException e) {
      tree.kill();
      throw e;
    } finally {
      runningTrees.remove(tree);
      tree.deleteFile();
    }
  }

  /** Makes the running calls of {@link #runCommand} fail. */
  void abortCommands() throws IOException {
    for (NodeTree tree : runningTrees) {
      tree.kill();
    }
  }

  /** Kills the commands of earlier agent incarnations, whose nodes are initialized again. */
  void killEarlierCommands() throws IOException {
    for (Path file : DurableFiles.listDirectory(stateDirectory)) {
      Optional<NodeTree> tree = NodeTree.readLaunch(new ExitFile(file));
      if (tree.isPresent()) {
        tree.get().kill();
        tree.get().deleteFile();
      }
    }
  }

  /** Kills the daemons of the commands that have succeeded. */
  void killDaemons() throws IOException {
    for (NodeTree tree : MonitorProcess.findMonitors(stateDirectory).keySet()) {
      tree.kill();
    }
  }
}
