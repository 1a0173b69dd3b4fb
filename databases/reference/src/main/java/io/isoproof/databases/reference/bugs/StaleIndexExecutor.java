package io.isoproof.databases.reference.bugs;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import io.netty.buffer.ByteBuf;
import java.time.Duration;

/**
 * Inserts a row into the secondary index at once, but applies later appends to it only after a
 * delay. An index query thus finds every row, with a list that may be outdated.
 */
final class StaleIndexExecutor extends DefectiveExecutor {
  private final SnapshotHistory history;
  private long staleIndex;

  StaleIndexExecutor(DocumentStore documents, double probability, Duration staleness) {
    super(documents, probability);
    history = new SnapshotHistory(documents, staleness);
  }

  @Override
  protected long selectSnapshot(TransactionRequest transaction) {
    staleIndex = history.findStaleSnapshot();
    return super.selectSnapshot(transaction);
  }

  @Override
  protected void readList(
      TransactionRequest reader, MicroOperation.Read read, long snapshotIndex, ByteBuf output) {
    long key = read.key();
    long indexedIndex = Math.max(staleIndex, documents.findFirstModification(key));
    boolean isStale =
        usesIndex(read)
            && indexedIndex < snapshotIndex
            && documents.isModifiedAfter(key, indexedIndex)
            && !reader.appendsTo(key)
            && consumeTrigger();
    super.readList(reader, read, isStale ? indexedIndex : snapshotIndex, output);
  }
}
