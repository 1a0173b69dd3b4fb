package io.isoproof.agent.network;

import io.isoproof.agent.os.ProcessEntry;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The processes of one node, which may have another identity than their prefix gave them. */
public interface NodeProcess {
  /** Returns the process whose identity the node's packets have, if the node runs. */
  Optional<ProcessEntry> findSender();

  /**
   * Returns the node's servers and its other processes in {@code table}, or none if it is down.
   *
   * @throws IOException if the node runs, but its server is not among its processes
   */
  List<ProcessEntry> listProcesses(List<ProcessEntry> table) throws IOException;
}
