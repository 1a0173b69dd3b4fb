package io.isoproof.history.run;

import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.run.SampleExtents.Range;
import io.isoproof.history.time.StampMapper;
import io.isoproof.history.time.Timeline;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;

/**
 * Finds the rows that the timeline of a complete history bounds loosely, and the clocks that bound
 * them better. The uncertainty of a stamp is how far its time can be from the true one: the
 * distance to the far stamp of the sample that gives that time, or without such a sample, to the
 * first or last sample of its stream. No choice made here affects soundness. Any thread may add a
 * block.
 */
final class TimelineCoverage {
  /** A lower uncertainty is ignored. */
  static final long MIN_UNCERTAINTY_MICROS = 200_000;

  /** A clock is better if it reduces the uncertainty by this factor, and by the minimum too. */
  private static final int MIN_IMPROVEMENT_FACTOR = 2;

  /** A better clock times at most this much of a row's uncertainty, which bounds the cost. */
  private static final long MAX_WINDOW_MICROS = 60_000_000;

  /** A row is recorded after its transaction, so its block can be later than its start's sample. */
  private static final long BLOCK_MARGIN_MICROS = 2_000_000;

  /** The other row of a pair can have an uncertainty that is ignored. */
  private static final long TIME_MARGIN_MICROS = MIN_UNCERTAINTY_MICROS;

  private static final Comparator<ClockId> CLOCK_ORDER =
      Comparator.comparingInt(ClockId::recorder).thenComparingLong(ClockId::incarnation);

  private final List<StoredBlock> blocks;
  private final Timeline timeline;
  private final SampleExtents extents;
  private final LongAccumulator maxUncertaintyMicros = new LongAccumulator(Math::max, 0);

  /** For each better clock and each block, the readings that can order the block's rows anew. */
  private final Map<ClockId, Map<Integer, Range>> windowsByClock = new ConcurrentHashMap<>();

  TimelineCoverage(List<StoredBlock> blocks, Timeline timeline, SampleExtents extents) {
    this.blocks = blocks;
    this.timeline = timeline;
    this.extents = extents;
  }

  /** Examines a block. {@code stamps} has its rows, and {@code rowStreams} their stream indexes. */
  void addBlock(int blockIndex, TransactionBlock stamps, int[] rowStreams) {
    BlockScan scan = new BlockScan(blockIndex, stamps, rowStreams);
    boolean isUncertain = false;
    for (int row = 0; row < stamps.getRowCount(); row++) {
      if (row == 0 || rowStreams[row] != rowStreams[row - 1]) {
        isUncertain = scan.hasUncertainRows(rowStreams[row]);
      }
      if (!isUncertain) {
        continue;
      }
      byte outcome = stamps.getOutcomes()[row];
      if (outcome != TransactionBlock.FAIL) {
        scan.addStamp(rowStreams[row], stamps.getEarliestStarts()[row], /* isEnd= */ false);
      }
      if (outcome == TransactionBlock.OK) {
        scan.addStamp(rowStreams[row], stamps.getLatestEnds()[row], /* isEnd= */ true);
      }
    }
    scan.windows.forEach(
        (clock, window) ->
            windowsByClock
                .computeIfAbsent(clock, _ -> new ConcurrentHashMap<>())
                .put(blockIndex, window));
  }

  /** Returns the greatest uncertainty, or 0 if none exceeds {@link #MIN_UNCERTAINTY_MICROS}. */
  long getMaxUncertaintyMicros() {
    return maxUncertaintyMicros.get();
  }

  /** Returns where each better clock must give times. */
  SortedMap<ClockId, ClockWindows> selectWindowsByClock() {
    SortedMap<ClockId, ClockWindows> selected = new TreeMap<>(CLOCK_ORDER);
    windowsByClock.forEach(
        (clock, windows) -> {
          BitSet blockIndexes =
              extents.selectBlocks(clock, widenWindows(windows.values(), BLOCK_MARGIN_MICROS));
          windows.keySet().forEach(blockIndexes::set);
          selected.put(
              clock,
              new ClockWindows(blockIndexes, widenWindows(windows.values(), TIME_MARGIN_MICROS)));
        });
    return selected;
  }

  private static List<Range> widenWindows(Collection<Range> windows, double marginMicros) {
    return Range.mergeOverlaps(
        windows.stream()
            .map(window -> new Range(window.min() - marginMicros, window.max() + marginMicros))
            .toList());
  }

  /** The examination of one block, by one thread. */
  private final class BlockScan {
    final Map<ClockId, Range> windows = new HashMap<>();
    private final int blockIndex;
    private final Function<Timeline, SampleWindow.StreamMappers> mapperFactory;
    private final SampleWindow.StreamMappers timelineMappers;
    private final List<ClockId> clocks;
    private final Map<ClockId, SampleWindow.StreamMappers> mappersByClock = new HashMap<>();
    private final Map<Integer, Double> uncertaintiesByStream = new HashMap<>();

    BlockScan(int blockIndex, TransactionBlock stamps, int[] rowStreams) {
      this.blockIndex = blockIndex;
      mapperFactory =
          target ->
              new SampleWindow(blocks, blocks.size(), target, blockIndex)
                  .createMappers(stamps, rowStreams);
      timelineMappers = mapperFactory.apply(timeline);
      clocks = extents.listClocks(blockIndex);
    }

    boolean hasUncertainRows(int streamIndex) {
      return uncertaintiesByStream.computeIfAbsent(
              streamIndex, timelineMappers::measureMaxUncertainty)
          > MIN_UNCERTAINTY_MICROS;
    }

    void addStamp(int streamIndex, long stamp, boolean isEnd) {
      if (stamp == Timing.NO_START || stamp == Timing.NO_END) {
        return;
      }
      double unlimited = measureUncertainty(timelineMappers.getMapper(streamIndex), stamp, isEnd);
      if (unlimited <= MIN_UNCERTAINTY_MICROS) {
        return;
      }
      int stream = blocks.get(blockIndex).getSummary().ranges().get(streamIndex).stream();
      double uncertainty =
          Math.min(
              unlimited,
              isEnd
                  ? extents.getMicrosAfter(stream, stamp)
                  : extents.getMicrosBefore(stream, stamp));
      if (uncertainty <= MIN_UNCERTAINTY_MICROS) {
        return;
      }
      maxUncertaintyMicros.accumulate((long) uncertainty);
      double windowMicros = Math.min(unlimited, MAX_WINDOW_MICROS);
      for (ClockId clock : clocks) {
        StampMapper mapper =
            mappersByClock
                .computeIfAbsent(clock, _ -> mapperFactory.apply(Timeline.createForClock(clock)))
                .getMapper(streamIndex);
        if (measureUncertainty(mapper, stamp, isEnd) * MIN_IMPROVEMENT_FACTOR
            < uncertainty - MIN_UNCERTAINTY_MICROS) {
          double reading =
              (double) (isEnd ? mapper.getLatestEnd(stamp) : mapper.getEarliestStart(stamp));
          windows.merge(
              clock,
              new Range(reading - (isEnd ? 0 : windowMicros), reading + (isEnd ? windowMicros : 0)),
              Range::mergeWith);
        }
      }
    }
  }

  private static double measureUncertainty(StampMapper mapper, long stamp, boolean isEnd) {
    return isEnd ? mapper.measureEndUncertainty(stamp) : mapper.measureStartUncertainty(stamp);
  }
}
