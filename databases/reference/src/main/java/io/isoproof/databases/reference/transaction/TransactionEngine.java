package io.isoproof.databases.reference.transaction;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.protocol.EncodedLists;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.isoproof.databases.reference.protocol.TransactionStep;
import io.isoproof.databases.reference.protocol.Varints;
import io.isoproof.databases.reference.storage.BucketIndex;
import io.isoproof.databases.reference.storage.Checkpoint;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.storage.LogPosition;
import io.isoproof.databases.reference.storage.PrefetchedDocuments;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Groups executed transactions into log entries, and applies committed entries.
 *
 * <p>An entry takes effect only if its Raft term is the term of the state that its transactions
 * read. That one rule makes snapshots current without a clock: the entry was created after the
 * reads, and precedes every entry of a later leader, so no later leader had committed anything at
 * the time of the reads. Read-only transactions therefore wait for an entry too, except under
 * {@link ReadConcern#LOCAL}.
 *
 * <p>Thread-safe. The client event loop, the batch submitter and the Ratis apply thread share one
 * lock.
 */
public final class TransactionEngine {
  /** More entries in flight only queue, and each costs every node a sync. */
  private static final int MAX_REPLICATING_BATCHES = 3;

  /** Transactions of this size read the disk in parallel, before they take the lock. */
  private static final int BULK_OPERATION_COUNT = 64;

  /** The documents of this many appends fit in the processor's first cache. */
  private static final int APPENDS_PER_CHUNK = 64;

  /** Fair, because a busy event loop would otherwise starve the thread that applies entries. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private final Condition batchesChanged = lock.newCondition();
  private final DocumentStore documents;
  private final TransactionExecutor executor;
  private final ReadConcern readConcern;
  private final Deque<CommitBatch> openBatches = new ArrayDeque<>();
  private final Map<Long, CommitBatch> replicatingBatches = new HashMap<>();
  private long lastBatchId;

  public TransactionEngine(
      DocumentStore documents, TransactionExecutor executor, ReadConcern readConcern) {
    this.readConcern = readConcern;
    this.documents = documents;
    this.executor = executor;
  }

  /**
   * Executes the transactions in {@code input} and writes their results to {@code output}. The
   * results are valid once the returned future completes. If it fails, the outcomes are unknown.
   *
   * @param leaderTerm a term in which this node was elected
   * @param earlyResultListener receives, before the future completes, the index and the result of
   *     each transaction that does not wait for replication. {@code output} omits those results.
   */
  public CompletableFuture<Void> executeTransactions(
      long leaderTerm, ByteBuf input, ByteBuf output, Consumer<ByteBuf> earlyResultListener) {
    List<TransactionRequest> transactions = new ArrayList<>();
    LongList keys = new LongArrayList(input.readableBytes() / Long.BYTES);
    LongList bulkKeys = new LongArrayList();
    while (input.isReadable()) {
      TransactionStep step = TransactionCodec.readStep(input);
      transactions.add(new TransactionRequest(step));
      if (step.operations().size() >= BULK_OPERATION_COUNT) {
        step.operations().stream()
            .filter(MicroOperation.Read.class::isInstance)
            .forEach(read -> bulkKeys.add(read.key()));
      } else {
        for (MicroOperation operation : step.operations()) {
          keys.add(operation.key());
        }
      }
    }
    if (bulkKeys.isEmpty()) {
      return executeInOpenBatch(
          leaderTerm, transactions, keys, PrefetchedDocuments.NONE, output, earlyResultListener);
    }
    return CompletableFuture.supplyAsync(() -> documents.prefetchDocuments(bulkKeys.toLongArray()))
        .thenCompose(
            prefetched ->
                executeInOpenBatch(
                    leaderTerm, transactions, keys, prefetched, output, earlyResultListener));
  }

  private CompletableFuture<Void> executeInOpenBatch(
      long leaderTerm,
      List<TransactionRequest> transactions,
      LongList keys,
      PrefetchedDocuments prefetched,
      ByteBuf output,
      Consumer<ByteBuf> earlyResultListener) {
    lock.lock();
    try {
      if (leaderTerm != documents.getAppliedPosition().term()) {
        return CompletableFuture.failedFuture(
            new IOException("Term " + leaderTerm + " is not the applied term"));
      }
      documents.usePrefetched(prefetched);
      documents.warmDocuments(keys);
      CommitBatch batch = getOpenBatch();
      ByteBuf earlyResults = Unpooled.buffer();
      for (int index = 0; index < transactions.size(); index++) {
        TransactionRequest transaction = transactions.get(index);
        int resultOffset = output.writerIndex();
        if (executor.checkSnapshot(transaction, output)
            && executor.executeTransaction(transaction, output)
            && (readConcern == ReadConcern.MAJORITY || !transaction.getAppends().isEmpty())) {
          batch.addTransaction(transaction);
        } else {
          Varints.writeLong(earlyResults, index);
          earlyResults.writeBytes(output, resultOffset, output.writerIndex() - resultOffset);
          output.writerIndex(resultOffset);
        }
      }
      if (earlyResults.isReadable()) {
        earlyResultListener.accept(earlyResults);
      }
      return executor.scheduleReply(transactions, batch.getCommit());
    } finally {
      lock.unlock();
    }
  }

  /**
   * Replaces {@code lists} by those of {@code keys}. Each list is at least as recent as this node's
   * applied entries, but the lists are not one snapshot.
   */
  public void readAppliedLists(long[] keys, EncodedLists lists) {
    // A document leaves memory only after a checkpoint has it, so memory must be searched first.
    Int2ObjectMap<ByteBuffer> recentVersions = findRecentVersions(keys);
    EncodedLists checkpointed = recentVersions.isEmpty() ? lists : new EncodedLists();
    checkpointed.reset(keys.length);
    documents.readCheckpointedVersions(keys, checkpointed);
    if (!recentVersions.isEmpty()) {
      lists.reset(keys.length);
      for (int index = 0; index < keys.length; index++) {
        lists.addList(recentVersions.getOrDefault(index, checkpointed.getList(index)));
      }
    }
  }

  /** Like {@link #readAppliedLists}, from the secondary index alone. */
  public void readAppliedIndex(long[] keys, EncodedLists lists) {
    EncodedLists records = new EncodedLists();
    readAppliedLists(Arrays.stream(keys).map(BucketIndex::findRecordKey).toArray(), records);
    lists.reset(keys.length);
    for (int index = 0; index < keys.length; index++) {
      lists.addList(BucketIndex.extractElements(records.getList(index), keys[index]));
    }
  }

  private Int2ObjectMap<ByteBuffer> findRecentVersions(long[] keys) {
    lock.lock();
    try {
      return documents.findRecentVersions(keys);
    } finally {
      lock.unlock();
    }
  }

  /** Blocks until a batch can be replicated, and closes it to further transactions. */
  public CommitBatch takeBatch() throws InterruptedException {
    lock.lock();
    try {
      while (openBatches.isEmpty() || replicatingBatches.size() >= MAX_REPLICATING_BATCHES) {
        batchesChanged.await();
      }
      CommitBatch batch = openBatches.removeFirst();
      replicatingBatches.put(batch.getId(), batch);
      return batch;
    } finally {
      lock.unlock();
    }
  }

  /** Returns the minimum time between two calls of {@link #takeBatch}. */
  public Duration getBatchInterval() {
    return executor.getBatchInterval();
  }

  /**
   * Abandons a batch that the log rejected, or whose leader stepped down. Releasing its keys is
   * safe, because either the batch is not in the log or no later batch of its term can be.
   */
  public void abandonBatch(CommitBatch batch) {
    lock.lock();
    try {
      releaseBatch(batch);
      batch
          .getCommit()
          .completeExceptionally(
              new IOException("The outcome of batch " + batch.getId() + " is unknown"));
    } finally {
      lock.unlock();
    }
  }

  /** Applies the committed {@code entry}, which a {@link CommitBatch} of any node produced. */
  public void applyEntry(LogPosition position, ByteBuffer entry) {
    lock.lock();
    try {
      advancePosition(position);
      ByteBuf input = Unpooled.wrappedBuffer(entry);
      if (Varints.readLong(input) != position.term()) {
        return;
      }
      // A term has one leader, so a batch of this term with the same ID is the same batch.
      CommitBatch batch = replicatingBatches.get(Varints.readLong(input));
      if (batch != null) {
        // The replies leave first. The lock delays later transactions until the appends are
        // visible.
        batch.getCommit().complete(null);
        releaseBatch(batch);
      }
      LongList keys = new LongArrayList(APPENDS_PER_CHUNK);
      long[] values = new long[APPENDS_PER_CHUNK];
      while (input.isReadable()) {
        for (keys.clear(); keys.size() < values.length && input.isReadable(); ) {
          keys.add(Varints.readLong(input));
          values[keys.size() - 1] = Varints.readLong(input);
        }
        documents.warmDocuments(keys);
        for (int index = 0; index < keys.size(); index++) {
          documents.appendElement(keys.getLong(index), values[index]);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /** Records that the log is applied up to {@code position}. */
  public void advancePosition(LogPosition position) {
    lock.lock();
    try {
      if (position.term() != documents.getAppliedPosition().term()) {
        abandonAllBatches();
      }
      documents.setAppliedPosition(position);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns the next checkpoint if one is due, which is after {@code maxEntryCount} entries at the
   * latest.
   */
  public @Nullable Checkpoint pollCheckpoint(int maxEntryCount) {
    lock.lock();
    try {
      return documents.isCheckpointDue(maxEntryCount) ? documents.prepareCheckpoint() : null;
    } finally {
      lock.unlock();
    }
  }

  public void resetToCheckpoint() {
    lock.lock();
    try {
      abandonAllBatches();
      documents.resetToCheckpoint();
    } finally {
      lock.unlock();
    }
  }

  private CommitBatch getOpenBatch() {
    if (openBatches.isEmpty() || openBatches.getLast().isFull()) {
      openBatches.addLast(new CommitBatch(documents.getAppliedPosition().term(), ++lastBatchId));
      batchesChanged.signalAll();
    }
    return openBatches.getLast();
  }

  private void abandonAllBatches() {
    List.copyOf(replicatingBatches.values()).forEach(this::abandonBatch);
    openBatches.forEach(this::abandonBatch);
    openBatches.clear();
  }

  private void releaseBatch(CommitBatch batch) {
    replicatingBatches.remove(batch.getId());
    batch.getTransactions().forEach(executor::releaseKeys);
    batchesChanged.signalAll();
  }
}
