package io.isoproof.history.run;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentSummary;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.segment.StreamRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Collects the batches of one corrupt segment from all copies. Used once, by one thread. */
final class SegmentRepair {
  private static final byte[] EMPTY_PAYLOAD = new BatchEncoder().finishBatch();

  private final SegmentSummary summary;
  private final GapList gaps;
  private final List<NavigableMap<Long, Batch>> foundByStream = new ArrayList<>();

  /** The stream index of each batch found, which keeps the streams interleaved as they arrived. */
  private final IntArrayList arrivalOrder = new IntArrayList();

  SegmentRepair(SegmentSummary summary, GapList gaps) {
    this.gaps = gaps;
    this.summary = summary;
    summary.ranges().forEach(_ -> foundByStream.add(new TreeMap<>()));
  }

  /**
   * Returns a segment with the same ranges. Batches that no copy has are empty in it, and are added
   * to {@code gaps}.
   */
  byte[] rebuildSegment(RunCopies copies) {
    collectBatches(copies.listAllSegments());
    if (summary.ranges().stream().anyMatch(this::isNeeded)) {
      collectBatches(copies.scanAllCopies());
    }
    for (int streamIndex = 0; streamIndex < foundByStream.size(); streamIndex++) {
      fillMissingBatches(streamIndex);
    }
    List<Batch> batches = new ArrayList<>();
    for (int streamIndex : arrivalOrder) {
      batches.add(foundByStream.get(streamIndex).pollFirstEntry().getValue());
    }
    return Segments.encode(batches);
  }

  private void collectBatches(List<List<Segment>> segmentsByCopy) {
    for (List<Segment> segments : segmentsByCopy) {
      for (Segment segment : segments) {
        if (segment.getSummary().ranges().stream().anyMatch(this::isNeeded)) {
          decodeIfIntact(segment).forEach(this::addBatch);
        }
      }
    }
  }

  private List<Batch> decodeIfIntact(Segment segment) {
    try {
      return Segments.decode(segment);
    } catch (HistoryFormatException e) {
      gaps.addReadFailure(segment.toString(), e);
      return List.of();
    }
  }

  /** Returns whether {@code offered} includes a batch of the segment that is not found yet. */
  private boolean isNeeded(StreamRange offered) {
    int streamIndex = summary.findStreamIndex(offered.stream());
    if (streamIndex < 0) {
      return false;
    }
    StreamRange range = summary.ranges().get(streamIndex);
    long from = Math.max(offered.from(), range.from());
    long to = Math.min(offered.to(), range.to());
    return from < to && foundByStream.get(streamIndex).subMap(from, to).size() < to - from;
  }

  private boolean addBatch(Batch batch) {
    int streamIndex = summary.findStreamIndex(batch.stream());
    boolean isNew =
        streamIndex >= 0
            && summary.ranges().get(streamIndex).contains(batch.sequence())
            && foundByStream.get(streamIndex).putIfAbsent(batch.sequence(), batch) == null;
    if (isNew) {
      arrivalOrder.add(streamIndex);
    }
    return isNew;
  }

  private void fillMissingBatches(int streamIndex) {
    StreamRange range = summary.ranges().get(streamIndex);
    List<StreamRange> missing = new ArrayList<>();
    for (long sequence = range.from(); sequence < range.to(); sequence++) {
      if (addBatch(new Batch(range.stream(), sequence, EMPTY_PAYLOAD))) {
        missing.add(new StreamRange(range.stream(), sequence, sequence + 1));
      }
    }
    StreamRanges.mergeRanges(missing.stream()).forEach(gaps::addMissingRange);
  }
}
