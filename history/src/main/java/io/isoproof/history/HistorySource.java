package io.isoproof.history;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A history as numbered blocks of paired transactions, in approximate completion order.
 *
 * <p>A transaction's rank is its block's base plus its row. The transactions of one process have
 * ranks in the order in which that process ran them. Any thread may read any block, in any order
 * and repeatedly; a block's contents never change, except for the times that {@link
 * #takeRetimedBlocks} announces. I/O errors are {@link java.io.UncheckedIOException}s.
 */
public interface HistorySource extends AutoCloseable {
  /** Returns the number of blocks, which only {@link #refresh} increases. */
  int getBlockCount();

  /** Returns the rank of a block's first row. {@code blockIndex} may equal the block count. */
  long getBlockBase(int blockIndex);

  /** Decodes a block into {@code target}. The wall-time columns are left unspecified. */
  void readBlock(int blockIndex, TransactionBlock target);

  /** Decodes a block into {@code target}, including the wall-time columns. */
  default void readBlockWithWallTimes(int blockIndex, TransactionBlock target) {
    readBlock(blockIndex, target);
  }

  /** As {@link #readBlock}, but leaves the processes and all times unspecified. */
  default void readOperations(int blockIndex, TransactionBlock target) {
    readBlock(blockIndex, target);
  }

  /** Returns a block's bounds, if they are stored with it. */
  default Optional<BlockBounds> findBounds(int blockIndex) {
    return Optional.empty();
  }

  /** Decodes a block's keys. The other columns are left unspecified. */
  default void readKeys(int blockIndex, TransactionBlock target) {
    readOperations(blockIndex, target);
  }

  /** As {@link #readBlock}, but leaves the micro-operations, keys and elements unspecified. */
  default void readTimes(int blockIndex, TransactionBlock target) {
    readBlock(blockIndex, target);
  }

  /**
   * Decodes a block's outcomes, processes and wall-time columns. The others are left unspecified.
   */
  default void readWallTimes(int blockIndex, TransactionBlock target) {
    readBlockWithWallTimes(blockIndex, target);
  }

  /** As {@link #readWallTimes}, and returns the {@link RecordedTransaction#node} of each row. */
  default List<@Nullable String> readNodesAndWallTimes(int blockIndex, TransactionBlock target) {
    readWallTimes(blockIndex, target);
    return readTransactions(blockIndex).stream()
        .<@Nullable String>map(RecordedTransaction::node)
        .toList();
  }

  /** Returns a block's transactions with every recorded field. The list may create them lazily. */
  List<RecordedTransaction> readTransactions(int blockIndex);

  /** Returns some of a block's transactions, and may overwrite {@code buffer} to decode them. */
  default List<RecordedTransaction> readRows(
      int blockIndex, List<Integer> rows, TransactionBlock buffer) {
    return rows.stream().map(readTransactions(blockIndex)::get).toList();
  }

  /**
   * Returns the rows of a block whose completions are not in the first {@code batchCounts} batches
   * of their streams. A history that has no streams has no such row, and so no digest.
   */
  default BitSet selectRowsAfter(int blockIndex, Map<Integer, Long> batchCounts) {
    return new BitSet();
  }

  /** Returns the evidence for two ranks if {@code latestEnd(earlier) < earliestStart(later)}. */
  Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank);

  /** Returns the further timelines of a complete history. Most histories need none. */
  default List<SupplementaryTimeline> listSupplementaryTimelines() {
    return List.of();
  }

  /**
   * Returns the most by which a time of a complete history can differ from the true start or end of
   * its transaction, or 0 if no stream lacks samples on the timeline for long.
   */
  default long getMaxTimeUncertaintyMicros() {
    return 0;
  }

  /** Returns whether its stream recorded {@code sample}, alone or in a handover. */
  default boolean containsClockSample(ClockSample sample) {
    return false;
  }

  /**
   * Returns the missing ranges. Reading a block can reveal corruption, so the list is final only
   * after the source is complete and every block has been read. Rows that are lost in that way
   * appear as failed transactions without micro-operations.
   */
  List<Gap> getGaps();

  /**
   * Returns whether the indexes of a Jepsen file show that operations were removed. That is no gap,
   * because they need not be transactions, but one of them could refute a garbage read.
   */
  default boolean hasMissingIndexes() {
    return false;
  }

  /** Returns the number of transactions in all blocks. */
  default long getTransactionCount() {
    return getBlockBase(getBlockCount());
  }

  /** Returns the index of the block that holds {@code rank}. */
  default int findBlockIndex(long rank) {
    int low = 0;
    int high = getBlockCount() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (getBlockBase(middle) <= rank) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns one transaction with every recorded field. This may decode a whole block. */
  default RecordedTransaction getTransaction(long rank) {
    int blockIndex = findBlockIndex(rank);
    return readTransactions(blockIndex).get(Math.toIntExact(rank - getBlockBase(blockIndex)));
  }

  /** Returns a key as the original history wrote it. */
  default String formatKey(long key) {
    return Long.toString(key);
  }

  /** Returns a thread-safe test of whether {@link #formatKey} gives one of {@code keyNames}. */
  default LongPredicate createKeyTest(Set<String> keyNames) {
    return key -> keyNames.contains(formatKey(key));
  }

  /** Returns a list element as the original history wrote it. */
  default String formatElement(long element) {
    return Long.toString(element);
  }

  /** Returns a process ID as the original history wrote it. */
  default String formatProcess(long process) {
    return Long.toString(process);
  }

  /** Returns the control records, ordered by coordinator epoch and then by sequence. */
  default List<ControlRecord> getControlRecords() {
    return List.of();
  }

  /** Returns a subset of the clock measurements, spread over the run and ordered by wall time. */
  default List<ClockMeasurement> getClockMeasurements() {
    return List.of();
  }

  /**
   * Returns the invocations of a growing history that have no completion yet, as the indeterminate
   * transactions that they become if none follows.
   */
  default List<RecordedTransaction> listOpenInvocations() {
    return List.of();
  }

  /**
   * Returns whether this is the complete history of a run that was never sealed. If every copy of
   * it has lost its end, {@link #getGaps} cannot tell.
   */
  default boolean lacksSeal() {
    return false;
  }

  /** Returns false while {@link #refresh} may still add blocks. */
  default boolean isComplete() {
    return true;
  }

  /**
   * Adds the blocks that a live run has completed since the last call, without waiting for more.
   * One thread calls this; others may read blocks meanwhile.
   */
  default void refresh() {}

  /**
   * Returns the blocks whose earliest starts or latest ends {@link #refresh} may have changed since
   * the last call, because clock evidence arrived after they were read. Their old times must no
   * longer be compared with those of other blocks. The thread that refreshes calls this.
   */
  default List<Integer> takeRetimedBlocks() {
    return List.of();
  }

  @Override
  default void close() {}
}
