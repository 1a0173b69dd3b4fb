package io.isoproof.history.run;

import static java.util.Objects.requireNonNull;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockSample;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Request;
import io.isoproof.history.segment.RowDecoder;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentRows;
import io.isoproof.history.segment.SegmentSummary;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.history.segment.WallTimes;
import io.isoproof.history.time.StampMapper;
import io.isoproof.history.time.Timeline;
import io.isoproof.history.time.TimelineBuilder;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The planned blocks of a run, with the timeline on which their stamps are placed. A block is
 * published, and then never changes, once the samples that follow its rows are known. One thread
 * adds and publishes; any thread reads.
 */
final class BlockSequence {
  /** How many samples on each side of a clock's last one are searched for a link. */
  private static final int NEIGHBOR_COUNT = 64;

  /** What stands for a row that no copy can supply. */
  private static final RecordedTransaction LOST_ROW =
      RecordedTransaction.of(
          "lost",
          Long.MIN_VALUE,
          Outcome.FAIL,
          List.of(),
          Timing.of(Timing.NO_START, Timing.NO_END));

  private final List<StoredBlock> blocks = new CopyOnWriteArrayList<>();
  private final List<Publication> publications = new CopyOnWriteArrayList<>();
  private final TimelineBuilder timelineBuilder = new TimelineBuilder(this::readSamplesAround);
  private final ConcurrentLinkedQueue<RowDecoder> idleDecoders = new ConcurrentLinkedQueue<>();

  /** For each stream with a row that got no latest end, the block at which the search stopped. */
  private final Map<Integer, Integer> firstUnsearchedBlocks = new ConcurrentHashMap<>();

  /**
   * What was known when a block was published.
   *
   * @param endRank the rank that follows the block's last row
   * @param timeline null if all stamps are on one clock and need no conversion
   */
  private record Publication(long endRank, int knownBlockCount, @Nullable Timeline timeline) {}

  void addBlocks(List<StoredBlock> added) {
    int firstIndex = blocks.size();
    blocks.addAll(added);
    for (int index = firstIndex; index < blocks.size(); index++) {
      timelineBuilder.addSegment(index, blocks.get(index).getSummary());
    }
  }

  /** Publishes the blocks of a growing run that the timeline has passed. */
  void publishSettledBlocks() {
    int blockCount = blocks.size();
    while (blockCount > publications.size()
        && !timelineBuilder.isSettled(blocks.get(blockCount - 1).getSummary())) {
      blockCount--;
    }
    if (blockCount > publications.size()) {
      publishBlocks(blockCount, timelineBuilder.buildTimeline(false));
    }
  }

  void publishAllBlocks(boolean sharedClock) {
    publishBlocks(blocks.size(), sharedClock ? null : timelineBuilder.buildTimeline(true));
  }

  /**
   * Returns whether publishing all blocks at once would give the rows read so far the same times.
   */
  boolean hasFinalTimes() {
    Timeline published = publications.isEmpty() ? null : publications.getLast().timeline();
    if (published == null) {
      return true;
    }
    TimelineBuilder builder = new TimelineBuilder(this::readSamplesAround);
    for (int index = 0; index < blocks.size(); index++) {
      SegmentSummary summary = blocks.get(index).getSummary();
      builder.addSegment(index, summary);
      for (StreamRange range : summary.ranges()) {
        if (index >= firstUnsearchedBlocks.getOrDefault(range.stream(), Integer.MAX_VALUE)) {
          return false;
        }
      }
    }
    return builder.buildTimeline(true).hasSameSpans(published);
  }

  /** Returns all planned blocks, published or not. */
  List<StoredBlock> getPlannedBlocks() {
    return List.copyOf(blocks);
  }

  int getPublishedCount() {
    return publications.size();
  }

  long getBlockBase(int blockIndex) {
    return blockIndex == 0 ? 0 : publications.get(blockIndex - 1).endRank();
  }

  void readBlock(int blockIndex, TransactionBlock target, boolean withWallTimes) {
    RowDecoder decoder = Objects.requireNonNullElseGet(idleDecoders.poll(), RowDecoder::new);
    StoredBlock block = blocks.get(blockIndex);
    int[] rowStreams =
        block.readRows(
            segment -> {
              decoder.decodeRows(segment, target);
              if (withWallTimes) {
                WallTimes.decodeWallTimes(segment, target);
              }
              return decoder.getRowStreams();
            });
    if (publications.get(blockIndex).timeline() != null) {
      SampleWindow window = openWindow(blockIndex);
      window.convertStamps(target, rowStreams);
      int knownBlockCount = publications.get(blockIndex).knownBlockCount();
      window
          .getExhaustedStreams()
          .forEach(stream -> firstUnsearchedBlocks.merge(stream, knownBlockCount, Math::min));
    }
    idleDecoders.add(decoder);
    appendLostRows(target, block.getSummary().rowCount());
  }

  void readWallTimes(int blockIndex, TransactionBlock target) {
    decodeRows(
        blockIndex,
        (segment, decoder) -> {
          decoder.decodeRowsWithoutOperations(segment, target);
          WallTimes.decodeWallTimes(segment, target);
          return target;
        });
    appendLostRows(target, blocks.get(blockIndex).getSummary().rowCount());
  }

