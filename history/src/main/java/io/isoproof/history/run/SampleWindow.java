package io.isoproof.history.run;

import io.isoproof.history.TransactionBlock;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.history.time.StampMapper;
import io.isoproof.history.time.TimedSamples;
import io.isoproof.history.time.Timeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the samples on the timeline that surround the rows of one block. They can be in earlier and
 * later blocks, so that times do not depend on where a copy's segments end. Used by one thread.
 */
final class SampleWindow {
  /** Ends the search of a stream that has not reached the timeline's recorder for a long time. */
  private static final int MAX_SKIPPED_SAMPLES = 10_000;

  /** What a block without a usable sample counts toward that limit, at least. */
  private static final int MIN_BLOCK_COST = 20;

  private final List<StoredBlock> blocks;
  private final int blockCount;
  private final Timeline timeline;
  private final int blockIndex;
  private final Map<Integer, BlockSamples> samplesByBlock = new HashMap<>();

  private final Set<Integer> exhaustedStreams = new HashSet<>();

  /** Creates a window around {@code blockIndex} that uses the first {@code blockCount} blocks. */
  SampleWindow(List<StoredBlock> blocks, int blockCount, Timeline timeline, int blockIndex) {
    this.blocks = blocks;
    this.blockCount = blockCount;
    this.timeline = timeline;
    this.blockIndex = blockIndex;
  }

  /** The mappers for the rows of the block, which are created on demand. */
  final class StreamMappers {
    private final List<StreamRange> ranges = blocks.get(blockIndex).getSummary().ranges();
    private final long[] minStarts = new long[ranges.size()];
    private final long[] maxEnds = new long[ranges.size()];
    private final StampMapper[] mappers = new StampMapper[ranges.size()];

    private StreamMappers(TransactionBlock block, int[] rowStreams) {
      long[] starts = block.getEarliestStarts();
      long[] ends = block.getLatestEnds();
      Arrays.fill(minStarts, Long.MAX_VALUE);
      Arrays.fill(maxEnds, Long.MIN_VALUE);
      for (int row = 0; row < block.getRowCount(); row++) {
        minStarts[rowStreams[row]] = Math.min(minStarts[rowStreams[row]], starts[row]);
        maxEnds[rowStreams[row]] = Math.max(maxEnds[rowStreams[row]], ends[row]);
      }
    }

    StampMapper getMapper(int streamIndex) {
      if (mappers[streamIndex] == null) {
        mappers[streamIndex] =
            createMapper(
                ranges.get(streamIndex).stream(), minStarts[streamIndex], maxEnds[streamIndex]);
      }
      return mappers[streamIndex];
    }

    /** Returns an upper bound of the uncertainties of one stream's rows. */
    double measureMaxUncertainty(int streamIndex) {
      return getMapper(streamIndex)
          .measureMaxUncertainty(minStarts[streamIndex], maxEnds[streamIndex]);
    }

    private double measureMaxUncertainty() {
      return IntStream.range(0, mappers.length)
          .filter(index -> mappers[index] != null)
          .mapToDouble(this::measureMaxUncertainty)
          .max()
          .orElse(0);
    }
  }

  /** Returns the mappers for the stamps in {@code block}. {@code rowStreams} has stream indexes. */
  StreamMappers createMappers(TransactionBlock block, int[] rowStreams) {
    return new StreamMappers(block, rowStreams);
  }

  /**
   * Replaces the stamps in {@code block} by times, and returns an upper bound of their {@linkplain
   * TimelineCoverage uncertainties}.
   */
  double convertStamps(TransactionBlock block, int[] rowStreams) {
    StreamMappers mappers = createMappers(block, rowStreams);
    long[] starts = block.getEarliestStarts();
    long[] ends = block.getLatestEnds();
    for (int row = 0; row < block.getRowCount(); row++) {
      StampMapper mapper = mappers.getMapper(rowStreams[row]);
      starts[row] = mapper.getEarliestStart(starts[row]);
      ends[row] = mapper.getLatestEnd(ends[row]);
    }
    return mappers.measureMaxUncertainty();
  }

  /** Returns the streams that had a row which no sample in the window follows. */
  Set<Integer> getExhaustedStreams() {
    return exhaustedStreams;
  }

  /** Returns a mapper for a stream's starts from {@code minStart} and ends to {@code maxEnd}. */
  StampMapper createMapper(int stream, long minStart, long maxEnd) {
    List<TimedSamples> parts = new ArrayList<>();
    if (timeline.getSpanCount() > 0) {
      TimedSamples own = loadSamples(blockIndex).streams().get(findStreamIndex(blockIndex, stream));
      parts.addAll(searchBlocks(stream, -1, own, part -> part.hasReplyBefore(minStart)).reversed());
      parts.add(own);
      parts.addAll(searchBlocks(stream, 1, own, part -> part.hasRequestAfter(maxEnd)));
    }
    return new StampMapper(timeline, stream, parts);
  }

  /** Returns the samples of successive blocks in one direction, until one is past the rows. */
  private List<TimedSamples> searchBlocks(
      int stream, int step, TimedSamples own, Predicate<TimedSamples> isPastRows) {
    List<TimedSamples> parts = new ArrayList<>();
    boolean found = isPastRows.test(own);
    int skippedCount = 0;
    for (int index = blockIndex + step;
        !found && index >= 0 && index < blockCount && skippedCount < MAX_SKIPPED_SAMPLES;
        index += step) {
      int streamIndex = findStreamIndex(index, stream);
      if (streamIndex >= 0) {
        BlockSamples samples = loadSamples(index);
        parts.add(samples.streams().get(streamIndex));
        found = isPastRows.test(parts.getLast());
        skippedCount += Math.max(samples.storedCounts().getInt(streamIndex), MIN_BLOCK_COST);
      }
    }
    if (!found && step > 0) {
      exhaustedStreams.add(stream);
    }
    return parts;
  }

  private int findStreamIndex(int index, int stream) {
    return blocks.get(index).getSummary().findStreamIndex(stream);
  }

  private BlockSamples loadSamples(int index) {
    return samplesByBlock.computeIfAbsent(index, _ -> blocks.get(index).readSamples(timeline));
  }
}
