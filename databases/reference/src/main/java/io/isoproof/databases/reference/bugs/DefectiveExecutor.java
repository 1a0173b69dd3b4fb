package io.isoproof.databases.reference.bugs;

import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionExecutor;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import io.netty.buffer.ByteBuf;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a defect fires. Each transaction sets a trigger with the configured probability, and
 * the next transaction that the defect can affect consumes it. Thus a rare defect is not spent on
 * transactions that it leaves unchanged. Guarded, like its subclasses, by the transaction engine's
 * monitor.
 */
abstract class DefectiveExecutor extends TransactionExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DefectiveExecutor.class);

  /** Bounds the log of a frequent defect. */
  private static final int MAX_LOGGED_FIRING_COUNT = 100;

  private final SplittableRandom random = new SplittableRandom();
  private final double probability;
  private boolean triggered;
  private long firingCount;

  DefectiveExecutor(DocumentStore documents, double probability) {
    super(documents);
    this.probability = probability;
  }

  @Override
  protected boolean executeTransaction(TransactionRequest transaction, ByteBuf output) {
    triggered |= random.nextDouble() < probability;
    long previousFiringCount = firingCount;
    boolean mayCommit = super.executeTransaction(transaction, output);
    if (firingCount > previousFiringCount && firingCount <= MAX_LOGGED_FIRING_COUNT) {
      LOGGER.info(
          "The bug fired in the transaction with {}, which {}.",
          transaction.getAppends(),
          mayCommit ? "proceeds" : "aborts");
    }
    return mayCommit;
  }

  /** Returns whether the defect fires now. */
  final boolean consumeTrigger() {
    boolean fires = triggered;
    triggered = false;
    firingCount += fires ? 1 : 0;
    return fires;
  }
}
