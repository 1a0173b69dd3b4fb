package io.isoproof.agent.process;

import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the processes that listened on a node's port have exited, which the wrapper around
 * them may hide. Thread-safe.
 */
final class ServerWatcher {
  /** Limits the scans of /proc, and lets a wrapper exit with its server's code first. */
  private static final Duration SEARCH_INTERVAL = Duration.ofSeconds(1);

  private final int port;
  private @Nullable ProcessTree watchedTree;
  private ListeningSockets sockets = new ListeningSockets(Set.of());
  private List<ProcessEntry> servers = List.of();
  private long lastCheckNanos;

  ServerWatcher(int port) {
    this.port = port;
  }

  /** Returns whether the servers that an earlier call found in {@code tree} have all exited. */
  synchronized boolean pollExit(ProcessTree tree) {
    long nowNanos = System.nanoTime();
    if (!tree.equals(watchedTree)) {
      watchedTree = tree;
      forgetServers();
    } else if (servers.stream().anyMatch(ProcessEntry::isAlive)) {
      lastCheckNanos = nowNanos;
      return false;
    } else if (nowNanos - lastCheckNanos < SEARCH_INTERVAL.toNanos()) {
      return false;
    }
    if (servers.isEmpty()) {
      sockets = ListeningSockets.findTcpSockets(tree.pid(), candidate -> candidate == port);
    }
    // A server that has passed its socket to another process, as a daemon does, has not exited.
    List<ProcessEntry> owners =
        sockets.linkTargets().isEmpty() ? List.of() : sockets.selectOwners(tree.findMembers());
    if (owners.isEmpty() && !servers.isEmpty()) {
      return true;
    }
    servers = owners;
    lastCheckNanos = nowNanos;
    return false;
  }

  synchronized void forgetServers() {
    servers = List.of();
  }
}
