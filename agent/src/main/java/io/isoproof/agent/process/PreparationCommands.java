package io.isoproof.agent.process;

import io.isoproof.agent.config.RunDirectory;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.os.ProcessTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the commands before a node's first start, so that none outlives its run or its agent's
 * restart. Thread-safe, if the commands of one node are serialized.
 */
final class PreparationCommands {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreparationCommands.class);
  private static final String SUFFIX = ".json";

  private final RunDirectory runDirectory;
  private final Path stateDirectory;
  private final Map<String, ProcessTree> treesByNode = new ConcurrentHashMap<>();

  PreparationCommands(RunDirectory runDirectory, Path stateDirectory) {
    this.runDirectory = runDirectory;
    this.stateDirectory = stateDirectory;
  }

  /** Runs {@code command} in the directory of {@code node}. If it fails, its daemons are killed. */
  void runCommand(String node, List<String> command) throws IOException {
    try {
      Commands.runAsTree(
          command,
          UUID.randomUUID().toString(),
          runDirectory.resolveNode(node),
          runDirectory.resolveLog(node),
          tree -> storeTree(node, tree));
    } catch (IOException e) {
      ProcessTree tree = treesByNode.get(node);
      if (tree != null) {
        tree.kill();
      }
      throw e;
    } finally {
      treesByNode.remove(node);
      Files.deleteIfExists(stateDirectory.resolve(node + SUFFIX));
    }
  }

  private void storeTree(String node, ProcessTree tree) {
    treesByNode.put(node, tree);
    try {
      DurableFiles.writeJson(stateDirectory.resolve(node + SUFFIX), tree);
    } catch (IOException e) {
      LOGGER.warn("Cannot record the initialization of {}: {}", node, e.toString());
    }
  }

  /** Makes the running calls of {@link #runCommand} fail. */
  void abortCommands() throws IOException {
    for (ProcessTree tree : treesByNode.values()) {
      tree.kill();
    }
  }

  /** Kills the commands of earlier agent incarnations, whose nodes are initialized again. */
  void killEarlierCommands() throws IOException {
    for (Path file : DurableFiles.listDirectory(stateDirectory)) {
      if (file.toString().endsWith(SUFFIX)) {
        DurableFiles.readJson(file, ProcessTree.class).kill();
        Files.delete(file);
      }
    }
  }
}
