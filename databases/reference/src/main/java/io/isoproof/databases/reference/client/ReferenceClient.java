package io.isoproof.databases.reference.client;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import java.time.Duration;

/** One worker's view of the process's shared connections. It has no state of its own. */
record ReferenceClient(TransactionSender sender, Duration timeout) implements Client {
  @Override
  public void executeTransaction(Transaction transaction)
      throws StoreException, InterruptedException {
    if (transaction.getOperations().size() > TransactionCodec.MAX_OPERATION_COUNT) {
      throw new StoreException(ErrorCode.TOO_MANY_OPERATIONS);
    }
    PendingTransaction pending = new PendingTransaction(transaction, timeout);
    sender.enqueueTransaction(pending);
    pending.awaitCommit();
  }

  @Override
  public ErrorOutcome classifyError(Exception error, Transaction transaction) {
    return error instanceof StoreException failure
        ? failure.getCode().getOutcome()
        : ErrorOutcome.INDETERMINATE;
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
}
