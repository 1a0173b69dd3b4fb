package io.isoproof.databases.reference.client;

import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.protocol.TransactionStep;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A step of a transaction for which a worker waits. Shared by the worker, the sender thread and the
 * event loop.
 */
final class PendingTransaction {
  private enum State {
    QUEUED,
    SENT,
    ABANDONED
  }

  /** Either {@code error}, or the {@code reply} to a step that succeeded. */
  private record Result(@Nullable ErrorCode error, TransactionStep.@Nullable Result reply) {}

  private final Transaction transaction;
  private final TransactionStep step;
  private final Duration timeout;
  private final AtomicReference<State> state = new AtomicReference<>(State.QUEUED);
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private volatile Node contactedNode;

  PendingTransaction(Transaction transaction, TransactionStep step, Duration timeout) {
    this.step = step;
    this.transaction = transaction;
    this.timeout = timeout;
    contactedNode = transaction.getNode();
  }

  Duration getTimeout() {
    return timeout;
  }

  TransactionStep getStep() {
    return step;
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

  void reportReply(TransactionStep.Result reply) {
    switch (reply.outcome()) {
      case SUCCESS -> result.complete(new Result(null, reply));
      case WRITE_CONFLICT -> reportError(ErrorCode.WRITE_CONFLICT);
      case SNAPSHOT_UNAVAILABLE -> reportError(ErrorCode.SNAPSHOT_UNAVAILABLE);
    }
  }

  void reportError(ErrorCode error) {
    result.complete(new Result(error, null));
  }

  /** Waits on the worker's thread. */
  TransactionStep.Result awaitSuccess() throws StoreException, InterruptedException {
    Result received = awaitResult();
    if (received.error() != null) {
      throw new StoreException(received.error());
    }
    return Objects.requireNonNull(received.reply());
  }

  private Result awaitResult() throws InterruptedException {
    try {
      return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException e) {
      return new Result(stopWaiting() ? ErrorCode.TIMEOUT : ErrorCode.NO_LEADER, null);
    } finally {
      stopWaiting();
    }
  }

  /** Returns whether this call found the step sent. */
  private boolean stopWaiting() {
    boolean isSent = state.getAndSet(State.ABANDONED) == State.SENT;
    if (isSent) {
      transaction.setNode(contactedNode);
      if (step.isLast()) {
        transaction.markCommitSent();
      }
    }
    return isSent;
  }
}
