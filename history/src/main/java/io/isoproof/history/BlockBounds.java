package io.isoproof.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongPredicate;

/**
 * What lets a search for a time or a key skip a block (journal/jepsen-export.md).
 *
 * @param minWallMicros the earliest known wall start, which exceeds {@code maxWallMicros} if no row
 *     has one
 * @param maxProcess the highest process, and at least -1
 * @param keyPrefixes the distinct values of {@code key >> keyShift}, ascending
 */
public record BlockBounds(
    long minWallMicros, long maxWallMicros, long maxProcess, int keyShift, LongList keyPrefixes) {
  private static final int MIN_KEY_SHIFT = 10;
  private static final int KEY_SHIFT_STEP = 4;
  private static final int MAX_PREFIX_COUNT = 1_024;

  /** Collects the bounds of one block. Not thread-safe. */
  public static final class Builder {
    private long minWallMicros = Long.MAX_VALUE;
    private long maxWallMicros = Long.MIN_VALUE;
    private long maxProcess = -1;

    public void addRow(long wallStartMicros, long process) {
      maxProcess = Math.max(maxProcess, process);
      if (wallStartMicros != Timing.UNKNOWN) {
        minWallMicros = Math.min(minWallMicros, wallStartMicros);
        maxWallMicros = Math.max(maxWallMicros, wallStartMicros);
      }
    }

    public BlockBounds buildBounds(LongList keys) {
      int shift = MIN_KEY_SHIFT;
      LongList prefixes = listPrefixes(keys, shift);
      for (; prefixes.size() > MAX_PREFIX_COUNT; shift += KEY_SHIFT_STEP) {
        prefixes = listPrefixes(prefixes, KEY_SHIFT_STEP);
      }
      prefixes.sort(null);
      return new BlockBounds(minWallMicros, maxWallMicros, maxProcess, shift, prefixes);
    }

    private static LongList listPrefixes(LongList keys, int shift) {
      LongSet prefixes = new LongOpenHashSet();
      for (int index = 0; index < keys.size(); index++) {
        prefixes.add(keys.getLong(index) >> shift);
      }
      return new LongArrayList(prefixes);
    }
  }

  /** Returns false only if {@code keyTest} is {@link KeyIntervals} without a key of the block. */
  public boolean mayHaveKey(LongPredicate keyTest) {
    return !(keyTest instanceof KeyIntervals intervals)
        || keyPrefixes
            .longStream()
            .anyMatch(
                prefix ->
                    intervals.overlapsInterval(prefix << keyShift, ((prefix + 1) << keyShift) - 1));
  }
}
