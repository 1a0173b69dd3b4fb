package io.isoproof.checker.inference;

import io.isoproof.checker.graph.SweepKinds;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.history.digest.DigestRead;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * The reads that a history's digests denote, in terms of the keys' present states. It is valid
 * until inference continues, and any thread may read it.
 *
 * <p>Such a read repeats a recorded one that has only ok appends of complete writers, and it takes
 * no part in cycles. So its only effect is that the sweep has returned its elements.
 */
final class DigestCoverage {
  /**
   * A digest whose sum is confirmed. It denotes the version order of each key that it includes,
   * except for {@code laterKeys}.
   *
   * @param laterKeys at least the keys whose longest read a record after the digest's batches
   *     changed
   * @param earlierLists what the digest denotes for those of them that its batches name too
   */
  record Entry(DigestRead read, LongSet laterKeys, Long2ObjectMap<long[]> earlierLists) {
    boolean coversKey(long key) {
      return read.digest().includesKey(key)
          && (!laterKeys.contains(key) || earlierLists.containsKey(key));
    }

    int getListLength(KeyState state) {
      return laterKeys.contains(state.key) ? earlierLists.get(state.key).length : state.length;
    }
  }

  private final List<Entry> entries;
  private final Long2ObjectMap<List<Entry>> entriesByRange = new Long2ObjectOpenHashMap<>();

  DigestCoverage(List<Entry> entries) {
    this.entries = entries;
    for (Entry entry : entries) {
      entriesByRange
          .computeIfAbsent(entry.read().digest().firstKey(), _ -> new ArrayList<>())
          .add(entry);
    }
  }

  boolean hasDigest(long firstKey) {
    return entriesByRange.containsKey(firstKey);
  }

  boolean coversKey(long key) {
    for (Entry entry : listEntries(key)) {
      if (entry.coversKey(key)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the ranks of the transactions whose digests stand for a read of {@code key}. */
  LongStream streamReaders(long key) {
    return listEntries(key).stream()
        .filter(entry -> entry.coversKey(key))
        .mapToLong(entry -> entry.read().rank());
  }

  /**
   * Returns some clusters' keys that a digest of their range leaves out, some of them repeatedly.
   */
  LongStream streamExcludedKeys(IntPredicate isSelectedCluster) {
    LongList keys = new LongArrayList();
    for (List<Entry> rangeEntries : entriesByRange.values()) {
      ListDigest previous = null;
      for (Entry entry : rangeEntries) {
        // Every node repeats a digest.
        if (isSelectedCluster.test(KeyRanges.findCluster(entry.read().digest().firstKey()))
            && !entry.read().digest().equals(previous)) {
          previous = entry.read().digest();
          keys.addAll(previous.excludedKeys());
        }
      }
    }
    return keys.longStream();
  }

  /** Returns the keys for which a digest of their range may not denote the version order. */
  LongStream streamLaterKeys() {
    return entries.stream().flatMapToLong(entry -> entry.laterKeys().longStream());
  }

  /** Returns the length of the shortest list that the sweep returned, or 0 if it returned none. */
  int findShortestSweptLength(KeyState state) {
    int length = state.sweepReader == KeyState.NONE ? Integer.MAX_VALUE : state.shortestSweptLength;
    for (Entry entry : listEntries(state.key)) {
      length = entry.coversKey(state.key) ? Math.min(length, entry.getListLength(state)) : length;
    }
    return length == Integer.MAX_VALUE ? 0 : length;
  }

  /** Records the reads of a key in its {@code state}. No operation may follow. */
  void applyReads(KeyState state, SweepKinds kinds) {
    for (Entry entry : listEntries(state.key)) {
      if (!entry.coversKey(state.key)) {
        continue;
      }
      long rank = entry.read().rank();
      state.markSweepRead(rank, entry.getListLength(state), kinds);
      if (!kinds.isConclusive(state.sweepReader)) {
        state.sweepReader = Math.min(state.sweepReader, rank);
      }
      if (entry.laterKeys().contains(state.key)) {
        Arrays.stream(entry.earlierLists().get(state.key))
            .forEach(value -> state.markSwept(state.elements.findElement(value)));
      } else {
        state.sweptLength = state.length;
      }
    }
  }

  /** Returns the digests of the range of {@code key}. */
  List<Entry> listEntries(long key) {
    return entriesByRange.getOrDefault(KeyRanges.findFirstKey(key), List.of());
  }
}
