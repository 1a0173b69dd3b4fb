package io.isoproof.databases.reference.bugs;

import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionExecutor;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import io.netty.buffer.ByteBuf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the defect of a subclass, and the {@link LostUpdate} that can accompany it. Guarded, like
 * its subclasses, by the transaction engine's lock.
 */
class DefectiveExecutor extends TransactionExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DefectiveExecutor.class);

  /** Bounds the log of a frequent defect. */
  private static final int MAX_LOGGED_FIRING_COUNT = 100;

  private final Trigger trigger;
  private Trigger lostUpdateTrigger = new Trigger(0);

  DefectiveExecutor(DocumentStore documents, double probability) {
    super(documents);
    trigger = new Trigger(probability);
  }

  void setLostUpdateProbability(double probability) {
    lostUpdateTrigger = new Trigger(probability);
  }

  @Override
  protected boolean executeTransaction(TransactionRequest transaction, ByteBuf output) {
    trigger.startTransaction();
    lostUpdateTrigger.startTransaction();
    boolean mayCommit = super.executeTransaction(transaction, output);
    if (trigger.hasFiredWithin(MAX_LOGGED_FIRING_COUNT)
        || lostUpdateTrigger.hasFiredWithin(MAX_LOGGED_FIRING_COUNT)) {
      LOGGER.info(
          "The bug fired in the transaction with {}, which {}.",
          transaction.getAppends(),
          mayCommit ? "proceeds" : "aborts");
    }
    return mayCommit;
  }

  @Override
  protected boolean hasConflict(TransactionRequest transaction, long key) {
    return super.hasConflict(transaction, key)
        && !(LostUpdate.escapesCheck(transaction, key) && lostUpdateTrigger.tryFire());
  }

  /** Returns whether the defect of the subclass fires now. */
  final boolean consumeTrigger() {
    return trigger.tryFire();
  }
}
