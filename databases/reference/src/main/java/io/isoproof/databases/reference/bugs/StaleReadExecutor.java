package io.isoproof.databases.reference.bugs;

import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import java.time.Duration;

/**
 * Gives read-only transactions an old snapshot, as a lagging replica would. The history is still
 * snapshot-isolated, but violates process order and real-time order.
 */
final class StaleReadExecutor extends DefectiveExecutor {
  private final SnapshotHistory history;

  StaleReadExecutor(DocumentStore documents, double probability, Duration staleness) {
    super(documents, probability);
    history = new SnapshotHistory(documents, staleness);
  }

  @Override
  protected long selectSnapshot(TransactionRequest transaction) {
    long staleIndex = history.findStaleSnapshot();
    boolean isAffected =
        transaction.isReadOnly()
            && transaction.getOperations().stream()
                .anyMatch(read -> documents.isModifiedAfter(read.key(), staleIndex));
    return isAffected && consumeTrigger() ? staleIndex : super.selectSnapshot(transaction);
  }
}
