package io.isoproof.recorder.storage;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.replica.CompactionBacklog;
import java.util.ArrayDeque;
import java.util.List;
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
        weightPerLog * queuedLogs.size(), weightPerLog * MAX_QUEUED_LOGS_PER_THREAD * parallelism);
  }

  void runWhenIdle(Runnable action) {
    idleActions.add(action);
    startQueuedWork();
  }

  private void startQueuedWork() {
    while (runningCount < parallelism && !queuedLogs.isEmpty()) {
      DataFile log = queuedLogs.remove();
      runningCount++;
      catalog.readInBackground(
          log,
          () -> {
            DataFile replacement = compactLog(log);
            return () -> finishCompaction(replacement);
          });
    }
    while (runningCount == 0 && !idleActions.isEmpty()) {
      idleActions.remove().run();
    }
  }

  /** Runs in the background. Returns {@code log} itself if it has to remain. */
  private DataFile compactLog(DataFile log) {
    List<Batch> batches = log.readBatches(disk);
    byte[] segment;
    try {
      segment = Segments.encode(batches);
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

  private void finishCompaction(DataFile replacement) {
    catalog.put(replacement);
    runningCount--;
    startQueuedWork();
  }
}
