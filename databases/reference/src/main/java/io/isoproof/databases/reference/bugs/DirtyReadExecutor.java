package io.isoproof.databases.reference.bugs;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.protocol.Varints;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Rolls back lazily: an aborted transaction's first append stays visible until a read-only
 * transaction has seen it.
 */
final class DirtyReadExecutor extends DefectiveExecutor {
  private static final int MAX_ABORTED_APPENDS = 64;

  private final Long2LongMap abortedAppends = new Long2LongOpenHashMap();

  DirtyReadExecutor(DocumentStore documents, double probability) {
    super(documents, probability);
  }

  @Override
  protected boolean executeTransaction(TransactionRequest transaction, ByteBuf output) {
    boolean mayCommit = super.executeTransaction(transaction, output);
    if (transaction.isReadOnly()) {
      transaction.getOperations().forEach(read -> abortedAppends.remove(read.key()));
    } else if (!mayCommit && consumeTrigger()) {
      if (abortedAppends.size() == MAX_ABORTED_APPENDS) {
        abortedAppends.clear();
      }
      MicroOperation.Append append = transaction.getAppends().getFirst();
      abortedAppends.put(append.key(), append.value());
    }
    return mayCommit;
  }

  @Override
  protected void readList(
      TransactionRequest reader, MicroOperation.Read read, long snapshotIndex, ByteBuf output) {
    long key = read.key();
    super.readList(reader, read, snapshotIndex, output);
    if (reader.isReadOnly() && abortedAppends.containsKey(key)) {
      Varints.writeLong(output, abortedAppends.get(key));
    }
  }
}
