package io.isoproof.checker.inference.key;

import io.isoproof.checker.storage.Storage;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The states of one partition's keys that are in use, and the choice of those to archive. One
 * thread at a time modifies an instance.
 */
public final class ActiveKeys {
  /** The ratio of the longest and the shortest idle period after which a key counts as retired. */
  private static final int IDLE_RANGE_RATIO = 64;

  /** Minus the logarithm of the probability that a live key counts as retired, which is 1e-4. */
  private static final double RETIREMENT_CONFIDENCE = 9.2;

  /** A key with more elements stays active, because encoding it would take too much heap. */
  private static final int MAX_ARCHIVED_SIZE = 1 << 17;

  private static final int MAX_HEAP_ARRAY_LENGTH = 1 << 17;
  private static final int SCAN_INTERVAL_RANKS_PER_STATE = 256;
  private static final int FINAL_BUDGET_DIVISOR = 4;

  private static final int CLOCK_BITS =
      Integer.SIZE - Integer.numberOfLeadingZeros(KeySpaceClocks.CLOCK_COUNT);
  private static final int CLOCK_MASK = (1 << CLOCK_BITS) - 1;
  private static final long NO_DEADLINE = Long.MAX_VALUE & ~CLOCK_MASK;

  private final long minIdleRanks;
  private final long maxIdleRanks;
  private final ElementAllocator allocator;
  private final Long2ObjectOpenHashMap<KeyState> statesByKey =
      new Long2ObjectOpenHashMap<>(4, 0.4f);
  private final List<KeyState> states = new ArrayList<>();

  /**
   * For each of {@link #states}, the reading of its {@link KeySpaceClocks clock} from which it
   * counts as retired, followed by the bits of that clock's index.
   */
  private final LongArrayList deadlines = new LongArrayList();

  private final List<KeyState> spareStates = new ArrayList<>();
  private long budgetBytes;
  private long usedBytes;
  private long nextScanRank;

  public ActiveKeys(long budgetBytes, long maxIdleRanks, Storage storage) {
    this.budgetBytes = budgetBytes;
    this.maxIdleRanks = maxIdleRanks;
    minIdleRanks = maxIdleRanks / IDLE_RANGE_RATIO;
    allocator =
        new ElementAllocator(
            storage, Math.clamp(budgetBytes / 4 / Long.BYTES, 0, MAX_HEAP_ARRAY_LENGTH));
  }

  public @Nullable KeyState findState(long key) {
    return statesByKey.get(key);
  }

  public List<KeyState> getStates() {
    return states;
  }

  /** Passes each state with its key, so that {@code visitor} need not load the state. */
  public void visitKeys(ObjLongConsumer<KeyState> visitor) {
    Long2ObjectMaps.fastForEach(
        statesByKey, entry -> visitor.accept(entry.getValue(), entry.getLongKey()));
  }

  /** Adds an empty state for a key that is used at {@code rank}. */
  public KeyState addState(long key, long rank) {
    KeyState state = spareStates.isEmpty() ? new KeyState(allocator) : spareStates.removeLast();
    state.key = key;
    state.firstRank = rank;
    state.activeIndex = states.size();
    state.countedBytes = 0;
    states.add(state);
    deadlines.add(NO_DEADLINE);
    statesByKey.put(key, state);
    return state;
  }

  /** Updates the used bytes and the deadline, after a use of {@code state} at {@code clocks}. */
  public void recordUse(KeyState state, KeySpaceClocks clocks) {
    long byteCount = state.estimateBytes();
    usedBytes += byteCount - state.countedBytes;
    state.countedBytes = byteCount;
    int clock = KeySpaceClocks.findClock(state.key);
    long reading = clocks.getReading(clock) + computeIdleRanks(state);
    deadlines.set(
        state.activeIndex, canArchive(state) ? reading << CLOCK_BITS | clock : NO_DEADLINE);
  }

  public boolean isRetired(KeyState state, KeySpaceClocks clocks) {
    return hasPassed(deadlines.getLong(state.activeIndex), clocks);
  }

