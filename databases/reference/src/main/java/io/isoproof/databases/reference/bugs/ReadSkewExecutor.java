package io.isoproof.databases.reference.bugs;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;

/**
 * Serves the first key of a read-only transaction from an old snapshot, as a cache with late
 * invalidation would, and the other keys from the current one. The reader can then see only a part
 * of another transaction.
 */
final class ReadSkewExecutor extends DefectiveExecutor {
  private final SnapshotHistory history;
  private long firstKeySnapshotIndex;

  ReadSkewExecutor(DocumentStore documents, double probability, Duration staleness) {
    super(documents, probability);
    history = new SnapshotHistory(documents, staleness);
  }

  @Override
  protected long selectSnapshot(TransactionRequest transaction) {
    long currentIndex = super.selectSnapshot(transaction);
    long staleIndex = history.findStaleSnapshot();
    firstKeySnapshotIndex =
        isAffected(transaction, staleIndex) && consumeTrigger() ? staleIndex : currentIndex;
    return currentIndex;
  }

  @Override
  protected void readList(
      TransactionRequest reader, MicroOperation.Read read, long snapshotIndex, ByteBuf output) {
    long key = read.key();
    boolean isFirstKey = key == reader.getOperations().getFirst().key();
    super.readList(reader, read, isFirstKey ? firstKeySnapshotIndex : snapshotIndex, output);
  }

  private boolean isAffected(TransactionRequest transaction, long staleIndex) {
    List<MicroOperation> reads = transaction.getOperations();
    if (!transaction.isReadOnly() || reads.isEmpty()) {
      return false;
    }
    long firstKey = reads.getFirst().key();
    return documents.isModifiedAfter(firstKey, staleIndex)
        && reads.stream()
            .anyMatch(
                read ->
                    read.key() != firstKey && documents.isModifiedAfter(read.key(), staleIndex));
  }
}
