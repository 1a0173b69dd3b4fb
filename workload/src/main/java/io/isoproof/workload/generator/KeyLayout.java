package io.isoproof.workload.generator;

import static io.isoproof.history.digest.KeyRanges.KEYS_PER_CLUSTER;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.KeyOptions;
import io.isoproof.workload.shape.LongShape;
import io.isoproof.workload.shape.Shape;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The keys of one cluster: a {@link KeySpace} or more for each shape, and the run's marker. The
 * workers, the sweep and the checker derive it from the same stored options, and the keys that a
 * run has used from its {@link InvocationCounts}. Immutable.
 */
public final class KeyLayout {
  /** The result of {@link #findShapeIndex} for a key that no shape uses. */
  public static final int NO_SHAPE = -1;

  /** The highest keys of each cluster are reserved for markers. */
  private static final long MARKER_KEY_COUNT = 1L << 32;

  private final long firstKey;
  private final List<KeySpace> keySpaces = new ArrayList<>();
  private final int[] shapeIndexByKeySpace;

  /** Creates the layout of a run with one cluster. */
  public KeyLayout(WorkloadOptions options, int totalWorkerCount) {
    this(options, totalWorkerCount, 0, 1);
  }

  public KeyLayout(
      WorkloadOptions options, int totalWorkerCount, int clusterIndex, int clusterCount) {
    firstKey = computeFirstKey(clusterIndex);
    WorkerRoles roles =
        WorkerRoles.divideWorkers(options, Math.ceilDiv(totalWorkerCount, clusterCount));
    int longWorkerCount = roles.longWorkerCount() * clusterCount;
    for (Shape shape : options.shapes()) {
      int workerCount =
          shape instanceof LongShape
              ? Math.max(1, longWorkerCount)
              : totalWorkerCount - longWorkerCount;
      for (KeyOptions keys : shape.listKeySpaces()) {
        long spaceKey =
            firstKey
                + KeyRanges.getFirstKeyOfKeySpace(keySpaces.size())
                + (keys.usesIndexTable() ? KeySpace.MAX_KEYS_IN_LANE : 0);
        keySpaces.add(new KeySpace(keys, spaceKey, workerCount, clusterCount));
      }
    }
    shapeIndexByKeySpace =
        options.listShapesByKeySpace().stream().mapToInt(options.shapes()::indexOf).toArray();
  }

  public static long computeFirstKey(int clusterIndex) {
    return clusterIndex * KEYS_PER_CLUSTER;
  }

  /**
   * Returns the key to which a run appends its marker. It depends on the random {@code runId}, so
   * another run's data has no list there.
   */
  public static long computeMarkerKey(int clusterIndex, String runId) {
    return computeFirstKey(clusterIndex + 1) - 1 - Integer.toUnsignedLong(runId.hashCode());
  }

  /**
   * Returns whether {@code key} is reserved for a marker. Such a key has no slot and never retires.
   */
  public static boolean isMarkerKey(long key) {
    return key % KEYS_PER_CLUSTER >= KEYS_PER_CLUSTER - MARKER_KEY_COUNT;
  }

  public int countKeySpaces() {
    return keySpaces.size();
  }

  public KeySpace getKeySpace(int keySpaceIndex) {
    return keySpaces.get(keySpaceIndex);
  }

  /** Returns the index in {@link WorkloadOptions#shapes} of the shape that uses {@code key}. */
  public int findShapeIndex(long key) {
    int index = KeyRanges.findKeySpace(key);
    return index == KeyRanges.NO_KEY_SPACE ? NO_SHAPE : shapeIndexByKeySpace[index];
  }

  public boolean hasRetired(long key, InvocationCounts counts) {
    int index = KeyRanges.findKeySpace(key);
    return index != KeyRanges.NO_KEY_SPACE
        && keySpaces.get(index).hasRetired(key, counts.getTotal(index));
  }

  /** Returns the number of keys that have been live up to {@code counts}. */
  public long countKeys(InvocationCounts counts) {
    return streamIndexes()
        .mapToLong(index -> keySpaces.get(index).countKeys(counts.getTotal(index)))
        .sum();
  }

  /** Returns the keys that are live at any time from {@code firstCounts} to {@code lastCounts}. */
  public LongStream streamLiveKeys(InvocationCounts firstCounts, InvocationCounts lastCounts) {
    return streamIndexes()
        .boxed()
        .flatMapToLong(
            index ->
                keySpaces
                    .get(index)
                    .streamLiveKeys(firstCounts.getTotal(index), lastCounts.getTotal(index)));
  }

  /** Returns earlier counts, since which about {@code keyCount} keys have retired. */
  public InvocationCounts rewindCounts(InvocationCounts counts, double keyCount) {
    List<Long> totals = new ArrayList<>();
    for (KeySpace keySpace : keySpaces) {
      double period =
          keyCount / keySpaces.size() * keySpace.getRotationPeriod() / keySpace.countLiveKeys();
      totals.add(Math.max(0, counts.getTotal(totals.size()) - (long) period));
    }
    return new InvocationCounts(0, totals);
  }

  /**
   * Returns the {@link KeyRanges} with the keys that have retired at {@code counts}, in about the
   * order in which they were written. A heap stores the keys of all lanes in that order.
   */
  public List<Integer> listRetiredRanges(InvocationCounts counts) {
    record TimedRange(int range, double runFraction) {}
    List<TimedRange> ranges = new ArrayList<>();
    for (int index = 0; index < keySpaces.size(); index++) {
      KeySpace keySpace = keySpaces.get(index);
      for (long lastKey : keySpace.streamLastRetiredKeys(counts.getTotal(index)).toArray()) {
        int firstRange = KeyRanges.findRange(keySpace.findLaneStart(lastKey));
        int rangeCount = KeyRanges.findRange(lastKey) + 1 - firstRange;
        for (int offset = 0; offset < rangeCount; offset++) {
          ranges.add(new TimedRange(firstRange + offset, (double) offset / rangeCount));
        }
      }
    }
    return ranges.stream()
        .sorted(Comparator.comparingDouble(TimedRange::runFraction))
        .map(TimedRange::range)
        .toList();
  }

  /** Returns the keys of one of {@link #listRetiredRanges} that have retired, ascending. */
  public LongList listRetiredKeys(int range, InvocationCounts counts) {
    long rangeFirstKey = firstKey + KeyRanges.getFirstKey(range);
    int index = KeyRanges.findKeySpace(rangeFirstKey);
    return keySpaces
        .get(index)
        .listRetiredKeys(
            rangeFirstKey, firstKey + KeyRanges.getLastKey(range), counts.getTotal(index));
  }

  private IntStream streamIndexes() {
    return IntStream.range(0, keySpaces.size());
  }
}
