package io.isoproof.checker.inference.archive;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.inference.finishing.KeyFinalizer.Finalization;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.storage.OffHeapLongMap;
import io.isoproof.checker.storage.Storage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ArchiveHandle}s of one partition's keys. Work lists and two counts identify the keys
 * that need finishing, so only an incomplete sweep causes a scan. One thread at a time modifies an
 * instance.
 */
public final class ArchiveIndex {
  /** Bounds the heap of {@link #expectedReadKeys}. */
  private static final int MAX_EXPECTED_READ_KEY_COUNT = 3_000;

  private final OffHeapLongMap handles;

  /** Keys with the indeterminate writer of an unread append, or with none if not finalized. */
  private final FinishingList finishingList;

  /** Keys that were archived as {@link KeyState#isIrregular}, if that is tracked. */
  private final FinishingList irregularKeys;

  private final boolean tracksIrregularKeys;

  /** Some of the keys that expect a read: all of them, unless there were too many at one time. */
  private final LongSet expectedReadKeys = new LongOpenHashSet();

  private long unsweptCount;
  private long expectedReadCount;

  public ArchiveIndex(Storage storage, boolean tracksIrregularKeys) {
    this.tracksIrregularKeys = tracksIrregularKeys;
    irregularKeys = new FinishingList(storage);
    handles = new OffHeapLongMap(storage.indexPool(), storage.pageLimiter());
    finishingList = new FinishingList(storage);
  }

  /** Returns the entry of {@code key}; see {@link ArchiveHandle#isArchived}. */
  public long getEntry(long key) {
    return handles.get(key);
  }

  /** See {@link OffHeapLongMap#prefetchKey}. */
  public long prefetchKey(long key) {
    return handles.prefetchKey(key);
  }

  /** Adds the {@code handle} of the newly archived {@code state}. */
  public void addKey(KeyState state, long handle) {
    replaceEntry(state.key, OffHeapLongMap.ABSENT, handle);
    if (ArchiveHandle.getFinalization(handle) == Finalization.NONE && !state.isListed) {
      finishingList.addEntry(state.key, KeyState.NONE);
    }
    if (tracksIrregularKeys && state.isIrregular()) {
      irregularKeys.addEntry(state.key, KeyState.NONE);
    }
    if (!state.linksIndeterminateAppends) {
      listIndeterminateWriters(state, state.restoredRank);
    }
  }

  private void listIndeterminateWriters(KeyState state, long minRank) {
    for (int element = state.length; element < state.elements.size(); element++) {
      long append = state.elements.getAppend(element);
      if (Append.getStatus(append) == Append.INDETERMINATE && Append.getRank(append) >= minRank) {
        finishingList.addEntry(state.key, Append.getRank(append));
      }
    }
  }

  /** Removes the {@code handle} from which {@code state} was just restored. */
  public void removeKey(KeyState state, long handle) {
    replaceEntry(state.key, handle, ArchiveHandle.RESTORED);
    state.isListed |= ArchiveHandle.getFinalization(handle) == Finalization.NONE;
    if (state.linksIndeterminateAppends) {
      listIndeterminateWriters(state, 0);
      state.linksIndeterminateAppends = false;
    }
    state.restoredRank = state.endRank;
  }

  public void replaceEntry(long key, long oldEntry, long newEntry) {
    handles.put(key, newEntry);
    countEntry(oldEntry, -1);
    countEntry(newEntry, 1);
    if (expectsRead(newEntry) && expectedReadKeys.size() < MAX_EXPECTED_READ_KEY_COUNT) {
      expectedReadKeys.add(key);
    } else if (expectsRead(oldEntry) && !expectsRead(newEntry)) {
      expectedReadKeys.remove(key);
    }
  }

  /** Visits each archived key with its handle. */
  private void visitHandles(OffHeapLongMap.EntryConsumer consumer) {
    handles.forEach(
        (key, entry) -> {
          if (ArchiveHandle.isArchived(entry)) {
            consumer.accept(key, entry);
          }
        });
  }

  /**
   * Returns a superset of the archived keys for which the {@code KeyFinisher} would do anything
   * now.
   *
   * @param unsweptFilter selects the keys to add among those that the sweep has not read, or is
   *     null to add none
   */
  public LongSet listUnfinishedKeys(RankSet observedRanks, @Nullable LongPredicate unsweptFilter) {
    LongSet keys = new LongOpenHashSet(expectedReadKeys);
    finishingList.forEach(
        (key, writer) -> {
          if (writer == KeyState.NONE || observedRanks.contains(writer)) {
            long entry = handles.get(key);
            if (ArchiveHandle.isArchived(entry)
                && (writer != KeyState.NONE
                    || ArchiveHandle.getFinalization(entry) == Finalization.NONE)) {
              keys.add(key);
            }
          }
        });
    if (expectedReadCount > expectedReadKeys.size()
        || (unsweptFilter != null && unsweptCount > 0)) {
      visitHandles(
          (key, handle) -> {
            if (expectsRead(handle)
                || (unsweptFilter != null
                    && !ArchiveHandle.isSwept(handle)
                    && unsweptFilter.test(key))) {
              keys.add(key);
            }
          });
    }
    return keys;
  }

  /** Returns all archived keys, in the order of their records. */
  public long[] listAllKeys() {
    LongArrayList keys = new LongArrayList();
    visitHandles((key, _) -> keys.add(key));
    return sortByAddress(keys.toLongArray());
  }

  /** Adds a superset of the archived keys that are {@link KeyState#isIrregular}. */
  public void collectIrregularKeys(LongSet keys) {
    irregularKeys.forEach(
        (key, _) -> {
          if (ArchiveHandle.isArchived(handles.get(key))) {
            keys.add(key);
          }
        });
  }

  /** Sorts archived {@code keys} into the order of their records, and returns them. */
  public long[] sortByAddress(long[] keys) {
    long[] addresses =
        Arrays.stream(keys).map(key -> ArchiveHandle.getAddress(handles.get(key))).toArray();
    LongArrays.quickSort(addresses, keys);
    return keys;
  }

  private static boolean expectsRead(long entry) {
    return ArchiveHandle.isArchived(entry)
        && ArchiveHandle.getFinalization(entry) == Finalization.EXPECTS_READ;
  }

  private void countEntry(long entry, int increment) {
    if (ArchiveHandle.isArchived(entry)) {
      unsweptCount += ArchiveHandle.isSwept(entry) ? 0 : increment;
      expectedReadCount += expectsRead(entry) ? increment : 0;
    }
  }
}
