package io.isoproof.api;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Tells an agent how to run nodes on its machine. In each method, {@code directory} is the node's
 * own directory and the working directory of its commands. It is empty when the run starts, and is
 * kept across restarts.
 */
public interface NodeLauncher {
  /** Returns the commands that run once, to completion, before the node's first start. */
  default List<List<String>> getInitializationCommands(Node node, Path directory) {
    return List.of();
  }

  /**
   * Writes the node's configuration files, if any, and returns how to start it. Called before each
   * start. Nodes start concurrently.
   */
  NodeCommand prepareStart(Node node, Path directory, boolean firstStart) throws IOException;

  /** Returns the log files to collect, in addition to standard output and standard error. */
  default List<Path> getLogFiles(Node node, Path directory) {
    return List.of();
  }

  /** Returns whether the programs refuse to run with user ID 0. */
  default boolean requiresUnprivilegedUser() {
    return false;
  }
}
