package io.isoproof.checker.inference;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.graph.SweepKinds;
import io.isoproof.history.HistoryFormatException;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Everything that later operations on one key can depend on. Instances are reused for other keys.
 * The thread that processes the key's partition owns it.
 */
final class KeyState {
  static final long NONE = -1;

  private static final int LENGTH_BITS = 24;
  private static final int BYTES_PER_ELEMENT = 56;
  private static final int FIXED_BYTES = 512;

  static final int MAX_LENGTH = (1 << LENGTH_BITS) - 1;

  long key;

  /** The operations seen so far have ranks in {@code [firstRank, endRank)}. */
  long firstRank;

  long endRank;

  final ElementTable elements = new ElementTable();

  /** The version order: the longest read that is compatible with the earlier ones. */
  long[] orderValues = new long[8];

  /** The element numbers of {@link #orderValues}. */
  int[] orderElements = new int[8];

  int length;

  /** The rank of a transaction that read the whole version order. */
  long witness;

  /**
   * The longest such read outside the final sweep, whose transactions are large, as {@link
   * #packRead}.
   */
  long workloadRead;

  /**
   * False once reads were incompatible or repeated an element. Only {@link CommittedWriteOrder}
   * then gives edges.
   */
  boolean ordered;

  /** The rank of the transaction whose read ended {@link #ordered}. */
  long conflictingReader;

  /** The reads that are no prefix of the version order, if there are any. */
  @Nullable DivergentReads divergentReads;

  /** Whether some writer's consecutive appends are not consecutive in the version order. */
  boolean interleaved;

  /** The length of the prefix of the version order whose edges have been added. */
  int resolvedLength;

  /** The rank of the last committed writer in that prefix. */
  long lastWriter;

  /** Reads that are longer than that prefix, as {@link #packRead}. */
  final LongArrayList waitingReads = new LongArrayList();

  /** The number of leading {@link #waitingReads} that are longer than {@link #blockedLength}. */
  int blockedReadCount;

  int blockedLength;

  /**
   * The ranks of readers that saw {@link #lastWriter}'s version, and so precede the next writer.
   */
  final LongArrayList tailReaders = new LongArrayList();

  /** For a list length, the first transaction that read that version and then appended. */
  final Int2LongOpenHashMap updaters = new Int2LongOpenHashMap(2);

  /** The rank of the key's first conclusive reader in the final sweep, or else of its first one. */
  long sweepReader;

  /** The length of the shortest list that the final sweep returned, or 0 if it returned none. */
  int shortestSweptLength;

  /** The longest prefix of the version order that a read of the final sweep returned. */
  int sweptLength;

  /** The other elements that those reads returned. */
  final BitSet sweptElements = new BitSet(0);

  static long packRead(long rank, int length) {
    return rank << LENGTH_BITS | length;
  }

  static long getReadRank(long read) {
    return read >>> LENGTH_BITS;
  }

  static int getReadLength(long read) {
    return (int) read & MAX_LENGTH;
  }

  void reset(long newKey) {
    key = newKey;
    firstRank = 0;
    endRank = 0;
    blockedReadCount = 0;
    elements.clear();
    length = 0;
    witness = NONE;
    workloadRead = 0;
    ordered = true;
    divergentReads = null;
    interleaved = false;
    resolvedLength = 0;
    lastWriter = NONE;
    waitingReads.clear();
    tailReaders.clear();
    updaters.clear();
    sweepReader = NONE;
    shortestSweptLength = 0;
    sweptLength = 0;
    sweptElements.clear();
  }

  /** Returns the {@link Append} at an index of the version order. */
  long getAppendAt(int index) {
    return elements.getAppend(orderElements[index]);
  }

  void extendOrder(int element, long value) {
    if (length == orderValues.length) {
      growOrder();
    }
    orderValues[length] = value;
    orderElements[length++] = element;
  }

  /** Notes the reader of {@code readLength} elements in the final sweep, but not those elements. */
  void markSweepRead(long rank, int readLength, SweepKinds kinds) {
    shortestSweptLength =
        sweepReader == NONE ? readLength : Math.min(shortestSweptLength, readLength);
    if (sweepReader == NONE || (kinds.isConclusive(rank) && !kinds.isConclusive(sweepReader))) {
      sweepReader = rank;
    }
  }

  /** Returns all elements that the reads of the final sweep returned. */
  BitSet collectSweptElements() {
    BitSet swept = (BitSet) sweptElements.clone();
    for (int index = 0; index < sweptLength; index++) {
      swept.set(orderElements[index]);
    }
    return swept;
  }

  /** Returns the number of elements that committed or that the final sweep returned. */
  int computeExpectedLength(RankSet observedRanks) {
    BitSet swept = collectSweptElements();
    int count = swept.cardinality();
    for (int element = swept.nextClearBit(0);
        element < elements.size();
        element = swept.nextClearBit(element + 1)) {
      count += Append.hasCommitted(elements.getAppend(element), observedRanks) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether the key has one version order, in which every writer is known. */
  boolean isResolved() {
    return ordered && resolvedLength == length;
  }

  /** Returns whether a read of the whole version order may be an intermediate read. */
  boolean hasPartialWriter() {
    return interleaved || (length > 0 && Append.isIntermediate(getAppendAt(length - 1)));
  }

  long estimateBytes() {
    return FIXED_BYTES
        + (divergentReads == null ? 0 : divergentReads.estimateBytes())
        + (long) elements.getCapacity() * BYTES_PER_ELEMENT
        + ((long) waitingReads.elements().length + tailReaders.elements().length) * Long.BYTES;
  }

  private void growOrder() {
    if (length == MAX_LENGTH) {
      throw new HistoryFormatException(
          "a read returned more than the limit of " + MAX_LENGTH + " elements");
    }
    int capacity = Math.min(length * 2, MAX_LENGTH);
    orderValues = Arrays.copyOf(orderValues, capacity);
    orderElements = Arrays.copyOf(orderElements, capacity);
  }
}
