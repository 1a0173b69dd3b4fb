package io.isoproof.recorder.storage;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.SegmentEncoder;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.replica.CompactionBacklog;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces each closed log by a segment, in the background. Owned by the replica's thread. */
final class Compactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);

  /** About 2 s of work at most, and 20 s of a workload of 50,000 transactions a second. */
  static final int MAX_QUEUED_LOGS_PER_THREAD = 16;

  private final Disk disk;
  private final FileCatalog catalog;
  private final int parallelism;
  private final Queue<DataFile> queuedLogs = new ArrayDeque<>();
  private final Queue<Runnable> idleActions = new ArrayDeque<>();

  /** Soft references, because an encoder keeps the buffers of the largest log that it has seen. */
  private final Queue<SoftReference<SegmentEncoder>> idleEncoders = new ArrayDeque<>();

  private int runningCount;

  Compactor(Disk disk, FileCatalog catalog, int parallelism) {
    this.disk = disk;
    this.catalog = catalog;
    this.parallelism = parallelism;
  }

  void addLog(DataFile log) {
    queuedLogs.add(log);
    startQueuedWork();
  }

  CompactionBacklog getBacklog(long weightPerLog) {
    return new CompactionBacklog(
        queuedLogs.size(), MAX_QUEUED_LOGS_PER_THREAD * parallelism, weightPerLog);
  }

  void runWhenIdle(Runnable action) {
    idleActions.add(action);
    startQueuedWork();
  }

  private void startQueuedWork() {
    while (runningCount < parallelism && !queuedLogs.isEmpty()) {
      DataFile log = queuedLogs.remove();
      runningCount++;
      SegmentEncoder encoder = takeEncoder();
      catalog.readInBackground(
          log,
          () -> {
            DataFile replacement = compactLog(log, encoder);
            return () -> finishCompaction(replacement, encoder);
          });
    }
    while (runningCount == 0 && !idleActions.isEmpty()) {
      idleActions.remove().run();
    }
  }

  private SegmentEncoder takeEncoder() {
    return Optional.ofNullable(idleEncoders.poll())
        .map(SoftReference::get)
        .orElseGet(() -> new SegmentEncoder(Segments.DEFAULT_COMPRESSION_LEVEL));
  }

  /** Runs in the background. Returns {@code log} itself if it has to remain. */
  private DataFile compactLog(DataFile log, SegmentEncoder encoder) {
    List<Batch> batches = log.readBatches(disk);
    byte[] segment;
    try {
      segment = encoder.encodeSegment(batches);
    } catch (HistoryFormatException e) {
      LOGGER.warn("Keeping {}, which has a malformed batch: {}", log.getName(), e.getMessage());
      return log;
    }
    if (disk.getFreeBytes() < segment.length + SpaceMonitor.RESERVE_FILE_BYTES) {
      return log;
    }
    disk.writeFile(RunLayout.getSegmentName(log.number()), segment);
    disk.deleteFile(log.getName());
    return log.toSegment(segment.length);
  }

  private void finishCompaction(DataFile replacement, SegmentEncoder encoder) {
    idleEncoders.add(new SoftReference<>(encoder));
    catalog.put(replacement);
    runningCount--;
    startQueuedWork();
  }
}
