package io.isoproof.api;

import java.io.IOException;
import java.nio.file.Path;

/** A node, as its agent sees it. */
public interface NodeContext {
  Node getNode();

  /** Returns the node's cluster, with the options of all scopes. */
  Cluster getCluster() throws IOException;

  NodeLauncher getLauncher() throws IOException;

  /** Returns the directory that {@link NodeLauncher} gets for the node. */
  Path getDirectory();

  /**
   * Returns an existing directory outside {@link #getDirectory}, for the files that an undo needs.
   * All faults of the node share it, and it is kept as long as the run's directory.
   */
  Path getStateDirectory() throws IOException;
}
