package io.isoproof.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * One process's handle on the cluster. Thread-safe. Workers call {@link #loadDriver}, {@link
 * #getCarrierThreadCount}, {@link #openClient} and {@link #openPinnedClient}. The coordinator calls
 * the other methods, and an agent does so in its place for nodes that only it can reach.
 */
public interface Database extends AutoCloseable {
  /**
   * Does the slow part of opening {@code clientCount} clients that needs no node, so that {@code
   * max-outage} does not count it. Must not connect. A worker process calls it once, at its start,
   * and may open clients before it returns, or after it has thrown.
   */
  default void loadDriver(int clientCount) throws Exception {}

  /**
   * Returns how many carrier threads run the workload of {@code clientCount} clients, or empty for
   * the default: four, and at most one for each processor. One thread needs the least CPU time for
   * a transaction. A driver that computes much, or blocks in native code, needs more.
   */
  default OptionalInt getCarrierThreadCount(int clientCount) {
    return OptionalInt.empty();
  }

  /**
   * Opens a client for one worker. A failure is retried, and no transaction is recorded for it.
   *
   * @param node the node assigned to the worker. A plugin may route to another, such as the
   *     primary.
   * @param timeout the limit for connecting and for each transaction. A worker that is still
   *     blocked after twice this time is interrupted.
   */
  Client openClient(Node node, Duration timeout) throws Exception;

  /**
   * Opens a client whose reads {@code node} answers from its own copy of the data, whether it is a
   * primary or a replica. The final sweep uses it, for read-only transactions only. The client must
   * never route to another node, and must return only committed data. That data may be stale, and
   * need not be one snapshot across keys.
   *
   * @param timeout as in {@link #openClient}
   * @return empty if the plugin cannot pin reads to a node. The sweep then uses {@link #openClient}
   *     for {@code node}, and attributes each read to {@link Transaction#getNode()}.
   */
  default Optional<Client> openPinnedClient(Node node, Duration timeout) throws Exception {
    return Optional.empty();
  }

  /**
   * Returns whether {@code node} has recovered and plays its role in the cluster. Before {@link
   * #setUp}, it need only accept connections. An exception counts as false.
   */
  default boolean isReady(Node node) throws Exception {
    openClient(node, Duration.ofSeconds(2)).close();
    return true;
  }

  /**
   * Forms the cluster if necessary, and creates the run's tables. Called when all nodes are ready
   * but for a minority on lost machines, and again after an exception or after half of {@code
   * timeouts.startup}, so it must be idempotent.
   */
  default void setUp() throws Exception {}

  /**
   * Drops the run's tables. Called for attached clusters only, and only after the outcome {@code
   * valid}.
   */
  default void tearDown() throws Exception {}

  /** Returns the nodes that now act as primaries, for faults that target them. */
  default List<Node> findPrimaries() throws Exception {
    return List.of();
  }

  /**
   * Returns the nodes that by design serve no current data now: a standby that refuses reads, an
   * arbiter, or a delayed replica. The final sweep skips them. Every other node must answer its
   * reads and converge, so a node that is merely down or behind does not belong here.
   */
  default List<Node> findUnreadableNodes() throws Exception {
    return List.of();
  }

  /**
   * Returns facts for the report by their names, such as the server's {@code version}. Called once,
   * after {@link #setUp}. The run stores them without its secrets, and continues after an
   * exception. Empty facts are omitted. A fact with the name of a {@linkplain
   * DatabasePlugin#getLauncherOptionNames launcher option} must be that option's value. If the
   * nodes' agents have another, the report names them instead.
   */
  default Map<String, String> describeServer() throws Exception {
    return Map.of();
  }

  @Override
  default void close() {}
}
