package io.isoproof.api;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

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

  /**
   * Fails, with the remedy, unless this machine has the programs of the cluster's version. It is
   * called before the run for each version of an {@code upgrade}.
   */
  default void checkInstallation() throws IOException {}

  /** Returns the log files to collect, in addition to standard output and standard error. */
  default List<Path> getLogFiles(Node node, Path directory) {
    return List.of();
  }

  /**
   * Returns the node's files that no power loss survives, such as those in {@code /dev/shm}. The
   * fault {@code power-loss} deletes them.
   */
  default List<Path> getVolatileFiles(Node node, Path directory) {
    return List.of();
  }

  /** Returns whether the programs refuse to run with user ID 0. */
  default boolean requiresUnprivilegedUser() {
    return false;
  }

  /**
   * Returns the name of the user that runs the nodes' commands and owns their directories. Unless
   * that is the agent's own user, the agent must be root. It overrides {@link
   * #requiresUnprivilegedUser}.
   */
  default Optional<String> getUserName() {
    return Optional.empty();
  }

  /**
   * Returns whether a node's main process manages the server, as Patroni does. One of its
   * descendants may then own the node's port, and only the main process's own exits are judged.
   */
  default boolean isSupervisor() {
    return false;
  }

  /**
   * Returns the signal that stops a {@link NodeCommand.Service}: the one that its stop command
   * sends, or that the agent sends if it has none.
   */
  default String getServiceStopSignal() {
    return "TERM";
  }
}