  /** Returns the stream and the stamps of the transaction at {@code rank}. */
  Timing readStamps(int blockIndex, long rank) {
    int row = (int) (rank - getBlockBase(blockIndex));
    return decodeRows(
        blockIndex,
        (segment, decoder) -> {
          TransactionBlock block = new TransactionBlock();
          decoder.decodeRowsWithoutOperations(segment, block);
          if (row >= block.getRowCount()) {
            return LOST_ROW.timing();
          }
          int stream = segment.getSummary().ranges().get(decoder.getRowStreams()[row]).stream();
          return new Timing(
              stream,
              block.getEarliestStarts()[row],
              block.getLatestEnds()[row],
              Timing.UNKNOWN,
              Timing.UNKNOWN);
        });
  }

  List<RecordedTransaction> readRows(int blockIndex, List<Integer> rows, TransactionBlock buffer) {
    return decodeRows(
        blockIndex,
        (segment, decoder) -> {
          SegmentRows decoded = new SegmentRows(segment, decoder, buffer);
          return rows.stream().map(row -> createTransaction(decoded, row)).toList();
        });
  }

  List<RecordedTransaction> readTransactions(int blockIndex) {
    StoredBlock block = blocks.get(blockIndex);
    SegmentRows rows = block.readRows(SegmentRows::new);
    return new AbstractList<>() {
      @Override
      public int size() {
        return block.getSummary().rowCount();
      }

      @Override
      public RecordedTransaction get(int row) {
        return createTransaction(rows, Objects.checkIndex(row, size()));
      }
    };
  }

  /** Returns the evidence that a row of one block ended before a row of another began. */
  Optional<ClockEvidence> findClockEvidence(
      int earlierBlock, Timing earlier, int laterBlock, Timing later) {
    Timeline timeline = publications.getLast().timeline();
    if (timeline == null) {
      return earlier.endStamp() < later.startStamp()
          ? Optional.of(new ClockEvidence.LineOrder())
          : Optional.empty();
    }
    Optional<ClockSample> after =
        createMapper(earlierBlock, earlier).findSampleAfter(earlier.endStamp());
    Optional<ClockSample> before =
        createMapper(laterBlock, later).findSampleBefore(later.startStamp());
    return after.isPresent()
            && before.isPresent()
            && timeline.getTime(after.get()) < timeline.getTime(before.get())
        ? Optional.of(timeline.buildChain(after.get(), before.get()))
        : Optional.empty();
  }

  private <T> T decodeRows(int blockIndex, BiFunction<Segment, RowDecoder, T> reader) {
    RowDecoder decoder = Objects.requireNonNullElseGet(idleDecoders.poll(), RowDecoder::new);
    T result = blocks.get(blockIndex).readRows(segment -> reader.apply(segment, decoder));
    idleDecoders.add(decoder);
    return result;
  }

  private static RecordedTransaction createTransaction(SegmentRows rows, int row) {
    if (row >= rows.getRowCount()) {
      return LOST_ROW;
    }
    Request request = new Request();
    rows.readRequest(row, request);
    return rows.getCompletion(row).toTransaction(request);
  }

  private void publishBlocks(int blockCount, @Nullable Timeline timeline) {
    List<Publication> added = new ArrayList<>();
    long rank = getBlockBase(publications.size());
    for (int index = publications.size(); index < blockCount; index++) {
      rank += blocks.get(index).getSummary().rowCount();
      added.add(new Publication(rank, blocks.size(), timeline));
    }
    publications.addAll(added);
  }

  private StampMapper createMapper(int blockIndex, Timing timing) {
    return openWindow(blockIndex)
        .createMapper(timing.stream(), timing.startStamp(), timing.endStamp());
  }

  private SampleWindow openWindow(int blockIndex) {
    Publication publication = publications.get(blockIndex);
    return new SampleWindow(
        blocks, publication.knownBlockCount(), requireNonNull(publication.timeline()), blockIndex);
  }

  private List<ClockSample> readSamplesAround(int blockIndex, ClockSample center) {
    List<ClockSample> samples = new ArrayList<>(readSamples(blockIndex, center.stream()));
    int position = Math.max(0, samples.indexOf(center));
    for (int index = blockIndex - 1; index >= 0 && position < NEIGHBOR_COUNT; index--) {
      List<ClockSample> earlier = readSamples(index, center.stream());
      samples.addAll(0, earlier);
      position += earlier.size();
    }
    int end = position + NEIGHBOR_COUNT;
    for (int index = blockIndex + 1; index < blocks.size() && samples.size() < end; index++) {
      samples.addAll(readSamples(index, center.stream()));
    }
    return samples.subList(Math.max(0, position - NEIGHBOR_COUNT), Math.min(end, samples.size()));
  }

  private List<ClockSample> readSamples(int blockIndex, int stream) {
    StoredBlock block = blocks.get(blockIndex);
    int streamIndex = block.getSummary().findStreamIndex(stream);
    return streamIndex < 0
        ? List.of()
        : block.readSection(Segment::readClockSamples).getSamples(streamIndex);
  }

  private static void appendLostRows(TransactionBlock target, int rowCount) {
    int firstLostRow = target.getRowCount();
    target.setRowCount(rowCount);
    for (int row = firstLostRow; row < rowCount; row++) {
      target.getOutcomes()[row] = LOST_ROW.outcome().getCode();
      target.getProcesses()[row] = LOST_ROW.process();
      target.getSweepFlags()[row] = false;
      target.getEarliestStarts()[row] = Timing.NO_START;
      target.getLatestEnds()[row] = Timing.NO_END;
      target.getWallStartMicros()[row] = Timing.UNKNOWN;
      target.getLatencyMicros()[row] = Timing.UNKNOWN;
      target.getOperationOffsets()[row + 1] = target.getOperationCount();
    }
  }
}
