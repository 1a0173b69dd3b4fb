package io.isoproof.agent.process;

import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Detects the exit of a node's ready server, which the wrapper around it may hide. Thread-safe. */
final class ServerWatcher {
  /** Lets a wrapper exit with its server's code first. */
  private static final Duration WRAPPER_EXIT_DELAY = Duration.ofSeconds(1);

  private List<ProcessEntry> servers = List.of();
  private long lastAliveNanos = System.nanoTime();

  /**
   * Starts to watch the members of {@code tree} that listen on {@code port}, and returns their
   * sockets. There are none if the node does not use the port, or its descriptors are unreadable.
   *
   * @throws IOException if only other processes listen there, so that one of those was ready
   */
  synchronized ListeningSockets watchServers(ProcessTree tree, int port) throws IOException {
    ListeningSockets sockets =
        ListeningSockets.findTcpSockets(tree.pid(), candidate -> candidate == port);
    servers = sockets.selectOwners(tree.findMembers());
    lastAliveNanos = System.nanoTime();
    if (!servers.isEmpty()) {
      return sockets;
    }
    List<ProcessEntry> others = sockets.selectOwners(ProcessEntry.readAll());
    if (!others.isEmpty()) {
      throw new IOException(
          "port %d belongs to process %d, which is outside the tree of process %d: run the server in the foreground, or as a service that reports the server's process ID"
              .formatted(port, others.getFirst().pid(), tree.pid()));
    }
    return new ListeningSockets(Set.of());
  }

  /** Returns whether no member of {@code tree} has held one of {@code sockets} for a while. */
  synchronized boolean pollExit(ProcessTree tree, ListeningSockets sockets) {
    if (sockets.linkTargets().isEmpty() || servers.stream().anyMatch(ProcessEntry::isAlive)) {
      lastAliveNanos = System.nanoTime();
      return false;
    }
    if (System.nanoTime() - lastAliveNanos < WRAPPER_EXIT_DELAY.toNanos()) {
      return false;
    }
    // A server that has passed its socket to another process, as a daemon does, has not exited.
    servers = sockets.selectOwners(tree.findMembers());
    return servers.isEmpty();
  }
}
