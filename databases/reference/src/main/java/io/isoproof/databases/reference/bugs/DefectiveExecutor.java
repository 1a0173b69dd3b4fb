package io.isoproof.databases.reference.bugs;

import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionExecutor;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import io.netty.buffer.ByteBuf;
import java.util.SplittableRandom;

/**
 * Decides when a defect fires. Each transaction sets a trigger with the configured probability, and
 * the next transaction that the defect can affect consumes it. Thus a rare defect is not spent on
 * transactions that it leaves unchanged. Guarded, like its subclasses, by the transaction engine's
 * monitor.
 */
abstract class DefectiveExecutor extends TransactionExecutor {
  private final SplittableRandom random = new SplittableRandom();
  private final double probability;
  private boolean triggered;

  DefectiveExecutor(DocumentStore documents, double probability) {
    super(documents);
    this.probability = probability;
  }

  @Override
  protected boolean executeTransaction(TransactionRequest transaction, ByteBuf output) {
    triggered |= random.nextDouble() < probability;
    return super.executeTransaction(transaction, output);
  }

  /** Returns whether the defect fires now. */
  final boolean consumeTrigger() {
    boolean fires = triggered;
    triggered = false;
    return fires;
  }
}
