package io.isoproof.databases.reference.client;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Frames;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to each node, and tracks the leader. While the leader answers, it sends no
 * probes. Otherwise it probes the other nodes, so a paused or partitioned leader is replaced
 * without waiting for a transaction timeout. A thousand processes may probe at once, so probes back
 * off, and go to one node at a time if the nodes ask for pacing. Thread-safe.
 */
final class LeaderLocator {
  private static final long CHECK_INTERVAL_MILLIS = 50;

  /** No node starts an election before the leader has been silent for this long. */
  private static final Duration SILENCE_BEFORE_PROBES = Duration.ofMillis(400);

  private final Cluster cluster;
  private final EventLoopGroup eventLoop;
  private final Map<Node, NodeConnection> connections = new HashMap<>();
  private final Map<Node, CompletableFuture<NodeStatus>> lastProbes = new HashMap<>();
  private final ProbeBackoff backoff = new ProbeBackoff();

  /** After a partition, a new connection recovers sooner than one in TCP retransmission backoff. */
  private Duration connectionTimeout = Duration.ofSeconds(2);

  private @Nullable Future<?> probeTimer;
  private @Nullable NodeConnection leader;
  private long leaderTerm = Frames.NO_TERM;

  LeaderLocator(Cluster cluster, EventLoopGroup eventLoop) {
    this.cluster = cluster;
    this.eventLoop = eventLoop;
  }

  /** Keeps a silent connection open for at least {@code transactionTimeout}. */
  synchronized void extendConnectionTimeout(Duration transactionTimeout) {
    if (transactionTimeout.compareTo(connectionTimeout) > 0) {
      connectionTimeout = transactionTimeout;
    }
  }

  /** Blocks until a node reports that it leads. The first call starts the periodic checks. */
  synchronized NodeConnection awaitLeader() throws InterruptedException {
    if (probeTimer == null) {
      probeTimer =
          eventLoop.scheduleWithFixedDelay(
              this::checkLeader, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
    while (leader == null || !leader.isOpen()) {
      wait();
    }
    return leader;
  }

  /** Records that the node behind {@code connection} denied being the leader. */
  synchronized void invalidateLeader(NodeConnection connection) {
    if (connection.equals(leader)) {
      leader = null;
    }
  }

  /** Asks {@code node} for its status, and updates the leader from the reply. */
  synchronized CompletableFuture<NodeStatus> requestStatus(Node node) {
    NodeConnection connection = getConnection(node);
    return connection
        .sendRequest(
            Frames.STATUS,
            Unpooled.wrappedBuffer(cluster.runId().getBytes(StandardCharsets.UTF_8)),
            reply -> NodeStatus.readFrom(reply.body()))
        .orTimeout(connectionTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete(
            (status, error) -> {
              if (error == null) {
                updateLeader(connection, status.leaderTerm());
              } else {
                connection.close();
              }
            });
  }

  private NodeConnection getConnection(Node node) {
    NodeConnection connection = connections.get(node);
    if (connection == null || !connection.isOpen()) {
      connection = new NodeConnection(node, new AccessToken(cluster), eventLoop);
      connections.put(node, connection);
    }
    return connection;
  }

  private synchronized void checkLeader() {
    if (leader != null
        && (!leader.isOpen() || leader.getSilenceDuration().compareTo(connectionTimeout) > 0)) {
      leader.close();
      leader = null;
    }
    if (leader != null && leader.getSilenceDuration().compareTo(SILENCE_BEFORE_PROBES) < 0) {
      backoff.resetDelay();
    } else if (backoff.tryStartRound(
        System.nanoTime(), getRequestInterval(), connectionTimeout.dividedBy(2))) {
      probeOtherNodes();
    }
  }

  private void probeOtherNodes() {
    List<Node> nodes = cluster.nodes().stream().filter(this::canProbe).toList();
    if (nodes.size() > 1 && getRequestInterval().isPositive()) {
      var _ =
          probeNode(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())))
              .thenAccept(this::probeReportedLeader);
    } else {
      for (Node node : nodes) {
        var _ = probeNode(node);
      }
    }
  }

  /** Returns the longest time between requests that any node has asked for. */
  private Duration getRequestInterval() {
    return connections.values().stream()
        .map(NodeConnection::getRequestInterval)
        .max(Duration::compareTo)
        .orElse(Duration.ZERO);
  }

  private synchronized void probeReportedLeader(NodeStatus status) {
    for (Node node : cluster.nodes()) {
      if (node.name().equals(status.leaderName()) && canProbe(node)) {
        var _ = probeNode(node);
      }
    }
  }

  private boolean canProbe(Node node) {
    CompletableFuture<NodeStatus> probe = lastProbes.get(node);
    return (probe == null || probe.isDone()) && (leader == null || !node.equals(leader.getNode()));
  }

  private CompletableFuture<NodeStatus> probeNode(Node node) {
    CompletableFuture<NodeStatus> probe = requestStatus(node);
    lastProbes.put(node, probe);
    return probe;
  }

  private synchronized void updateLeader(NodeConnection connection, long term) {
    if (term == Frames.NO_TERM) {
      invalidateLeader(connection);
    } else if (term >= leaderTerm) {
      if (leader != null && !leader.equals(connection)) {
        leader.close(); // Releases the workers that wait for the previous leader.
      }
      leader = connection;
      leaderTerm = term;
      notifyAll();
    }
  }
}
