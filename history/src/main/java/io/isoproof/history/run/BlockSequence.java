package io.isoproof.history.run;

import io.isoproof.history.BlockBounds;
import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockSample;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Request;
import io.isoproof.history.segment.RowDecoder;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentNodes;
import io.isoproof.history.segment.SegmentRows;
import io.isoproof.history.segment.WallTimes;
import io.isoproof.history.time.StampMapper;
import io.isoproof.history.time.Timeline;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The planned blocks of a run, with the timeline on which their stamps are placed. A block is
 * normally published once the samples that follow its rows are known. If they come later, it is
 * published again with new times. One thread adds and publishes; any thread reads.
 */
final class BlockSequence {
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
  private final SampleIndex samples = new SampleIndex(blocks);
  private final ConcurrentLinkedQueue<RowDecoder> idleDecoders = new ConcurrentLinkedQueue<>();

  private final ProvisionalBlocks provisionalBlocks = new ProvisionalBlocks();
  private final Set<Integer> retimedBlocks = new TreeSet<>();

  /** The blocks that were read with their present times, none of which was uncertain. */
  private final Set<Integer> coveredBlocks = ConcurrentHashMap.newKeySet();

  private @Nullable TimelineCoverage coverage;

  private volatile boolean complete;

  /** Whether all stamps are on one clock and need no conversion. */
  private volatile boolean hasSharedClock;

  /** The timeline on which the blocks of the growing history were last settled. */
  private volatile Timeline settledTimeline = Timeline.EMPTY;

  /**
   * What was known when a block was published.
   *
   * @param endRank the rank that follows the block's last row
   * @param timeline applies until the history is complete
   * @param maxTime the highest time of any row, or {@link Timing#NO_END} until the block is read
   */
  private record Publication(
      long endRank, int knownBlockCount, int settledCount, Timeline timeline, AtomicLong maxTime) {}

  /** How much of a block to decode. Each constant includes those before it. */
  enum Columns {
    TIMES,
    OPERATIONS,
    ALL
  }

  void addBlocks(List<StoredBlock> added) {
    blocks.addAll(added);
  }

  /** Publishes the blocks of a growing run that the timeline has passed. */
  void publishSettledBlocks() {
    int blockCount = blocks.size();
    while (blockCount > provisionalBlocks.getSettledCount() && !samples.isSettled(blockCount - 1)) {
      blockCount--;
    }
    if (blockCount > provisionalBlocks.getSettledCount()) {
      replaceTimeline(samples.buildGrowingTimeline());
      settleBlocks(blockCount);
    }
  }

  /** Publishes all blocks of a growing run. Their rows have no times until they are settled. */
  void publishUnsettledBlocks() {
    publishBlocks(blocks.size(), Timeline.EMPTY);
  }

  /** Publishes all blocks of a run that has ended, with the times that a cold reading gives. */
  void publishAllBlocks(boolean sharedClock) {
    hasSharedClock = sharedClock;
    complete = true;
    // Without settled blocks, the samples are not read until a caller needs a time.
    if (provisionalBlocks.getSettledCount() > 0) {
      retimeBlocksFrom(
          sharedClock
              ? OptionalLong.of(Long.MIN_VALUE)
              : settledTimeline.findDivergence(samples.getFinalTimeline()));
    }
    settleBlocks(blocks.size());
    publications.replaceAll(
        publication -> createPublication(publication.endRank(), settledTimeline));
  }

