package io.isoproof.recorder.storage;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.storage.Membership;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A series of logs, each handed to the compactor when full. Owned by the replica's thread. */
final class RollingLog {
  private final Disk disk;
  private final FileCatalog catalog;
  private final Compactor compactor;
  private final int logBytes;
  private long byteLimit;
  private @Nullable OpenLog current;

  RollingLog(Disk disk, FileCatalog catalog, Compactor compactor, StoreOptions options) {
    this.disk = disk;
    this.catalog = catalog;
    this.compactor = compactor;
    logBytes = options.logBytes();
    // First logs of different sizes keep the recorders from all compacting at the same moment.
    Membership membership = options.membership();
    byteLimit = logBytes * (membership.recorderIndex() + 1L) / membership.recorderCount();
  }

  /** Returns the weight that {@code batch} added. */
  long append(Batch batch) {
    if (current != null && (current.getWeight() >= byteLimit || !current.canAppend(batch))) {
      finishLog();
    }
    if (current == null) {
      current = new OpenLog(disk, catalog.allocateNumber());
    }
    return current.append(batch);
  }

  void sync() {
    if (current != null) {
      current.sync();
    }
  }

  Optional<DataFile> syncOpenLog() {
    return Optional.ofNullable(current).map(OpenLog::syncContents);
  }

  void finishLog() {
    if (current != null) {
      DataFile log = current.finish();
      current = null;
      byteLimit = logBytes;
      catalog.put(log);
      compactor.addLog(log);
    }
  }

  long getOpenByteCount() {
    return current == null ? 0 : current.getByteCount();
  }

  List<Batch> getOpenBatches() {
    return current == null ? List.of() : current.getBatches();
  }

  void close() {
    if (current != null) {
      current.close();
    }
  }
}
