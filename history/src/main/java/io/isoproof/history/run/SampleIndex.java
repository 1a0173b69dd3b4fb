package io.isoproof.history.run;

import io.isoproof.history.segment.ClockSamples;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentSummary;
import io.isoproof.history.time.Timeline;
import io.isoproof.history.time.TimelineBuilder;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the clock samples of a list of blocks when a query first needs them. A cold check without
 * real-time order has no such query. Thread-safe.
 */
final class SampleIndex {
  /** How many blocks' samples are decoded at a time. Each may take several MiB of the heap. */
  private static final int BATCH_SIZE = Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 1, 32);

  private final List<StoredBlock> blocks;
  private final TimelineBuilder timelineBuilder = new TimelineBuilder();
  private final SampleExtents extents = new SampleExtents();
  private int indexedCount;
  private volatile @Nullable Timeline finalTimeline;

  /** {@code blocks} may grow until the first call of {@link #getFinalTimeline}. */
  SampleIndex(List<StoredBlock> blocks) {
    this.blocks = blocks;
  }

  /** Returns whether {@link #buildGrowingTimeline} reaches past all rows of a block. */
  synchronized boolean isSettled(int blockIndex) {
    indexNewBlocks();
    return timelineBuilder.isSettled(blocks.get(blockIndex).getSummary());
  }

  synchronized Timeline buildGrowingTimeline() {
    indexNewBlocks();
    return timelineBuilder.buildTimeline(/* complete= */ false);
  }

  Timeline getFinalTimeline() {
    Timeline timeline = finalTimeline;
    return timeline != null ? timeline : buildFinalTimeline();
  }

  /** Returns the extents of the blocks that the other queries have indexed. */
  SampleExtents getExtents() {
    return extents;
  }

  private synchronized Timeline buildFinalTimeline() {
    Timeline timeline = finalTimeline;
    if (timeline == null) {
      indexNewBlocks();
      timeline = timelineBuilder.buildTimeline(/* complete= */ true);
      finalTimeline = timeline;
    }
    return timeline;
  }

  private void indexNewBlocks() {
    while (indexedCount < blocks.size()) {
      indexBatch(
          List.copyOf(
              blocks.subList(indexedCount, Math.min(blocks.size(), indexedCount + BATCH_SIZE))));
    }
  }

  private void indexBatch(List<StoredBlock> batch) {
    for (Optional<ClockSamples> samples :
        batch.parallelStream().map(SampleIndex::readClockSamples).toList()) {
      SegmentSummary summary = blocks.get(indexedCount).getSummary();
      if (samples.isPresent()) {
        timelineBuilder.addSegment(summary, samples.get()::getSamples);
        extents.addBlock(indexedCount, summary, samples.get());
      } else {
        timelineBuilder.addSegment(summary, _ -> List.of());
      }
      indexedCount++;
    }
    timelineBuilder.indexSamples();
  }

  private static Optional<ClockSamples> readClockSamples(StoredBlock block) {
    return block.getSummary().lastSamples().isEmpty()
        ? Optional.empty()
        : Optional.of(block.readSection(Segment::readClockSamples));
  }
}
