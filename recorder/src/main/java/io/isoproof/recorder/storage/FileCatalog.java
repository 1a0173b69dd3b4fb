package io.isoproof.recorder.storage;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.protocol.StreamCounts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The closed logs and the segments, in order of creation. Owned by the replica's thread. */
final class FileCatalog {
  private final Disk disk;
  private final StateFile stateFile;
  private final BackgroundExecutor executor;
  private final NavigableMap<Long, Entry> filesByNumber = new TreeMap<>();
  private final LongList numbersByLocatorIndex = new LongArrayList();
  private final BatchLocator locator = new BatchLocator();
  private long lastNumber;
  private long byteCount;

  /** A {@link DataFile} whose ranges are in the locator. */
  private record Entry(long number, boolean isSegment, long byteCount, int locatorIndex) {}

  FileCatalog(Disk disk, StateFile stateFile, BackgroundExecutor executor) {
    this.disk = disk;
    this.stateFile = stateFile;
    this.executor = executor;
  }

  /** Adds a file, or replaces a log by its segment. */
  void put(DataFile file) {
    Entry replaced = filesByNumber.get(file.number());
    int locatorIndex = replaced == null ? locator.addFile(file.ranges()) : replaced.locatorIndex();
    if (replaced == null) {
      numbersByLocatorIndex.add(file.number());
    }
    filesByNumber.put(
        file.number(), new Entry(file.number(), file.isSegment(), file.byteCount(), locatorIndex));
    byteCount += file.byteCount() - (replaced == null ? 0 : replaced.byteCount());
  }

  /** Returns the oldest file that holds one of the listed batches. */
  Optional<DataFile> findOldestFile(StreamCounts sequences) {
    return locator.findFirstFile(sequences).stream()
        .mapToObj(numbersByLocatorIndex::getLong)
        .findFirst()
        .map(filesByNumber::get)
        .map(this::toDataFile);
  }

  /** Returns the file with the lowest number above {@code number}. */
  Optional<DataFile> findFileAfter(long number) {
    return Optional.ofNullable(filesByNumber.higherEntry(number))
        .map(entry -> toDataFile(entry.getValue()));
  }

  boolean contains(long number) {
    return filesByNumber.containsKey(number);
  }

  Stream<DataFile> streamFiles() {
    return filesByNumber.values().stream().map(this::toDataFile);
  }

  List<DataFile> listLogs() {
    return filesByNumber.values().stream()
        .filter(entry -> !entry.isSegment())
        .map(this::toDataFile)
        .toList();
  }

  int getFileCount() {
    return filesByNumber.size();
  }

  long getByteCount() {
    return byteCount;
  }

  long getLastNumber() {
    return lastNumber;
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
    disk.renameFile(name, name + RunLayout.DAMAGED_SUFFIX);
  }

  private DataFile toDataFile(Entry entry) {
    StreamRanges ranges = locator.getRanges(entry.locatorIndex());
    return new DataFile(entry.number(), entry.isSegment(), ranges, entry.byteCount());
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
