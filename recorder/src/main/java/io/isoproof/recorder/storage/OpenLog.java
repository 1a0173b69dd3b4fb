package io.isoproof.recorder.storage;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.RunLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The log that is being written. It keeps its batches in memory to serve peers. Owned by the
 * replica's thread.
 */
final class OpenLog {
  private final long number;
  private final Disk.AppendableFile file;
  private final List<Batch> batches = new ArrayList<>();
  private final StreamRanges.Builder ranges = new StreamRanges.Builder();
  private ByteBuffer unwritten = ByteBuffer.allocate(0);
  private long byteCount;
  private long weight;

  OpenLog(Disk disk, long number) {
    this.number = number;
    this.file = disk.createFile(RunLayout.getLogName(number));
  }

  /** A file holds one consecutive range of each stream. */
  boolean canAppend(Batch batch) {
    return ranges.canAdd(batch);
  }

  /** Returns the weight that {@code batch} added. */
  long append(Batch batch) {
    int recordLength = LogFormat.getRecordLength(batch);
    if (unwritten.remaining() < recordLength) {
      unwritten =
          ByteBuffer.allocate(2 * unwritten.capacity() + recordLength).put(unwritten.flip());
    }
    LogFormat.putRecord(unwritten, batch);
    byteCount += recordLength;
    long recordWeight = LogFormat.HEADER_BYTES + estimatePayloadBytes(batch);
    weight += recordWeight;
    ranges.add(batch);
    batches.add(batch);
    return recordWeight;
  }

  void sync() {
    if (unwritten.position() > 0) {
      file.appendDurably(unwritten.flip());
      unwritten.clear();
    }
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the size that decides when the log is closed; see {@link Batch#getWeight}. */
  long getWeight() {
    return weight;
  }

  private static long estimatePayloadBytes(Batch batch) {
    try {
      return batch.getWeight();
    } catch (HistoryFormatException _) {
      return batch.payload().length; // The compactor reports malformed batches.
    }
  }

  List<Batch> getBatches() {
    return batches;
  }

  /** Syncs the log and describes what it holds so far. */
  DataFile syncContents() {
    sync();
    return new DataFile(number, false, ranges.build(), byteCount);
  }

  /** Syncs and closes the log. */
  DataFile finish() {
    DataFile contents = syncContents();
    close();
    return contents;
  }

  void close() {
    file.close();
  }
}
