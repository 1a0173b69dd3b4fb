package io.isoproof.recorder.storage;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.RunLayout;
import java.util.List;
import java.util.Optional;

/**
 * A segment, or the first {@code byteCount} bytes of a log. A segment has the number of the log
 * that it replaces. The read methods throw {@link HistoryFormatException} unless the file still
 * holds exactly {@code ranges}.
 */
record DataFile(long number, boolean isSegment, StreamRanges ranges, long byteCount) {
  String getName() {
    return isSegment ? RunLayout.getSegmentName(number) : RunLayout.getLogName(number);
  }

  DataFile toSegment(long segmentByteCount) {
    return new DataFile(number, true, ranges, segmentByteCount);
  }

  /** Returns the verified bytes of the segment. */
  byte[] readSegment(Disk disk) {
    byte[] bytes =
        disk.readFile(RunLayout.getSegmentName(number))
            .orElseThrow(DataFile::createMissingFileException);
    requireRanges(StreamRanges.ofVerifiedSegment(bytes));
    return bytes;
  }

  /** Returns the batches, from the segment if compaction has replaced the log meanwhile. */
  List<Batch> readBatches(Disk disk) {
    return readLog(disk).orElseGet(() -> Segments.decode(readSegment(disk)));
  }

  /** Accepts a log that compaction has replaced, because it may have grown before that. */
  void verifyChecksums(Disk disk) {
    if (isSegment) {
      readSegment(disk);
    } else if (readLog(disk).isEmpty()
        && disk.getLength(RunLayout.getSegmentName(number)).isEmpty()) {
      throw createMissingFileException();
    }
  }

  private Optional<List<Batch>> readLog(Disk disk) {
    return isSegment
        ? Optional.empty()
        : disk.readPrefix(getName(), Math.toIntExact(byteCount)).map(this::parseLog);
  }

  private List<Batch> parseLog(byte[] bytes) {
    LogFormat.Scan scan = LogFormat.scanLog(bytes);
    List<Batch> batches = scan.batches().subList(0, scan.validBatchCount());
    requireRanges(StreamRanges.of(batches));
    return batches;
  }

  private static HistoryFormatException createMissingFileException() {
    return new HistoryFormatException("the file is missing");
  }

  private void requireRanges(StreamRanges found) {
    if (!found.equals(ranges)) {
      throw new HistoryFormatException("the file no longer holds the batches that were written");
    }
  }
}
