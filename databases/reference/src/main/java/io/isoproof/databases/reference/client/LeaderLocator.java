package io.isoproof.databases.reference.client;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.reference.protocol.Frames;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to each node, and tracks the leader. It probes only the leader while that
 * node answers promptly, and all nodes otherwise, so a paused or partitioned leader is replaced
 * without waiting for a transaction timeout. Thread-safe.
 */
final class LeaderLocator {
  private static final long PROBE_INTERVAL_MILLIS = 100;

  /** After a partition, a new connection recovers sooner than one in TCP retransmission backoff. */
  private static final long PROBE_TIMEOUT_MILLIS = 2_000;

  private final Cluster cluster;
  private final EventLoopGroup eventLoop;
  private final Map<Node, NodeConnection> connections = new HashMap<>();
  private final Map<Node, CompletableFuture<Long>> lastProbes = new HashMap<>();
  private @Nullable Future<?> probeTimer;
  private @Nullable NodeConnection leader;
  private long leaderTerm = Frames.NO_TERM;

  LeaderLocator(Cluster cluster, EventLoopGroup eventLoop) {
    this.cluster = cluster;
    this.eventLoop = eventLoop;
  }

  /** Blocks until a node reports that it leads. The first call starts the periodic probes. */
  synchronized NodeConnection awaitLeader() throws InterruptedException {
    if (probeTimer == null) {
      probeTimer =
          eventLoop.scheduleWithFixedDelay(
              this::probeNodes, 0, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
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

  /**
   * Asks {@code node} for the term in which it leads, which is {@link Frames#NO_TERM} for a
   * follower.
   */
  synchronized CompletableFuture<Long> requestLeaderTerm(Node node) {
    NodeConnection connection = getConnection(node);
    return connection
        .sendRequest(
            Frames.STATUS,
            Unpooled.wrappedBuffer(cluster.runId().getBytes(StandardCharsets.UTF_8)),
            reply -> reply.body().readLong())
        .orTimeout(PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .whenComplete(
            (term, error) -> {
              if (error == null) {
                updateLeader(connection, term);
              } else {
                connection.close();
              }
            });
  }

  private NodeConnection getConnection(Node node) {
    NodeConnection connection = connections.get(node);
    if (connection == null || !connection.isOpen()) {
      connection = new NodeConnection(node, eventLoop);
      connections.put(node, connection);
    }
    return connection;
  }

  private synchronized void probeNodes() {
    List<Node> targets =
        leader != null && leader.isOpen() && !isProbePending(leader.getNode())
            ? List.of(leader.getNode())
            : cluster.nodes();
    for (Node node : targets) {
      if (!isProbePending(node)) {
        lastProbes.put(node, requestLeaderTerm(node));
      }
    }
  }

  private boolean isProbePending(Node node) {
    CompletableFuture<Long> probe = lastProbes.get(node);
    return probe != null && !probe.isDone();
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
