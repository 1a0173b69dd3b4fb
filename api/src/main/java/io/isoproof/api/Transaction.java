package io.isoproof.api;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A transaction to run, and what the client learns while it runs. Owned by the worker's thread. The
 * final sweep uses read-only transactions of up to 1,000 distinct keys, which a client may answer
 * with one statement for each table, unless they {@linkplain #hasQueries have queries}.
 */
public final class Transaction {
  private static final Duration PAUSE_POLL_INTERVAL = Duration.ofMillis(50);

  private final List<MicroOperation> operations;
  private final BooleanSupplier isStopping;
  private Node node;
  private boolean commitSent;
  private boolean hasExplicitNode;
  private boolean onReplica;
  private @Nullable String databaseTransactionId;

  public Transaction(List<? extends MicroOperation> operations, Node node) {
    this(operations, node, () -> false);
  }

  /** Creates a transaction whose pauses end early once {@code isStopping}. */
  public Transaction(
      List<? extends MicroOperation> operations, Node node, BooleanSupplier isStopping) {
    this.operations = List.copyOf(operations);
    this.isStopping = isStopping;
    this.node = node;
  }

  public List<MicroOperation> getOperations() {
    return operations;
  }

  public boolean isReadOnly() {
    for (MicroOperation operation : operations) {
      if (operation instanceof MicroOperation.Append) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a read belongs to a {@link Query}. */
  public boolean hasQueries() {
    for (MicroOperation operation : operations) {
      if (operation instanceof MicroOperation.Read read && read.getQuery() != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a read has a pause. The reads before it must then run before that pause. */
  public boolean hasPauses() {
    for (MicroOperation operation : operations) {
      if (operation instanceof MicroOperation.Read read && read.getPause().isPositive()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Sleeps for the {@linkplain MicroOperation.Read#getPause pause} of {@code operation}, if it has
   * one, or until the workload stops. Call it inside the open database transaction.
   */
  public void pauseBefore(MicroOperation operation) throws InterruptedException {
    if (operation instanceof MicroOperation.Read read && read.getPause().isPositive()) {
      long endNanos = System.nanoTime() + read.getPause().toNanos();
      for (long remainingNanos = read.getPause().toNanos();
          remainingNanos > 0 && !isStopping.getAsBoolean();
          remainingNanos = endNanos - System.nanoTime()) {
        Thread.sleep(Duration.ofNanos(Math.min(remainingNanos, PAUSE_POLL_INTERVAL.toNanos())));
      }
    }
  }

  /** Describes the first read that returned corrupt data, or returns null if none did. */
  public @Nullable String describeCorruption() {
    for (MicroOperation operation : operations) {
      if (operation instanceof MicroOperation.Read read && read.getCorruption() != null) {
        return "element %d of key %d stands for corrupt data: %s"
            .formatted(MicroOperation.Read.CORRUPT_ELEMENT, read.key(), read.getCorruption());
      }
    }
    return null;
  }

  /** Returns the node that the history names as contacted. Initially the worker's assigned node. */
  public Node getNode() {
    return node;
  }

  /** Records that the client routed this transaction to {@code node}. */
  public void setNode(Node node) {
    this.node = node;
    hasExplicitNode = true;
  }

  /** Returns whether the client has called {@link #setNode}. */
  public boolean hasExplicitNode() {
    return hasExplicitNode;
  }

  /** Records that a replica ran this transaction. The report counts these for each node. */
  public void markOnReplica() {
    onReplica = true;
  }

  public boolean isOnReplica() {
    return onReplica;
  }

  /** Records that the commit may reach the database. Call it before sending the commit. */
  public void markCommitSent() {
    commitSent = true;
  }

  public boolean isCommitSent() {
    return commitSent;
  }

  /**
   * Records the database's own ID for this transaction. It appears in proofs and costs disk space.
   */
  public void setDatabaseTransactionId(String id) {
    databaseTransactionId = id;
  }

  public @Nullable String getDatabaseTransactionId() {
    return databaseTransactionId;
  }
}