  private static boolean hasPassed(long deadline, KeySpaceClocks clocks) {
    return deadline >>> CLOCK_BITS <= clocks.getReading((int) deadline & CLOCK_MASK);
  }

  public boolean exceedsBudget() {
    return usedBytes > budgetBytes;
  }

  public void removeState(KeyState state) {
    KeyState last = states.removeLast();
    long lastDeadline = deadlines.popLong();
    if (state.activeIndex < states.size()) {
      last.activeIndex = state.activeIndex;
      states.set(last.activeIndex, last);
      deadlines.set(last.activeIndex, lastDeadline);
    }
    statesByKey.remove(state.key);
    usedBytes -= state.countedBytes;
    state.clear();
    if ((long) spareStates.size() * KeyState.FIXED_BYTES < getSpareBytes()) {
      spareStates.add(state);
    }
  }

  public static boolean canArchive(KeyState state) {
    return state.elements.size() + state.tailReaders.size() <= MAX_ARCHIVED_SIZE;
  }

  /** Returns some of the states that count as retired at {@code rank} and {@code clocks}. */
  public List<KeyState> selectRetiredStates(long rank, KeySpaceClocks clocks) {
    if (rank < nextScanRank) {
      return List.of();
    }
    nextScanRank =
        rank
            + Math.clamp(
                (long) states.size() * SCAN_INTERVAL_RANKS_PER_STATE, minIdleRanks, maxIdleRanks);
    allocator.trimSpareArrays(getSpareBytes());
    List<KeyState> retired = new ArrayList<>();
    for (int index = 0; index < states.size(); index++) {
      if (hasPassed(deadlines.getLong(index), clocks)) {
        retired.add(states.get(index));
      }
    }
    return retired;
  }

  /** Keeps only a part of the budget, because proofs need the heap after the last block. */
  public void reduceBudget() {
    budgetBytes /= FINAL_BUDGET_DIVISOR;
    spareStates.clear();
    allocator.trimSpareArrays(0);
  }

  /** Returns the least recently used states if the budget is nearly used up, and otherwise none. */
  public List<KeyState> selectExcessStates() {
    if (usedBytes <= budgetBytes / 16 * 15) {
      return List.of();
    }
    // Sorting the states themselves would load each one from memory for every comparison.
    long[] endRanks = new long[states.size()];
    long[] indexes = new long[states.size()];
    int count = 0;
    for (int index = 0; index < states.size(); index++) {
      if (deadlines.getLong(index) != NO_DEADLINE) {
        endRanks[count] = states.get(index).endRank;
        indexes[count++] = index;
      }
    }
    LongArrays.quickSort(endRanks, indexes, 0, count);
    List<KeyState> excess = new ArrayList<>();
    for (long bytes = usedBytes; excess.size() < count && bytes > budgetBytes / 8 * 7; ) {
      excess.add(states.get((int) indexes[excess.size()]));
      bytes -= excess.getLast().countedBytes;
    }
    return excess;
  }

  /** Returns the limit of the spare states, and that of the spare arrays. */
  private long getSpareBytes() {
    return Math.max((budgetBytes - usedBytes) / 2, budgetBytes / 16);
  }

  /**
   * Returns the idle period after which {@code state} counts as retired. After n operations at
   * random times in a period T, the next one takes longer than x with the probability {@code (1 + x
   * / T)^-n}. So the idle period follows each key's own rate, whatever the number of live keys is.
   */
  private long computeIdleRanks(KeyState state) {
    long usedRanks = state.endRank - state.firstRank;
    double exponent = RETIREMENT_CONFIDENCE / Math.max(1, state.operationCount - 1);
    // The first terms of expm1, which is not an intrinsic.
    double factor = exponent * (1 + exponent / 2 * (1 + exponent / 3));
    return Math.clamp((long) (usedRanks * factor), minIdleRanks, maxIdleRanks);
  }
}
