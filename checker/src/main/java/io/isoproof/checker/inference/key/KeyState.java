package io.isoproof.checker.inference.key;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.graph.SweepKinds;
import io.isoproof.history.HistoryFormatException;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.util.Arrays;

/**
 * Everything that later operations on one key can depend on. Instances are reused for other keys.
 * The thread that processes the key's partition owns it.
 */
public final class KeyState {
  public static final long NONE = -1;
  public static final long UNREAD = -1;

  private static final int LENGTH_BITS = 24;
  private static final int BYTES_PER_UPDATER = 32;
  private static final int RETAINED_READER_CAPACITY = 6;

  /** An element's note is its first reader plus 1, followed by this bit. */
  private static final long SWEPT_NOTE = 1;

  /** The objects of a state and its entries in {@link ActiveKeys}, without the arrays' contents. */
  static final int FIXED_BYTES = 304;

  static final int MAX_LENGTH = (1 << LENGTH_BITS) - 1;

  public long key;

  /** The operations seen so far have ranks in {@code [firstRank, endRank)}. */
  public long firstRank;

  public long endRank;

  public long operationCount;

  /** The first {@link #length} elements are the version order. */
  public final ElementTable elements;

  /** The length of the longest read that is compatible with the earlier ones. */
  public int length;

  /** The rank of a transaction that read the whole version order. */
  public long witness;

  /**
   * The longest such read outside the final sweep, whose transactions are large, as {@link
   * #packRead}.
   */
  public long workloadRead;

  /**
   * False once reads were incompatible or repeated an element. Only {@code CommittedWriteOrder}
   * then gives edges.
   */
  public boolean ordered;

  /** The rank of the transaction whose read ended {@link #ordered}. */
  public long conflictingReader;

  /** The address of the key's latest record in {@link DivergentReads}. */
  public long lastDivergentRead;

  /** Whether some writer's consecutive appends are not consecutive in the version order. */
  public boolean interleaved;

  /** Whether the key has been counted as an incompatible order. */
  public boolean isCountedAsIncompatible;

  /** The length of the prefix of the version order whose edges have been added. */
  public int resolvedLength;

  /** The rank of the last committed writer in that prefix. */
  public long lastWriter;

  /** Reads that are longer than that prefix, as {@link #packRead}. */
  public LongList waitingReads = LongLists.EMPTY_LIST;

  /**
   * The readers that saw {@link #lastWriter}'s version, and so precede the next writer, as {@link
   * #packTailReader}.
   */
  public final LongArrayList tailReaders = new LongArrayList(RETAINED_READER_CAPACITY);

  /** For a list length, the first transaction that read that version and then appended. */
  public Int2LongMap updaters = Int2LongMaps.EMPTY_MAP;

  /** The rank of the key's first conclusive reader in the final sweep, or else of its first one. */
  public long sweepReader;

  /** The length of the shortest list that the final sweep returned, or 0 if it returned none. */
  public int shortestSweptLength;

  /** The longest prefix of the version order that a read of the final sweep returned. */
  public int sweptLength;

  /** Whether the key's {@code FinishingList} has an entry for it without a writer. */
  public boolean isListed;

  /** Whether an archived key's edges include those of its unread indeterminate appends. */
  public boolean linksIndeterminateAppends;

  /** The {@link #endRank} when the key was last restored from the archive, or 0. */
  public long restoredRank;

  // Only ActiveKeys uses these two.
  int activeIndex;
  long countedBytes;

  public KeyState(ElementAllocator allocator) {
    elements = new ElementTable(allocator);
    clear();
  }

  public static long packRead(long rank, int length) {
    return rank << LENGTH_BITS | length;
  }

  public static long getReadRank(long read) {
    return read >>> LENGTH_BITS;
  }

  public static int getReadLength(long read) {
    return (int) read & MAX_LENGTH;
  }

  /** Returns the rank, or its complement for a missing row. */
  public static long packTailReader(long rank, boolean hasMissingRow) {
    return hasMissingRow ? ~rank : rank;
  }

  public static long getTailRank(long tailReader) {
    return tailReader ^ (tailReader >> (Long.SIZE - 1));
  }

  public static boolean hasMissingRow(long tailReader) {
    return tailReader < 0;
  }

  /** Forgets all operations, and releases their memory. */
  public void clear() {
    firstRank = 0;
    endRank = 0;
    operationCount = 0;
    elements.clear();
    length = 0;
    witness = NONE;
    workloadRead = 0;
    ordered = true;
    lastDivergentRead = DivergentReads.NONE;
    interleaved = false;
    isCountedAsIncompatible = false;
    resolvedLength = 0;
    lastWriter = NONE;
    waitingReads = LongLists.EMPTY_LIST;
    tailReaders.clear();
    tailReaders.trim(2 * RETAINED_READER_CAPACITY);
    updaters = Int2LongMaps.EMPTY_MAP;
    sweepReader = NONE;
    shortestSweptLength = 0;
    sweptLength = 0;
    isListed = false;
    linksIndeterminateAppends = false;
    restoredRank = 0;
  }

