package io.isoproof.recorder.storage;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.recorder.protocol.StreamCounts;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The closed logs and the segments, in order of creation. Owned by the replica's thread. */
final class FileCatalog {
  static final String DAMAGED_SUFFIX = ".damaged";

  private final Disk disk;
  private final StateFile stateFile;
  private final BackgroundExecutor executor;
  private final NavigableMap<Long, DataFile> filesByNumber = new TreeMap<>();
  private final BatchLocator locator = new BatchLocator();
  private long lastNumber;
  private long byteCount;

  FileCatalog(Disk disk, StateFile stateFile, BackgroundExecutor executor) {
    this.disk = disk;
    this.stateFile = stateFile;
    this.executor = executor;
  }

  /** Adds a file, or replaces a log by its segment. */
  void put(DataFile file) {
    DataFile replaced = filesByNumber.put(file.number(), file);
    byteCount += file.byteCount() - (replaced == null ? 0 : replaced.byteCount());
    if (replaced == null) {
      locator.addFile(file);
    }
  }

  /** Returns the oldest file that holds one of the listed batches. */
  Optional<DataFile> findOldestFile(StreamCounts sequences) {
    return locator.findOldestFile(sequences).map(filesByNumber::get);
  }

  boolean contains(long number) {
    return filesByNumber.containsKey(number);
  }

  List<DataFile> getFiles() {
    return List.copyOf(filesByNumber.values());
  }

  int getFileCount() {
    return filesByNumber.size();
  }

  long getByteCount() {
    return byteCount;
  }

  void reserveNumber(long number) {
    lastNumber = Math.max(lastNumber, number);
  }

  long allocateNumber() {
    return ++lastNumber;
  }

  /** Runs {@code task}, which reads {@code file}, in the background and handles any damage. */
  void readInBackground(DataFile file, Supplier<Runnable> task) {
    executor.execute(
        () -> {
          try {
            return task.get();
          } catch (HistoryFormatException e) {
            return () -> reportDamage(file, e);
          }
        });
  }

  /** Renames a damaged file so that readers ignore it. It is kept for inspection. */
  void quarantineFile(String name) {
    stateFile.markDamaged();
    disk.renameFile(name, name + DAMAGED_SUFFIX);
  }

  /** A damaged log keeps its name, because the next start recovers its valid records. */
  private void reportDamage(DataFile file, HistoryFormatException cause) {
    stateFile.markDamaged();
    if (file.isSegment() && disk.getLength(file.getName()).isPresent()) {
      quarantineFile(file.getName());
    }
    throw new DamagedFileException(file.getName(), cause);
  }
}
