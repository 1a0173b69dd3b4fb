package io.isoproof.databases.reference.bugs;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import io.netty.buffer.ByteBuf;
import java.time.Duration;

/**
 * Finds the rows of a query in an old snapshot, and their lists in the current one. A query thus
 * misses recently inserted rows, while each list that it returns is correct.
 */
final class PhantomExecutor extends DefectiveExecutor {
  private final SnapshotHistory history;
  private long staleIndex;

  PhantomExecutor(DocumentStore documents, double probability, Duration staleness) {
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
    boolean isMissed =
        read.getQuery() != null
            && documents.findFirstModification(key) > staleIndex
            && !documents.readVersion(key, staleIndex).hasRemaining()
            && !reader.appendsTo(key)
            && consumeTrigger();
    if (!isMissed) {
      super.readList(reader, read, snapshotIndex, output);
    }
  }
}
