package io.isoproof.databases.reference.client;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.isoproof.databases.reference.protocol.TransactionStep;
import java.time.Duration;
import java.util.List;

/** One worker's view of the process's shared connections. Owned by that worker. */
final class ReferenceClient implements Client {
  private final TransactionSender sender;
  private final Duration timeout;
  private final Alarm alarm = new Alarm();
  private boolean isClosed;

  ReferenceClient(TransactionSender sender, Duration timeout) {
    this.sender = sender;
    this.timeout = timeout;
    sender.getActivity().addClient();
  }

  @Override
  public void executeTransaction(Transaction transaction)
      throws StoreException, InterruptedException {
    if (transaction.getOperations().size() > TransactionCodec.MAX_OPERATION_COUNT) {
      throw new StoreException(ErrorCode.TOO_MANY_OPERATIONS);
    }
    List<MicroOperation> operations = transaction.getOperations();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long snapshotIndex = TransactionStep.NO_SNAPSHOT;
    int startIndex = 0;
    for (int index = 1; index < operations.size(); index++) {
      if (operations.get(index) instanceof MicroOperation.Read read
          && read.getPause().isPositive()) {
        var step = new TransactionStep(operations.subList(0, index), snapshotIndex, false);
        snapshotIndex = executeStep(transaction, step, startIndex, deadlineNanos);
        startIndex = index;
        transaction.pauseBefore(read);
      }
    }
    var lastStep = new TransactionStep(operations, snapshotIndex, true);
    executeStep(transaction, lastStep, startIndex, deadlineNanos);
    QueryRows.finishQueries(operations);
  }

  /** Sets the results of the operations from {@code startIndex}, and returns the snapshot. */
  private long executeStep(
      Transaction transaction, TransactionStep step, int startIndex, long deadlineNanos)
      throws StoreException, InterruptedException {
    PendingTransaction pending = new PendingTransaction(transaction, step, timeout);
    TransactionStep.Result result;
    sender.getActivity().beginStep();
    try {
      sender.enqueueTransaction(pending);
      result = pending.awaitSuccess(alarm, deadlineNanos);
    } finally {
      sender.getActivity().endStep();
    }
    int listIndex = 0;
    for (int index = 0; index < step.operations().size(); index++) {
      if (step.operations().get(index) instanceof MicroOperation.Read read) {
        long[] elements = result.lists().get(listIndex++);
        if (index >= startIndex) {
          read.setResult(elements);
        }
      }
    }
    return result.snapshotIndex();
  }

  @Override
  public ErrorOutcome classifyError(Exception error, Transaction transaction) {
    if (error instanceof StoreException failure) {
      return transaction.isCommitSent() ? failure.getCode().getOutcome() : ErrorOutcome.FAILED;
    }
    return ErrorOutcome.INDETERMINATE;
  }

  @Override
  public boolean isConflict(Exception error) {
    return error instanceof StoreException failure && failure.getCode() == ErrorCode.WRITE_CONFLICT;
  }

  @Override
  public String describeError(Exception error) {
    return error instanceof StoreException failure
        ? failure.getCode().name()
        : Client.super.describeError(error);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      sender.getActivity().removeClient();
    }
  }
}
