package io.isoproof.databases.reference.transaction;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.protocol.Varints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The transactions that commit in one log entry. The entry is a sequence of varints: the term in
 * which they executed, the batch ID, then the key and value of each append. Guarded by the {@link
 * TransactionEngine}'s lock until it is taken for replication, and unchanged afterwards.
 */
public final class CommitBatch {
  private static final int TARGET_ENTRY_LENGTH = 1 << 20;

  private final long id;
  private final ByteBuf entry = Unpooled.buffer();
  private final List<TransactionRequest> transactions = new ArrayList<>();
  private final CompletableFuture<Void> commit = new CompletableFuture<>();

  CommitBatch(long term, long id) {
    this.id = id;
    Varints.writeLong(entry, term);
    Varints.writeLong(entry, id);
  }

  public long getId() {
    return id;
  }

  public ByteBuffer getEntry() {
    return entry.nioBuffer();
  }

  void addTransaction(TransactionRequest transaction) {
    transactions.add(transaction);
    for (MicroOperation.Append append : transaction.getAppends()) {
      Varints.writeLong(entry, append.key());
      Varints.writeLong(entry, append.value());
    }
  }

  boolean isFull() {
    return entry.readableBytes() >= TARGET_ENTRY_LENGTH;
  }

  List<TransactionRequest> getTransactions() {
    return transactions;
  }

  CompletableFuture<Void> getCommit() {
    return commit;
  }
}
