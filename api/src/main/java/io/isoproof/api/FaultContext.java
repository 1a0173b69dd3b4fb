package io.isoproof.api;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/**
 * One fault on one node. The methods that act on the node return the evidence. Of the faults that
 * stop or suspend a node together, the last one to end starts or resumes it.
 */
public interface FaultContext {
  /** Returns a number that is unique in the run. */
  long getFaultId();

  /** Returns the value of each {@link FaultType#getParameters parameter}, by name. */
  Map<String, String> getParameters();

  Node getNode() throws IOException;

  /** Returns the node's cluster, with the options of all scopes. */
  Cluster getCluster() throws IOException;

  /** Returns the directory that {@link NodeLauncher} gets for the node. */
  Path getDirectory();

  /**
   * Returns a directory for the files that the undo needs. It is empty before the application, and
   * is deleted after the undo.
   */
  Path getStateDirectory();

  /**
   * Returns the variables that each process which the fault starts must have. They describe the
   * node and the fault. Isoproof kills the processes with them before and after each undo, also
   * those of an earlier agent, and when a step times out.
   */
  Map<String, String> getEnvironment() throws IOException;

  /**
   * Sends SIGKILL to all of the node's processes, and waits for their exit. An undo may call it
   * too, to have the node restarted.
   */
  String killNode() throws IOException;

  /** Stops the node cleanly. */
  String stopNode() throws IOException;

  /**
   * Stops the node cleanly, commits an append, and empties the node's directory once each voter
   * that the fault does not target has that append. Log files are kept. Only a fault with the
   * effect {@link FaultEffect#REMOVES_NODE} may call it.
   *
   * @throws IOException if that takes longer than {@code timeouts.heal}. The data is then kept.
   */
  String wipeNode() throws IOException;

  /** Sends SIGSTOP to all of the node's processes. */
  String suspendNode() throws IOException;

  /**
   * Exempts the node's exits from {@code node-exits} until the heal. A node that exits stays down,
   * and the heal starts it.
   */
  void allowExits() throws IOException;
}
