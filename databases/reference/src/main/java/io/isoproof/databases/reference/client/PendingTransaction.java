package io.isoproof.databases.reference.client;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A transaction for which a worker waits. Shared by the worker, the sender thread and the event
 * loop.
 */
final class PendingTransaction {
  private enum State {
    QUEUED,
    SENT,
    ABANDONED
  }

  /** Either {@code error}, or the {@code lists} that a committed transaction read. */
  private record Result(@Nullable ErrorCode error, List<long[]> lists) {}

  private final Transaction transaction;
  private final Duration timeout;
  private final AtomicReference<State> state = new AtomicReference<>(State.QUEUED);
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private volatile Node contactedNode;

  PendingTransaction(Transaction transaction, Duration timeout) {
    this.transaction = transaction;
    this.timeout = timeout;
    contactedNode = transaction.getNode();
  }

  Duration getTimeout() {
    return timeout;
  }

  List<MicroOperation> getOperations() {
    return transaction.getOperations();
  }

  /**
   * Returns false if the worker no longer waits, in which case the transaction must not be sent.
   */
  boolean markSent(Node node) {
    contactedNode = node;
    return state.compareAndSet(State.QUEUED, State.SENT);
  }

  /**
   * Records that the node did not execute the transaction. Returns false if the worker no longer
   * waits.
   */
  boolean markRejected() {
    return state.compareAndSet(State.SENT, State.QUEUED);
  }

  boolean hasResult() {
    return result.isDone();
  }

  void reportCommit(List<long[]> lists) {
    result.complete(new Result(null, lists));
  }

  void reportError(ErrorCode error) {
    result.complete(new Result(error, List.of()));
  }

  /** Waits on the worker's thread, and stores the lists that were read in the transaction. */
  void awaitCommit() throws StoreException, InterruptedException {
    Result received = awaitResult();
    if (received.error() != null) {
      throw new StoreException(received.error());
    }
    int listIndex = 0;
    for (MicroOperation operation : getOperations()) {
      if (operation instanceof MicroOperation.Read read) {
        read.setResult(received.lists().get(listIndex++));
      }
    }
  }

  private Result awaitResult() throws InterruptedException {
    try {
      return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException e) {
      stopWaiting();
      return new Result(
          transaction.isCommitSent() ? ErrorCode.TIMEOUT : ErrorCode.NO_LEADER, List.of());
    } finally {
      stopWaiting();
    }
  }

  private void stopWaiting() {
    if (state.getAndSet(State.ABANDONED) == State.SENT) {
      transaction.markCommitSent();
      transaction.setNode(contactedNode);
    }
  }
}
