package io.isoproof.checker.inference;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.graph.SweepKinds;
import io.isoproof.checker.inference.archive.ArchiveHandle;
import io.isoproof.checker.inference.archive.ArchiveIndex;
import io.isoproof.checker.inference.archive.KeyArchive;
import io.isoproof.checker.inference.archive.RangeTotals;
import io.isoproof.checker.inference.finishing.KeyFinalizer;
import io.isoproof.checker.inference.finishing.KeyFinisher;
import io.isoproof.checker.inference.grouping.GroupedBlock;
import io.isoproof.checker.inference.grouping.KeyOrderedGroups;
import io.isoproof.checker.inference.key.ActiveKeys;
import io.isoproof.checker.inference.key.ElementAllocator;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.checker.storage.NativeMemory;
import io.isoproof.checker.storage.OffHeapLongMap;
import io.isoproof.checker.storage.Prefetcher;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.digest.ListSum;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one hash partition: those in use are {@link ActiveKeys}, and the others are in the
 * {@link KeyArchive}. One thread at a time modifies a partition.
 */
final class KeyPartition {
  /**
   * About this many groups are prefetched together. Their data must fit in the second-level cache.
   */
  private static final int PREFETCHED_GROUP_COUNT = 128;

  private final int partition;
  private final InferenceContext context;
  private final ActiveKeys activeKeys;
  private final ArchiveIndex index;
  private final @Nullable KeyState[] prefetchedStates = new KeyState[PREFETCHED_GROUP_COUNT];
  private long keyCount;

  KeyPartition(int partition, InferenceContext context, Storage storage) {
    this.partition = partition;
    this.context = context;
    activeKeys =
        new ActiveKeys(
            context.settings().getPartitionBudgetBytes(),
            context.settings().maxIdleRanks(),
            storage);
    index =
        new ArchiveIndex(
            storage,
            context.settings().expectsDigests() || context.settings().mayPermitDirtyReads());
  }

  int getIndex() {
    return partition;
  }

  long getKeyCount() {
    return keyCount;
  }

  /** Applies the groups of this partition, key by key. Batches must be passed in order. */
  void analyzeBatch(List<GroupedBlock> batch, InferenceWorker worker) {
    KeyOrderedGroups groups = worker.groups;
    KeyArchive archive = worker.archive;
    groups.sortGroups(batch, partition);
    for (int from = 0, to = 0; from < groups.getKeyCount(); from = to) {
      int endGroup = groups.getFirstGroup(from) + PREFETCHED_GROUP_COUNT;
      while (to < groups.getKeyCount() && groups.getFirstGroup(to) < endGroup) {
        to++;
      }
      analyzeKeys(groups, from, to, worker);
    }
    GroupedBlock last = groups.getLastBlock();
    archiveRetiredKeys(activeKeys.selectRetiredStates(last.endRank, last.clocks), worker);
    groups.releaseBlocks();
    worker.regularAnalyzer.releaseBlocks();
    for (KeyState state : activeKeys.selectExcessStates()) {
      archiveKey(state, state.restoredRank > 0, archive);
    }
  }

  /** Idle keys have left the processor's caches, so this loads them in slices, like a batch's. */
  private void archiveRetiredKeys(List<KeyState> states, InferenceWorker worker) {
    for (int from = 0; from < states.size(); from += PREFETCHED_GROUP_COUNT) {
      List<KeyState> slice =
          states.subList(from, Math.min(states.size(), from + PREFETCHED_GROUP_COUNT));
      long sum = 0;
      for (int offset = 0; offset < slice.size(); offset++) {
        sum += slice.get(offset).prefetchFields();
      }
      for (int offset = 0; offset < slice.size(); offset++) {
        sum += slice.get(offset).prefetchArrays() + index.prefetchKey(slice.get(offset).key);
      }
      worker.prefetcher.consumeSum(sum);
      slice.forEach(state -> archiveKey(state, false, worker.archive));
    }
  }

  /** Moves the active keys that need no finishing into the running totals. */
  void archiveCompleteKeys(KeyArchive archive) {
    for (KeyState state : List.copyOf(activeKeys.getStates())) {
      if (ActiveKeys.canArchive(state)
          && KeyFinalizer.classifyKey(state) == KeyFinalizer.Finalization.COMPLETE) {
        archiveKey(state, false, archive);
      }
    }
  }

  /** Passes every key that may need finishing to {@code finisher}, at the end of the history. */
  void finishKeys(
      UnfinishedKeys unfinished,
      KeyFinisher finisher,
      KeyArchive archive,
      boolean hasReleasedDigests) {
    SweepKinds kinds = context.graph().getSweepKinds();
    for (KeyState state : activeKeys.getStates()) {
      unfinished.digests().applyReads(state, kinds);
      finisher.finishKey(state, hasReleasedDigests);
    }
    visitArchivedKeys(
        index.sortByAddress(unfinished.listKeys(partition, index).toLongArray()),
        archive,
        state -> {
          long handle = index.getEntry(state.key);
          boolean wasResolved = state.isResolved();
          archive.revertFinalization(handle, state);
          unfinished.digests().applyReads(state, kinds);
          if (finisher.finishKey(state, hasReleasedDigests) && !wasResolved) {
            // The auxiliary vertex needs the readers that finishing has resolved.
            index.replaceEntry(state.key, handle, archive.archiveKey(state, true));
          }
        });
    activeKeys.reduceBudget();
    activeKeys.selectExcessStates().forEach(state -> archiveKey(state, true, archive));
  }

