package io.isoproof.history.run;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.history.storage.LogFormat;
import java.util.List;

/**
 * The next batches of some streams, as a recorder sent them.
 *
 * @param ranges the batches that count, ordered by stream. The other components may hold more
 * @param segment the verified contents of a segment file, or empty if {@code batches} has the data
 */
@SuppressWarnings("ArrayRecordComponent") // Segments are megabytes long and are not copied.
public record HistoryChunk(List<StreamRange> ranges, List<Batch> batches, byte[] segment) {
  public long countBytes() {
    return segment.length + batches.stream().mapToLong(LogFormat::getRecordLength).sum();
  }

  /** Returns the batches in {@code ranges}, in arrival order. */
  public List<Batch> selectBatches() {
    return StreamRanges.selectBatches(
        segment.length == 0 ? batches : Segments.decode(segment), ranges);
  }

  boolean isCompleteSegment() {
    return segment.length > 0 && Segments.readRanges(segment).equals(ranges);
  }
}
