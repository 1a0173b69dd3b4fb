package io.isoproof.api;

import java.time.Duration;
import java.util.List;

/**
 * One process's handle on the cluster. Thread-safe. Workers call {@link #openClient}; the
 * coordinator calls the other methods.
 */
public interface Database extends AutoCloseable {
  /**
   * Opens a client for one worker. A failure is retried, and no transaction is recorded for it.
   *
   * @param node the node assigned to the worker. A plugin may route to another, such as the
   *     primary.
   * @param timeout the limit for connecting and for each transaction. A worker that is still
   *     blocked after twice this time is interrupted.
   */
  Client openClient(Node node, Duration timeout) throws Exception;

  /** Returns whether {@code node} accepts connections. An exception counts as false. */
  default boolean isReady(Node node) throws Exception {
    openClient(node, Duration.ofSeconds(2)).close();
    return true;
  }

  /**
   * Forms the cluster if necessary, and creates the run's tables. Called when all nodes are ready,
   * and again after an exception, so it must be idempotent.
   */
  default void setUp() throws Exception {}

  /** Drops the run's tables. Called after the final sweep, for attached clusters only. */
  default void tearDown() throws Exception {}

  /** Returns the nodes that now act as primaries, for faults that target them. */
  default List<Node> findPrimaries() throws Exception {
    return List.of();
  }

  @Override
  default void close() {}
}
