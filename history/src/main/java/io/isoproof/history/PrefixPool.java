package io.isoproof.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Collects the lists that a block's reads returned, and stores a list once for all reads of a key
 * that are prefixes of it. One thread owns an instance.
 */
public final class PrefixPool {
  private static final int NONE = -1;

  /** Bounds the work for a read when a broken database returns many incompatible lists. */
  private static final int MAX_COMPARED_LISTS = 8;

  private final IntArrayList newestListByKey = new IntArrayList();
  private final IntArrayList olderLists = new IntArrayList();
  private final IntArrayList offsets = new IntArrayList();
  private final IntArrayList lengths = new IntArrayList();
  private final IntArrayList capacities = new IntArrayList();
  private long[] arena = new long[0];
  private int arenaSize;
  private int elementCount;

  public int getElementCount() {
    return elementCount;
  }

  /** Makes the key indexes below {@code keyCount} valid. */
  public void setKeyCount(int keyCount) {
    while (newestListByKey.size() < keyCount) {
      newestListByKey.add(NONE);
    }
  }

  /**
   * Loads what {@link #addRead} compares first for a key, and returns bits that the caller must
   * store. The loads depend on no unpredictable branch, so the cache misses of consecutive calls
   * overlap.
   */
  public long prefetchList(int keyIndex) {
    if (arenaSize == 0) {
      return 0;
    }
    int list = Math.max(0, newestListByKey.getInt(keyIndex));
    int offset = offsets.getInt(list);
    return arena[offset] | arena[offset + lengths.getInt(list) / 2];
  }

  /** Returns the index of a list that begins with {@code values[offset, offset + length)}. */
  public int addRead(int keyIndex, long[] values, int offset, int length) {
    int list = findCompatibleList(keyIndex, values, offset, length);
    if (list == NONE) {
      list = offsets.size();
      olderLists.add(newestListByKey.set(keyIndex, list));
      offsets.add(0);
      lengths.add(0);
      capacities.add(0);
    }
    int storedLength = lengths.getInt(list);
    if (length > storedLength) {
      ensureCapacity(list, length);
      int addedCount = length - storedLength;
      System.arraycopy(
          values, offset + storedLength, arena, offsets.getInt(list) + storedLength, addedCount);
      lengths.set(list, length);
      elementCount += addedCount;
    }
    return list;
  }

  /** Stores the lists one after another in {@code target}. No read may be added afterwards. */
  public void copyElements(long[] target) {
    int poolOffset = 0;
    for (int list = 0; list < offsets.size(); list++) {
      int arenaOffset = offsets.set(list, poolOffset);
      System.arraycopy(arena, arenaOffset, target, poolOffset, lengths.getInt(list));
      poolOffset += lengths.getInt(list);
    }
  }

  /** Returns the offset at which {@link #copyElements} stored a list. */
  public int getOffset(int list) {
    return offsets.getInt(list);
  }

  /** Fills the element pool of {@code target} and replaces its reads' list indexes by offsets. */
  void writeElements(TransactionBlock target) {
    target.setElementCount(elementCount);
    copyElements(target.getElements());
    long[] arguments = target.getArguments();
    for (int operation = 0; operation < target.getOperationCount(); operation++) {
      if (target.getKinds()[operation] == TransactionBlock.READ) {
        int list = TransactionBlock.getReadOffset(arguments[operation]);
        int length = TransactionBlock.getReadLength(arguments[operation]);
        arguments[operation] = TransactionBlock.packRead(getOffset(list), length);
      }
    }
  }

  public void clear() {
    newestListByKey.clear();
    olderLists.clear();
    offsets.clear();
    lengths.clear();
    capacities.clear();
    arenaSize = 0;
    elementCount = 0;
  }

  private int findCompatibleList(int keyIndex, long[] values, int offset, int length) {
    int list = newestListByKey.getInt(keyIndex);
    for (int compared = 0; list != NONE && compared < MAX_COMPARED_LISTS; compared++) {
      int start = offsets.getInt(list);
      int commonLength = Math.min(length, lengths.getInt(list));
      if (Arrays.equals(
          arena, start, start + commonLength, values, offset, offset + commonLength)) {
        return list;
      }
      list = olderLists.getInt(list);
    }
    return NONE;
  }

  private void ensureCapacity(int list, int length) {
    if (length <= capacities.getInt(list)) {
      return;
    }
    int capacity = Math.addExact(length, length / 2 + 8);
    arena = LongArrays.grow(arena, Math.addExact(arenaSize, capacity));
    System.arraycopy(arena, offsets.set(list, arenaSize), arena, arenaSize, lengths.getInt(list));
    capacities.set(list, capacity);
    arenaSize += capacity;
  }
}
