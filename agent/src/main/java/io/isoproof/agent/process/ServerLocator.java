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
    ListeningSockets sockets = findPortSockets(tree);
    portOwners = sockets.selectOwners(members);
    hasOwnedPort |= !portOwners.isEmpty();
    if (!sockets.linkTargets().isEmpty()) {
      return portOwners;
    }
    List<ProcessEntry> tcpServers =
        ListeningSockets.findTcpSockets(tree.pid(), _ -> true).selectOwners(members);
    return tcpServers.isEmpty()
        ? ListeningSockets.findUnixSockets(tree.pid()).selectOwners(members)
        : tcpServers;
  }

  /** Fails unless {@code tree} has a server, or is starting one as an earlier incarnation did. */
  synchronized void confirmServer(ProcessTree tree) throws IOException {
    if (!findServers(tree).isEmpty()) {
      return;
    }
    if (!findPortSockets(tree).linkTargets().isEmpty() && findServers(tree).isEmpty()) {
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

  private ListeningSockets findPortSockets(ProcessTree tree) {
    return ListeningSockets.findTcpSockets(tree.pid(), candidate -> candidate == port);
  }
}
