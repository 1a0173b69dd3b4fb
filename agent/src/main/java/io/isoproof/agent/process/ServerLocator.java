package io.isoproof.agent.process;

import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import java.io.IOException;
import java.util.List;

/**
 * Finds the processes that serve a node's clients, because the process that the agent started may
 * be only a wrapper. Thread-safe.
 */
final class ServerLocator {
  private final int port;
  private List<ProcessEntry> portOwners = List.of();
  private boolean hasOwnedPort;

  ServerLocator(int port) {
    this.port = port;
  }

  /**
   * Returns the members of {@code tree} that listen on the node's port. If no process at all does,
   * returns the members that listen on any socket.
   */
  synchronized List<ProcessEntry> findServers(ProcessTree tree) {
    if (!portOwners.isEmpty() && portOwners.stream().allMatch(ProcessEntry::isAlive)) {
      return portOwners;
    }
    List<ProcessEntry> members = tree.findMembers();
    // A wrapper's processes may outlive the root in a stop.
    long namespacePid =
        tree.isRootAlive() || members.isEmpty() ? tree.pid() : members.getFirst().pid();
    ListeningSockets sockets = findPortSockets(namespacePid);
    portOwners = sockets.selectOwners(members);
    hasOwnedPort |= !portOwners.isEmpty();
    if (!sockets.linkTargets().isEmpty()) {
      return portOwners;
    }
    List<ProcessEntry> tcpServers =
        ListeningSockets.findTcpSockets(namespacePid, _ -> true).selectOwners(members);
    return tcpServers.isEmpty()
        ? ListeningSockets.findUnixSockets(namespacePid).selectOwners(members)
        : tcpServers;
  }

  /** Fails unless {@code tree} has a server, or is starting one as an earlier incarnation did. */
  synchronized void confirmServer(ProcessTree tree) throws IOException {
    if (!findServers(tree).isEmpty()) {
      return;
    }
    if (!findPortSockets(tree.pid()).linkTargets().isEmpty() && findServers(tree).isEmpty()) {
      throw new IOException(
          "port %d belongs to a process outside the tree of process %d: run the server in the foreground, or as a service that reports the server's process ID"
              .formatted(port, tree.pid()));
    }
    if (!hasOwnedPort) {
      throw new IOException(
          "no process in the tree of process %d listens on port %d or on any other socket"
              .formatted(tree.pid(), port));
    }
  }

  /**
   * A service manager's child is outside {@code startProcess}, in the agent's network namespace.
   */
  boolean mayHaveServer(ProcessTree startProcess) {
    return !findServers(startProcess).isEmpty()
        || !findPortSockets(ProcessHandle.current().pid()).linkTargets().isEmpty();
  }

  private ListeningSockets findPortSockets(long namespacePid) {
    return ListeningSockets.findTcpSockets(namespacePid, candidate -> candidate == port);
  }
}
