package io.isoproof.databases.reference.client;

import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.isoproof.databases.reference.protocol.TransactionStep;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A step of a transaction for which a worker waits. Shared by the worker, the sender and the
 * dispatcher.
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
  private final Thread worker = Thread.currentThread();
  private final AtomicReference<State> state = new AtomicReference<>(State.QUEUED);
  private volatile @Nullable Result result;
  private volatile Node contactedNode;

  /** Call this on the worker's thread. */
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
    return result != null;
  }

  /** Resumes the worker with the result that {@code input} has next. */
  void deliverResult(ByteBuf input) {
    TransactionStep.Result reply =
        TransactionCodec.readResult(input, step.isLast(), step.countReads());
    result =
        switch (reply.outcome()) {
          case SUCCESS -> new Result(null, reply);
          case WRITE_CONFLICT -> new Result(ErrorCode.WRITE_CONFLICT, null);
          case SNAPSHOT_UNAVAILABLE -> new Result(ErrorCode.SNAPSHOT_UNAVAILABLE, null);
        };
    resumeWorker();
  }

  private void resumeWorker() {
    if (state.get() != State.ABANDONED) {
      LockSupport.unpark(worker);
    }
  }

  /** Resumes the worker, with {@code error} unless the step has a result. */
  void reportError(ErrorCode error) {
    if (result == null) {
      result = new Result(error, null);
    }
    resumeWorker();
  }

  /** Waits on the worker's thread. */
  TransactionStep.Result awaitSuccess(Alarm alarm, long deadlineNanos)
      throws StoreException, InterruptedException {
    Result received = awaitResult(alarm, deadlineNanos);
    if (received.error() != null) {
      throw new StoreException(received.error());
    }
    return Objects.requireNonNull(received.reply());
  }

  private Result awaitResult(Alarm alarm, long deadlineNanos) throws InterruptedException {
    try {
      Result received;
      while ((received = result) == null) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        if (!alarm.parkUntil(deadlineNanos)) {
          return new Result(stopWaiting() ? ErrorCode.TIMEOUT : ErrorCode.NO_LEADER, null);
        }
      }
      return received;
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
