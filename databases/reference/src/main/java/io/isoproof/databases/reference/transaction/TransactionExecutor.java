package io.isoproof.databases.reference.transaction;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.isoproof.databases.reference.protocol.TransactionStep;
import io.isoproof.databases.reference.protocol.TransactionStep.Outcome;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Executes transactions on the leader under snapshot isolation. A transaction's snapshot is the
 * applied state at its first step, so the concurrent transactions that precede it are those applied
 * since, and those still being replicated. It aborts if one of them writes a key that it writes:
 * the first committer wins.
 *
 * <p>The protected methods are the steps that deliberate defects override. Guarded by the {@link
 * TransactionEngine}'s lock.
 */
public class TransactionExecutor {
  /** On one core, replicating 1,000 entries a second leaves too little CPU time for clients. */
  private static final Duration BATCH_INTERVAL =
      Duration.ofMillis(Runtime.getRuntime().availableProcessors() == 1 ? 5 : 1);

  protected final DocumentStore documents;
  private final Long2ObjectMap<TransactionRequest> pendingWriters = new Long2ObjectOpenHashMap<>();
  private final ByteBuf listBuffer = Unpooled.buffer();

  public TransactionExecutor(DocumentStore documents) {
    this.documents = documents;
  }

  /** Returns whether {@code transaction} can execute, and otherwise writes its result. */
  final boolean checkSnapshot(TransactionRequest transaction, ByteBuf output) {
    TransactionStep step = transaction.getStep();
    if (step.isFirst() || documents.hasSnapshot(step.snapshotIndex())) {
      return true;
    }
    TransactionCodec.writeOutcome(output, Outcome.SNAPSHOT_UNAVAILABLE);
    return false;
  }

  /** Writes the result to {@code output}, and returns whether the transaction may commit. */
  protected boolean executeTransaction(TransactionRequest transaction, ByteBuf output) {
    for (MicroOperation.Append append : transaction.getAppends()) {
      if (hasConflict(transaction, append.key())) {
        TransactionCodec.writeOutcome(output, Outcome.WRITE_CONFLICT);
        return false;
      }
    }
    TransactionCodec.writeOutcome(output, Outcome.SUCCESS);
    executeReads(transaction, output);
    for (MicroOperation.Append append : transaction.getAppends()) {
      pendingWriters.put(append.key(), transaction);
    }
    return true;
  }

  private void executeReads(TransactionRequest transaction, ByteBuf output) {
    long snapshotIndex = selectSnapshot(transaction);
    if (!transaction.getStep().isLast()) {
      TransactionCodec.writeSnapshot(output, snapshotIndex);
    }
    int appendCount = 0;
    for (MicroOperation operation : transaction.getOperations()) {
      if (operation instanceof MicroOperation.Read read) {
        readList(transaction, read, snapshotIndex, listBuffer.clear());
        transaction.writeAppendedValues(read.key(), appendCount, listBuffer);
        TransactionCodec.writeList(output, listBuffer);
      } else {
        appendCount++;
      }
    }
  }

  /** Returns whether the write of {@code transaction} to {@code key} must abort it. */
  protected boolean hasConflict(TransactionRequest transaction, long key) {
    TransactionStep step = transaction.getStep();
    return pendingWriters.containsKey(key)
        || (!step.isFirst() && documents.isModifiedAfter(key, step.snapshotIndex()));
  }

  /** Returns the log index at which {@code transaction} reads. */
  protected long selectSnapshot(TransactionRequest transaction) {
    TransactionStep step = transaction.getStep();
    return step.isFirst() ? documents.getAppliedPosition().index() : step.snapshotIndex();
  }

  /** Writes the elements that {@code read} sees, without the appends of {@code reader}. */
  protected void readList(
      TransactionRequest reader, MicroOperation.Read read, long snapshotIndex, ByteBuf output) {
    output.writeBytes(
        usesIndex(read)
            ? documents.readIndexedVersion(read.key(), snapshotIndex)
            : documents.readVersion(read.key(), snapshotIndex));
  }

  protected static boolean usesIndex(MicroOperation.Read read) {
    Query query = read.getQuery();
    return query != null && query.getPattern() == ReadPattern.SECONDARY_INDEX;
  }

  /** Returns the future after which the client gets the results of {@code transactions}. */
  protected CompletableFuture<Void> scheduleReply(
      List<TransactionRequest> transactions, CompletableFuture<Void> commit) {
    return commit;
  }

  /** Returns the minimum time between two log entries. Each entry costs every node an fsync. */
  protected Duration getBatchInterval() {
    return BATCH_INTERVAL;
  }

  /** Returns the transaction whose write to {@code key} is being replicated, if any. */
  protected final @Nullable TransactionRequest getPendingWriter(long key) {
    return pendingWriters.get(key);
  }

  /** Ends the pending writes of {@code transaction}, which was applied or abandoned. */
  protected void releaseKeys(TransactionRequest transaction) {
    for (MicroOperation.Append append : transaction.getAppends()) {
      pendingWriters.remove(append.key(), transaction);
    }
  }
}
