package io.isoproof.databases.reference.bugs;

import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import java.time.Duration;

/**
 * Discards old versions after a fixed time, and gives a transaction that still needs them the
 * current snapshot instead of an error. It then sees commits that its earlier reads did not.
 */
final class ExpiredSnapshotExecutor extends DefectiveExecutor {
  private final SnapshotHistory history;

  ExpiredSnapshotExecutor(DocumentStore documents, double probability, Duration staleness) {
    super(documents, probability);
    history = new SnapshotHistory(documents, staleness);
  }

  @Override
  protected long selectSnapshot(TransactionRequest transaction) {
    long snapshotIndex = super.selectSnapshot(transaction);
    boolean isAffected =
        snapshotIndex < history.findStaleSnapshot()
            && transaction.getOperations().stream()
                .anyMatch(operation -> documents.isModifiedAfter(operation.key(), snapshotIndex));
    return isAffected && consumeTrigger() ? documents.getAppliedPosition().index() : snapshotIndex;
  }
}
