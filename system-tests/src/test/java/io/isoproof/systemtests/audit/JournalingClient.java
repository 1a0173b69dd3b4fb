package io.isoproof.systemtests.audit;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import io.isoproof.benchmarks.forwarding.ForwardingClient;
import java.io.IOException;

/** Journals what {@code delegate} is asked and what it answers. Owned by one worker's thread. */
record JournalingClient(Client delegate, ClientJournal journal) implements ForwardingClient {
  @Override
  public void executeTransaction(Transaction transaction) throws Exception {
    journalCall(transaction, () -> delegate.executeTransaction(transaction));
  }

  @Override
  public void scanLists(ListScan scan) throws Exception {
    journalCall(
        scan.getTransaction(), () -> delegate.scanLists(ForwardingClient.createDecodingScan(scan)));
  }

  @Override
  public int getMaxScanKeyCount() {
    return delegate.getMaxScanKeyCount();
  }

  private interface DelegateCall {
    void run() throws Exception;
  }

  private void journalCall(Transaction transaction, DelegateCall call) throws Exception {
    if (ForwardingClient.isIndexComparison(transaction)) {
      call.run();
      return;
    }
    long startNanos = System.nanoTime();
    appendCall(transaction, startNanos, null);
    try {
      call.run();
    } catch (Exception e) {
      boolean failed = classifyError(e, transaction) == ErrorOutcome.FAILED;
      appendCall(transaction, startNanos, failed ? "fail" : "info");
      throw e;
    }
    appendCall(transaction, startNanos, "ok");
  }

  private void appendCall(Transaction transaction, long startNanos, String outcome)
      throws IOException {
    ClientCall call =
        new ClientCall(
            journal.getProcessId(),
            getWorkerId(),
            startNanos,
            outcome == null ? Long.MAX_VALUE : System.nanoTime(),
            outcome,
            transaction.getOperations().stream().map(JournalingClient::convertOperation).toList());
    transaction.setDatabaseTransactionId(call.formatId());
    journal.appendCall(call);
  }

  /** A worker is a virtual thread. Commit probes are separate sessions on one platform thread. */
  private static long getWorkerId() {
    Thread thread = Thread.currentThread();
    return thread.isVirtual() ? thread.threadId() : -thread.threadId();
  }

  private static Operation convertOperation(MicroOperation operation) {
    return switch (operation) {
      case MicroOperation.Append append -> Operation.createAppend(append.key(), append.value());
      case MicroOperation.Read read ->
          Operation.createRead(read.key(), read.getResult())
              .withQuery(
                  read.getQuery() == null ? null : read.getQuery().getPattern().getKeyword());
    };
  }
}