  /** Visits the active and the unfinished keys that {@code filter} accepts, in ascending order. */
  void visitUnfinishedKeys(
      UnfinishedKeys unfinished,
      KeyArchive archive,
      LongPredicate filter,
      Consumer<KeyState> visitor) {
    LongSet keys = unfinished.listKeys(partition, index);
    activeKeys.getStates().forEach(state -> keys.add(state.key));
    for (long key : keys.longStream().sorted().toArray()) {
      if (filter.test(key)) {
        visitor.accept(loadKey(key, archive));
      }
    }
  }

  /**
   * Adds the keys for which no digest may stand to {@code excludedKeys}. Returns what turns {@link
   * KeyArchive#getTotals} into the sums of the other keys' longest reads.
   */
  RangeTotals sumIncludedKeys(LongSet excludedKeys, KeyArchive archive) {
    RankSet observedRanks = context.graph().getObservedRanks();
    RangeTotals totals = new RangeTotals();
    BiConsumer<KeyState, Boolean> classifier =
        (state, isSummed) -> {
          if (!state.hasCompleteRead(observedRanks) || state.isIrregular()) {
            excludedKeys.add(state.key);
          } else if (!isSummed) {
            totals.addLongestRead(state);
          }
        };
    activeKeys.visitKeys(
        (state, key) -> {
          totals.addRange(key);
          if (!excludedKeys.contains(key)) {
            classifier.accept(state, false);
          }
        });
    LongSet candidates = index.listUnfinishedKeys(observedRanks, null);
    index.collectIrregularKeys(candidates);
    candidates.forEach(totals::addRange);
    candidates.removeIf(excludedKeys::contains);
    visitArchivedKeys(
        index.sortByAddress(candidates.toLongArray()),
        archive,
        state -> classifier.accept(state, ArchiveHandle.isSummed(index.getEntry(state.key))));
    excludedKeys.forEach(
        key -> {
          long entry =
              activeKeys.findState(key) == null ? index.getEntry(key) : OffHeapLongMap.ABSENT;
          if (ArchiveHandle.isSummed(entry)) {
            archive.addSummary(key, entry, totals.getSum(key), -1);
          }
        });
    return totals;
  }

  /** Sums the longest read of each key that {@link KeyArchive#getTotals} omits. */
  RangeTotals sumRemainingKeys(KeyArchive archive) {
    RangeTotals totals = new RangeTotals();
    activeKeys.getStates().forEach(totals::addLongestRead);
    LongSet keys = index.listUnfinishedKeys(context.graph().getObservedRanks(), null);
    keys.removeIf(key -> ArchiveHandle.isSummed(index.getEntry(key)));
    visitArchivedKeys(index.sortByAddress(keys.toLongArray()), archive, totals::addLongestRead);
    return totals;
  }

  /** Removes the longest read of {@code key} from {@code sum}, if the history has that key. */
  void subtractLongestRead(long key, KeyArchive archive, ListSum sum) {
    long entry = index.getEntry(key);
    if (ArchiveHandle.isSummed(entry)) {
      archive.addSummary(key, entry, sum, -1);
    } else if (ArchiveHandle.isArchived(entry) || activeKeys.findState(key) != null) {
      long[] values = loadKey(key, archive).copyOrder();
      sum.addList(key, values, values.length, -1);
    }
  }

  /** Passes the state of every key to {@code visitor}, which must not modify or keep it. */
  void visitAllKeys(KeyArchive archive, Consumer<KeyState> visitor) {
    activeKeys.getStates().forEach(visitor);
    visitArchivedKeys(index.listAllKeys(), archive, visitor);
  }

  /** As {@link #visitAllKeys}, for at least the keys that are {@link KeyState#isIrregular}. */
  void visitIrregularKeys(KeyArchive archive, Consumer<KeyState> visitor) {
    activeKeys.getStates().stream().filter(KeyState::isIrregular).forEach(visitor);
    LongSet keys = new LongOpenHashSet();
    index.collectIrregularKeys(keys);
    visitArchivedKeys(index.sortByAddress(keys.toLongArray()), archive, visitor);
  }

  /** Returns the state of a key for reading. Any thread may call this while none modifies. */
  KeyState loadKey(long key, KeyArchive archive) {
    KeyState state = activeKeys.findState(key);
    if (state == null) {
      state = new KeyState(new ElementAllocator());
      loadInactiveKey(key, archive, state);
    }
    return state;
  }

  /** Passes a temporary copy of each of {@code keys} to {@code visitor}. */
  private void visitArchivedKeys(long[] keys, KeyArchive archive, Consumer<KeyState> visitor) {
    KeyState state = new KeyState(new ElementAllocator());
    for (long key : keys) {
      loadInactiveKey(key, archive, state);
      visitor.accept(state);
      state.clear();
    }
  }

