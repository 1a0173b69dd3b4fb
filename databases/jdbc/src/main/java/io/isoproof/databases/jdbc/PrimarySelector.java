package io.isoproof.databases.jdbc;

import io.isoproof.api.Node;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes the only primary from replicas that accept writes, for example after a restart
 * without {@code read_only}. A write to a replica is lost, and can stop its replication.
 * Thread-safe.
 */
final class PrimarySelector {
  private record Primary(Node node, WriteAccess access) {}

  private final int nodeCount;
  private final Supplier<Map<Node, WriteAccess>> nodeInspector;

  /** Keeps the workers from each opening a connection to every node at once. */
  private final Lock inspectionLock = new ReentrantLock();

  private volatile @Nullable Primary primary;

  /** {@code nodeInspector} returns the current access of each reachable node. */
  PrimarySelector(int nodeCount, Supplier<Map<Node, WriteAccess>> nodeInspector) {
    this.nodeCount = nodeCount;
    this.nodeInspector = nodeInspector;
  }

  /** Returns whether {@code node}, which has just reported {@code access}, may get writes. */
  boolean isPrimary(Node node, WriteAccess access) {
    if (nodeCount == 1 || access == WriteAccess.NONE || access == WriteAccess.PRIMARY) {
      return access != WriteAccess.NONE;
    }
    Primary candidate = new Primary(node, access);
    if (!candidate.equals(primary)) {
      try {
        inspectionLock.lockInterruptibly();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return false;
      }
      try {
        if (!candidate.equals(primary)) {
          updatePrimary(nodeInspector.get());
        }
      } finally {
        inspectionLock.unlock();
      }
    }
    return candidate.equals(primary);
  }

  /** Replaces the primary if its state has changed, and exactly one node can succeed it. */
  private void updatePrimary(Map<Node, WriteAccess> accessByNode) {
    List<Primary> writableNodes =
        accessByNode.entrySet().stream()
            .filter(entry -> entry.getValue() != WriteAccess.NONE)
            .map(entry -> new Primary(entry.getKey(), entry.getValue()))
            .toList();
    if (writableNodes.stream().anyMatch(node -> node.equals(primary))) {
      return;
    }
    // A primary may replicate too, from a passive peer. It then needs all others to be read-only.
    List<Primary> successors =
        writableNodes.size() == 1 && accessByNode.size() == nodeCount
            ? writableNodes
            : writableNodes.stream()
                .filter(node -> node.access() != WriteAccess.REPLICATING)
                .toList();
    if (successors.size() == 1) {
      primary = successors.getFirst();
    }
  }
}
