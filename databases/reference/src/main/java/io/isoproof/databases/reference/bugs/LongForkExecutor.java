package io.isoproof.databases.reference.bugs;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.time.Duration;

/**
 * Assigns transactions alternately to two sites, each of which sees the other's commits late. This
 * is parallel snapshot isolation: readers at different sites can see two independent writes in
 * opposite orders.
 */
final class LongForkExecutor extends DefectiveExecutor {
  private final SnapshotHistory history;

  /** The site of each recently written key's last writer, in write order. */
  private final Long2IntLinkedOpenHashMap writerSites = new Long2IntLinkedOpenHashMap();

  private int currentSite;
  private long remoteSnapshotIndex;

  LongForkExecutor(DocumentStore documents, double probability, Duration staleness) {
    super(documents, probability);
    history = new SnapshotHistory(documents, staleness);
  }

  @Override
  protected boolean executeTransaction(TransactionRequest transaction, ByteBuf output) {
    long staleIndex = history.findStaleSnapshot();
    while (!writerSites.isEmpty() && isVisibleAtBothSites(writerSites.firstLongKey(), staleIndex)) {
      writerSites.removeFirstInt();
    }
    currentSite = 1 - currentSite;
    remoteSnapshotIndex = consumeTrigger() ? staleIndex : selectSnapshot(transaction);
    boolean mayCommit = super.executeTransaction(transaction, output);
    if (mayCommit) {
      transaction
          .getAppends()
          .forEach(append -> writerSites.putAndMoveToLast(append.key(), currentSite));
    }
    return mayCommit;
  }

  @Override
  protected boolean hasConflict(TransactionRequest transaction, long key) {
    return super.hasConflict(transaction, key)
        || (isWrittenRemotely(key) && documents.isModifiedAfter(key, remoteSnapshotIndex));
  }

  @Override
  protected void readList(
      TransactionRequest reader, MicroOperation.Read read, long snapshotIndex, ByteBuf output) {
    long key = read.key();
    super.readList(
        reader, read, isWrittenRemotely(key) ? remoteSnapshotIndex : snapshotIndex, output);
  }

  private boolean isWrittenRemotely(long key) {
    return writerSites.getOrDefault(key, currentSite) != currentSite;
  }

  private boolean isVisibleAtBothSites(long key, long staleIndex) {
    return getPendingWriter(key) == null && !documents.isModifiedAfter(key, staleIndex);
  }
}
