package io.isoproof.databases.reference.client;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.reference.protocol.Frames;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to each node, and tracks the leader. While the leader answers, it sends no
 * probes. Otherwise it probes the other nodes, so a paused or partitioned leader is replaced
 * without waiting for a transaction timeout. Probes back off, because a thousand processes may send
 * them at once. Thread-safe.
 */
final class LeaderLocator {
  private static final long CHECK_INTERVAL_MILLIS = 50;

  /** No node starts an election before the leader has been silent for this long. */
  private static final Duration SILENCE_BEFORE_PROBES = Duration.ofMillis(400);

  private final Cluster cluster;
  private final EventLoopGroup eventLoop;
  private final Map<Node, NodeConnection> connections = new HashMap<>();
  private final Map<Node, CompletableFuture<Long>> lastProbes = new HashMap<>();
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
        .orTimeout(connectionTimeout.toMillis(), TimeUnit.MILLISECONDS)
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

  private synchronized void checkLeader() {
    if (leader != null
        && (!leader.isOpen() || leader.getSilenceDuration().compareTo(connectionTimeout) > 0)) {
      leader.close();
      leader = null;
    }
    if (leader != null && leader.getSilenceDuration().compareTo(SILENCE_BEFORE_PROBES) < 0) {
      backoff.resetDelay();
    } else if (backoff.tryStartRound(System.nanoTime(), connectionTimeout.dividedBy(2))) {
      probeOtherNodes();
    }
  }

  private void probeOtherNodes() {
    for (Node node : cluster.nodes()) {
      if (!isProbePending(node) && (leader == null || !node.equals(leader.getNode()))) {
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
