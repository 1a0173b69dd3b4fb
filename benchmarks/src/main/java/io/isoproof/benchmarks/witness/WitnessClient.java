package io.isoproof.benchmarks.witness;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.Transaction;
import io.isoproof.benchmarks.forwarding.ForwardingClient;

/** Reports each call of {@code delegate} and its result. Owned by one worker's thread. */
record WitnessClient(Client delegate, FingerprintSender sender) implements ForwardingClient {
  @Override
  public void executeTransaction(Transaction transaction) throws Exception {
    long call = Fingerprints.hashCall(transaction.getOperations());
    sender.addFingerprint(call);
    EventKind outcome = EventKind.INDETERMINATE;
    try {
      delegate.executeTransaction(transaction);
      outcome = EventKind.OK;
    } catch (Exception e) {
      if (classifyError(e, transaction) == ErrorOutcome.FAILED) {
        outcome = EventKind.FAIL;
      }
      throw e;
    } finally {
      sender.addFingerprint(Fingerprints.hashResult(call, outcome, transaction.getOperations()));
    }
  }
}