  List<Integer> takeRetimedBlocks() {
    List<Integer> blockIndexes = List.copyOf(retimedBlocks);
    retimedBlocks.clear();
    return blockIndexes;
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

  void readBlock(int blockIndex, TransactionBlock target, Columns columns) {
    decodeStamps(
        blockIndex, target, columns, rowStreams -> convertStamps(blockIndex, target, rowStreams));
  }

  /** Reads the times of a complete history's block on {@code timeline}. */
  void readTimes(int blockIndex, TransactionBlock target, Timeline timeline) {
    decodeStamps(
        blockIndex,
        target,
        Columns.TIMES,
        rowStreams -> openWindow(blockIndex, timeline).convertStamps(target, rowStreams));
  }

  /** Returns how well the timeline bounds the rows. The history must be complete. */
  synchronized TimelineCoverage getCoverage() {
    if (coverage == null) {
      Timeline timeline = hasSharedClock ? Timeline.EMPTY : samples.getFinalTimeline();
      TimelineCoverage computed = new TimelineCoverage(blocks, timeline, samples.getExtents());
      IntStream.range(0, timeline.getSpanCount() == 0 ? 0 : blocks.size())
          .filter(index -> !coveredBlocks.contains(index))
          .boxed()
          .toList()
          .parallelStream()
          .forEach(
              index -> {
                TransactionBlock stamps = new TransactionBlock();
                decodeStamps(
                    index,
                    stamps,
                    Columns.TIMES,
                    rowStreams -> computed.addBlock(index, stamps, rowStreams));
              });
      coverage = computed;
    }
    return coverage;
  }

  /** Decodes a block, and passes its rows' stream indexes to {@code stampConsumer}. */
  private void decodeStamps(
      int blockIndex, TransactionBlock target, Columns columns, Consumer<int[]> stampConsumer) {
    RowDecoder decoder = Objects.requireNonNullElseGet(idleDecoders.poll(), RowDecoder::new);
    StoredBlock block = blocks.get(blockIndex);
    stampConsumer.accept(
        block.readRows(
            decoder,
            segment -> {
              if (columns == Columns.TIMES) {
                decoder.decodeRowsWithoutOperations(segment, target);
              } else {
                decoder.decodeRows(segment, target);
              }
              if (columns == Columns.ALL) {
                WallTimes.decodeWallTimes(segment, target);
              }
              return decoder.getRowStreams();
            }));
    idleDecoders.add(decoder);
    appendLostRows(target, block.getSummary().rowCount());
  }

  private void convertStamps(int blockIndex, TransactionBlock target, int[] rowStreams) {
    Publication publication = publications.get(blockIndex);
    if (hasSharedClock) {
      return;
    }
    SampleWindow window = openWindow(blockIndex, getTimeline(blockIndex));
    if (window.convertStamps(target, rowStreams) <= TimelineCoverage.MIN_UNCERTAINTY_MICROS) {
      coveredBlocks.add(blockIndex);
    }
    if (!complete) {
      publication.maxTime().set(findMaxTime(target));
    }
    if (!window.getExhaustedStreams().isEmpty()) {
      provisionalBlocks.addProvisionalBlock(
          blockIndex, window.getExhaustedStreams(), publication.settledCount());
    }
  }

  void readOperations(int blockIndex, TransactionBlock target) {
    decodeRows(
        blockIndex,
        (segment, decoder) -> {
          decoder.decodeRowsWithoutOrder(segment, target);
          return target;
        });
    appendLostRows(target, blocks.get(blockIndex).getSummary().rowCount());
  }

  /** The set of keys does not depend on the order of rows, so that order need not be saved. */
  Optional<BlockBounds> findBounds(int blockIndex) {
    return blocks.get(blockIndex).readSection(Segment::readBounds);
  }

  void readKeys(int blockIndex, TransactionBlock target) {
    RowDecoder decoder = Objects.requireNonNullElseGet(idleDecoders.poll(), RowDecoder::new);
    var _ =
        blocks
            .get(blockIndex)
            .readSection(
                segment -> {
                  decoder.decodeKeys(segment, target);
                  return target;
                });
    idleDecoders.add(decoder);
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

  List<@Nullable String> readNodesAndWallTimes(int blockIndex, TransactionBlock target) {
    List<@Nullable String> nodes =
        decodeRows(
            blockIndex,
            (segment, decoder) -> {
              decoder.decodeRowsWithoutOperations(segment, target);
              WallTimes.decodeWallTimes(segment, target);
              return new ArrayList<>(SegmentNodes.decodeNodes(segment, target));
            });
    appendLostRows(target, blocks.get(blockIndex).getSummary().rowCount());
    while (nodes.size() < target.getRowCount()) {
      nodes.add(LOST_ROW.node());
    }
    return nodes;
  }

  BitSet selectRowsAfter(int blockIndex, Map<Integer, Long> batchCounts) {
    if (blocks.get(blockIndex).getSummary().ranges().stream()
        .allMatch(
            range ->
                range.stream() < 0 || range.to() <= batchCounts.getOrDefault(range.stream(), 0L))) {
      return new BitSet();
    }
    return decodeRows(
        blockIndex, (segment, decoder) -> decoder.selectRowsAfter(segment, batchCounts));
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
    RowDecoder decoder = new RowDecoder();
    SegmentRows rows =
        block.readRows(
            decoder, segment -> new SegmentRows(segment, decoder, new TransactionBlock()));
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

  /**
   * Returns the evidence that a row of one block ended before a row of another began.
   *
   * @param supplement the timeline to use, or null for the history's own
   */
  Optional<ClockEvidence> findClockEvidence(
      int earlierBlock,
      Timing earlier,
      int laterBlock,
      Timing later,
      @Nullable Timeline supplement) {
    if (supplement == null && hasSharedClock) {
      return earlier.endStamp() < later.startStamp()
          ? Optional.of(new ClockEvidence.LineOrder())
          : Optional.empty();
    }
    Timeline timeline =
        Objects.requireNonNullElseGet(
            supplement, () -> complete ? samples.getFinalTimeline() : settledTimeline);
    Optional<ClockSample> after =
        createMapper(earlierBlock, earlier, supplement).findSampleAfter(earlier.endStamp());
    Optional<ClockSample> before =
        createMapper(laterBlock, later, supplement).findSampleBefore(later.startStamp());
    return after.isPresent()
            && before.isPresent()
            && timeline.getTime(after.get()) < timeline.getTime(before.get())
        ? Optional.of(timeline.buildChain(after.get(), before.get()))
        : Optional.empty();
  }

  private <T> T decodeRows(int blockIndex, BiFunction<Segment, RowDecoder, T> reader) {
    RowDecoder decoder = Objects.requireNonNullElseGet(idleDecoders.poll(), RowDecoder::new);
    T result = blocks.get(blockIndex).readRows(decoder, segment -> reader.apply(segment, decoder));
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

  private Timeline getTimeline(int blockIndex) {
    return complete ? samples.getFinalTimeline() : publications.get(blockIndex).timeline();
  }

  private void replaceTimeline(Timeline timeline) {
    OptionalLong divergence = settledTimeline.findDivergence(timeline);
    settledTimeline = timeline;
    retimeBlocksFrom(divergence);
  }

  /** Retimes the settled blocks that have a time at or after {@code divergence}. */
  private void retimeBlocksFrom(OptionalLong divergence) {
    for (int index = 0;
        divergence.isPresent() && index < provisionalBlocks.getSettledCount();
        index++) {
      if (publications.get(index).maxTime().get() >= divergence.getAsLong()) {
        retimeBlock(index);
      }
    }
  }

  private static long findMaxTime(TransactionBlock block) {
    long maxTime = Timing.NO_START;
    for (int row = 0; row < block.getRowCount(); row++) {
      long end = block.getLatestEnds()[row];
      maxTime =
          Math.max(
              maxTime,
              Math.max(block.getEarliestStarts()[row], end == Timing.NO_END ? maxTime : end));
    }
    return maxTime;
  }

  private void settleBlocks(int blockCount) {
    for (int index = provisionalBlocks.getSettledCount(); index < blockCount; index++) {
      provisionalBlocks.addSettledBlock(blocks.get(index).getSummary());
      if (index < publications.size()) {
        retimeBlock(index);
      }
    }
    provisionalBlocks.takeOutdatedBlocks(complete).forEach(this::retimeBlock);
    publishBlocks(blockCount, settledTimeline);
  }

  private void retimeBlock(int index) {
    publications.set(index, createPublication(publications.get(index).endRank(), settledTimeline));
    retimedBlocks.add(index);
    coveredBlocks.remove(index);
  }

  private Publication createPublication(long endRank, Timeline timeline) {
    return new Publication(
        endRank,
        blocks.size(),
        provisionalBlocks.getSettledCount(),
        timeline,
        new AtomicLong(Timing.NO_END));
  }

  private void publishBlocks(int blockCount, Timeline timeline) {
    List<Publication> added = new ArrayList<>();
    long rank = getBlockBase(publications.size());
    for (int index = publications.size(); index < blockCount; index++) {
      rank += blocks.get(index).getSummary().rowCount();
      added.add(createPublication(rank, timeline));
    }
    publications.addAll(added);
  }

  private StampMapper createMapper(int blockIndex, Timing timing, @Nullable Timeline supplement) {
    Timeline timeline = supplement == null ? getTimeline(blockIndex) : supplement;
    return openWindow(blockIndex, timeline)
        .createMapper(timing.stream(), timing.startStamp(), timing.endStamp());
  }

  private SampleWindow openWindow(int blockIndex, Timeline timeline) {
    return new SampleWindow(
        blocks, publications.get(blockIndex).knownBlockCount(), timeline, blockIndex);
  }

  private static void appendLostRows(TransactionBlock target, int rowCount) {
    int firstLostRow = target.getRowCount();
    target.setRowCount(rowCount);
    for (int row = firstLostRow; row < rowCount; row++) {
      target.getOutcomes()[row] = LOST_ROW.outcome().getCode();
      target.getProcesses()[row] = LOST_ROW.process();
      target.getSweepKinds()[row] = SweepKind.NONE.getCode();
      target.getEarliestStarts()[row] = Timing.NO_START;
      target.getLatestEnds()[row] = Timing.NO_END;
      target.getWallStartMicros()[row] = Timing.UNKNOWN;
      target.getLatencyMicros()[row] = Timing.UNKNOWN;
      target.getOperationOffsets()[row + 1] = target.getOperationCount();
    }
  }
}