  private void loadInactiveKey(long key, KeyArchive archive, KeyState state) {
    state.key = key;
    long entry = index.getEntry(key);
    if (ArchiveHandle.isArchived(entry)) {
      archive.loadKey(entry, state);
    }
  }

  /** Fills {@link #prefetchedStates}. Each loop follows one more reference for all keys. */
  private void prefetchKeys(KeyOrderedGroups groups, int from, int to, Prefetcher prefetcher) {
    long[] inactiveKeys = prefetcher.getBuffer(to - from);
    int inactiveCount = 0;
    for (int keyIndex = from; keyIndex < to; keyIndex++) {
      KeyState state = activeKeys.findState(groups.getKey(keyIndex));
      prefetchedStates[keyIndex - from] = state;
      inactiveKeys[inactiveCount] = groups.getKey(keyIndex);
      inactiveCount += state == null ? 1 : 0;
    }
    long sum = 0;
    for (int offset = 0; offset < to - from; offset++) {
      KeyState state = prefetchedStates[offset];
      sum += state == null ? 0 : state.prefetchFields();
    }
    for (int offset = 0; offset < to - from; offset++) {
      KeyState state = prefetchedStates[offset];
      sum += state == null ? 0 : state.prefetchArrays();
    }
    prefetcher.consumeSum(sum + prefetchSummaries(inactiveKeys, inactiveCount));
  }

  /** Overwrites {@code keys}, and returns an arbitrary number. */
  private long prefetchSummaries(long[] keys, int count) {
    long sum = 0;
    for (int offset = 0; offset < count; offset++) {
      sum += index.prefetchKey(keys[offset]);
    }
    for (int offset = 0; offset < count; offset++) {
      keys[offset] = index.getEntry(keys[offset]);
    }
    for (int offset = 0; offset < count; offset++) {
      if (ArchiveHandle.isArchived(keys[offset])) {
        sum += NativeMemory.getLong(ArchiveHandle.getAddress(keys[offset]));
      }
    }
    return sum;
  }

  private void analyzeKeys(KeyOrderedGroups groups, int from, int to, InferenceWorker worker) {
    groups.prefetchGroups(groups.getFirstGroup(from), groups.getFirstGroup(to));
    prefetchKeys(groups, from, to, worker.prefetcher);
    for (int keyIndex = from; keyIndex < to; keyIndex++) {
      analyzeKey(groups, keyIndex, prefetchedStates[keyIndex - from], worker);
    }
  }

  private void analyzeKey(
      KeyOrderedGroups groups, int keyIndex, @Nullable KeyState state, InferenceWorker worker) {
    KeyArchive archive = worker.archive;
    int group = groups.getFirstGroup(keyIndex);
    int endGroup = groups.getFirstGroup(keyIndex + 1);
    while (state == null) {
      state = activateKey(groups.getKey(keyIndex), groups, group, archive);
      if (state == null && ++group == endGroup) {
        return;
      }
    }
    if (!worker.regularAnalyzer.tryAnalyzeGroups(state, groups, group, endGroup)) {
      worker.analyzer.analyzeGroups(state, groups, group, endGroup);
    }
    activeKeys.recordUse(state, groups.getBlock(endGroup - 1).clocks);
    if (!ActiveKeys.canArchive(state)) {
      return;
    }
    // The sweep has too few ranks for a key to become idle.
    if (state.sweepReader != KeyState.NONE
        || activeKeys.isRetired(state, groups.getLastBlock().clocks)) {
      archiveKey(state, false, archive);
    } else if (activeKeys.exceedsBudget()) {
      // The least recently used keys are those that this batch is about to use.
      archiveKey(state, true, archive);
    }
  }

  /** Returns the new active state of a group's key, or null if the archive absorbed the group. */
  private @Nullable KeyState activateKey(
      long key, KeyOrderedGroups groups, int group, KeyArchive archive) {
    GroupedBlock block = groups.getBlock(group);
    long handle = index.getEntry(key);
    if (!ArchiveHandle.isArchived(handle)) {
      keyCount++;
      return activeKeys.addState(key, block.baseRank);
    }
    long newHandle =
        archive.tryRecordReads(
            key, handle, block, groups.getFirstOperation(group), groups.getEndOperation(group));
    if (newHandle != KeyArchive.NOT_RECORDED) {
      index.replaceEntry(key, handle, newHandle);
      archive.updateTotals(key, handle, newHandle);
      return null;
    }
    KeyState state = activeKeys.addState(key, block.baseRank);
    archive.updateTotals(key, handle, OffHeapLongMap.ABSENT);
    archive.restoreKey(handle, state);
    index.removeKey(state, handle);
    return state;
  }

  private void archiveKey(KeyState state, boolean isTemporary, KeyArchive archive) {
    long handle = archive.archiveKey(state, isTemporary);
    index.addKey(state, handle);
    archive.updateTotals(state.key, OffHeapLongMap.ABSENT, handle);
    activeKeys.removeState(state);
  }
}
