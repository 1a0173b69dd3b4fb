package io.isoproof.benchmarks.witness;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import io.isoproof.benchmarks.forwarding.ForwardingClient;

/** Reports each call of {@code delegate} and its result. Owned by one worker's thread. */
record WitnessClient(Client delegate, FingerprintSender sender, boolean pinned)
    implements ForwardingClient {
  @Override
  public void executeTransaction(Transaction transaction) throws Exception {
    reportCall(transaction, () -> delegate.executeTransaction(transaction));
  }

  @Override
  public void scanLists(ListScan scan) throws Exception {
    ListScan decodingScan = ForwardingClient.createDecodingScan(scan);
    reportCall(scan.getTransaction(), () -> delegate.scanLists(decodingScan));
  }

  @Override
  public int getMaxScanKeyCount() {
    return delegate.getMaxScanKeyCount();
  }

  private interface DelegateCall {
    void run() throws Exception;
  }

  private void reportCall(Transaction transaction, DelegateCall delegateCall) throws Exception {
    if (pinned && ForwardingClient.isIndexComparison(transaction)) {
      delegateCall.run();
      return;
    }
    long call = Fingerprints.hashCall(transaction.getOperations());
    reportEvent(call, transaction);
    EventKind outcome = EventKind.INDETERMINATE;
    try {
      delegateCall.run();
      outcome = EventKind.OK;
    } catch (Exception e) {
      if (classifyError(e, transaction) == ErrorOutcome.FAILED) {
        outcome = EventKind.FAIL;
      }
      throw e;
    } finally {
      reportEvent(Fingerprints.hashResult(call, outcome, transaction.getOperations()), transaction);
    }
  }

  private void reportEvent(long fingerprint, Transaction transaction) {
    if (pinned
        && transaction.getOperations().stream().allMatch(MicroOperation.Read.class::isInstance)) {
      sender.addPinnedEvent(
          PinnedEvent.createEvent(
              fingerprint, Thread.currentThread().threadId(), transaction.getOperations()));
    } else {
      sender.addFingerprint(fingerprint);
    }
  }
}