  /** Returns the {@link Append} at an index of the version order. */
  public long getAppendAt(int index) {
    return elements.getAppend(index);
  }

  /** Appends {@code element} to the version order, which renumbers it and one other. */
  public void extendOrder(int element) {
    if (length == MAX_LENGTH) {
      throw new HistoryFormatException(
          "a read returned more than the limit of " + MAX_LENGTH + " elements");
    }
    elements.swapElements(element, length++);
  }

  public boolean isRead(int element) {
    return element < length || elements.getNote(element) != 0;
  }

  /**
   * Returns the rank of a transaction that read {@code element}, or {@link #UNREAD}. Unless the
   * writer's outcome is ok, it is the lowest such rank.
   */
  public long getReader(int element) {
    long reader = (elements.getNote(element) >>> 1) - 1;
    return reader == UNREAD && element < length ? witness : reader;
  }

  /** Sets the first reader of {@code element}. An ok append in the version order needs none. */
  public void setReader(int element, long rank) {
    elements.setNote(element, (rank + 1) << 1);
  }

  public void addWaitingRead(long read) {
    if (waitingReads.isEmpty()) {
      waitingReads = new LongArrayList();
    }
    waitingReads.add(read);
  }

  public void addUpdater(int readLength, long rank) {
    if (updaters.isEmpty()) {
      updaters = new Int2LongOpenHashMap(2);
    }
    updaters.put(readLength, rank);
  }

  /** Notes the reader of {@code readLength} elements in the final sweep, but not those elements. */
  public void markSweepRead(long rank, int readLength, SweepKinds kinds) {
    shortestSweptLength =
        sweepReader == NONE ? readLength : Math.min(shortestSweptLength, readLength);
    if (sweepReader == NONE || (kinds.isConclusive(rank) && !kinds.isConclusive(sweepReader))) {
      sweepReader = rank;
    }
  }

  /** Notes that the final sweep returned a read {@code element} in a list that diverges. */
  public void markSwept(int element) {
    elements.setNote(element, elements.getNote(element) | SWEPT_NOTE);
  }

  /** Returns whether a read of the final sweep returned {@code element}. */
  public boolean isSwept(int element) {
    return element < sweptLength || (elements.getNote(element) & SWEPT_NOTE) != 0;
  }

  /** Returns the number of elements that committed or that the final sweep returned. */
  public int computeExpectedLength(RankSet observedRanks) {
    int count = sweptLength;
    for (int element = sweptLength; element < elements.size(); element++) {
      count +=
          isSwept(element) || Append.hasCommitted(elements.getAppend(element), observedRanks)
              ? 1
              : 0;
    }
    return count;
  }

  /** Returns whether the longest read has exactly the committed appends. */
  public boolean hasCompleteRead(RankSet observedRanks) {
    for (int element = 0; element < elements.size(); element++) {
      if (Append.hasCommitted(elements.getAppend(element), observedRanks) != (element < length)) {
        return false;
      }
    }
    return isResolved();
  }

  /**
   * Returns whether the key has no single order, or a read of the whole order can prove something
   * by itself: an intermediate or aborted read, or the commit of an indeterminate transaction.
   */
  public boolean isIrregular() {
    for (int index = 0; index < length; index++) {
      if (!Append.isOk(getAppendAt(index))) {
        return true;
      }
    }
    return !ordered || hasPartialWriter();
  }

  public long[] copyOrder() {
    long[] values = new long[length];
    Arrays.setAll(values, elements::getValue);
    return values;
  }

  /** Returns whether the key has one version order, in which every writer is known. */
  public boolean isResolved() {
    return ordered && resolvedLength == length;
  }

  /** Returns whether a read of the whole version order may be an intermediate read. */
  public boolean hasPartialWriter() {
    return interleaved || (length > 0 && Append.isIntermediate(getAppendAt(length - 1)));
  }

  long estimateBytes() {
    return FIXED_BYTES
        + elements.getHeapBytes()
        + (long) updaters.size() * BYTES_PER_UPDATER
        + ((long) waitingReads.size() + tailReaders.elements().length) * Long.BYTES;
  }

  /** Loads this state's objects, and returns an arbitrary number. */
  public long prefetchFields() {
    return key + sweepReader + elements.size() + tailReaders.size();
  }

  /** Loads this state's arrays, and returns an arbitrary number. */
  public long prefetchArrays() {
    return elements.prefetchElements() + tailReaders.elements().length;
  }
}
