package io.isoproof.recorder.storage;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Verifies the directory's files in rotation, so that corruption is repaired while peers still have
 * a copy. A rotation covers the files that exist at its start, and advances faster than files are
 * added, so it ends before their number has doubled. Owned by the replica's thread.
 */
final class Scrubber {
  private final Disk disk;
  private final FileCatalog catalog;
  private final StateFile stateFile;
  private final List<RollingLog> logs;
  private long lastVerifiedNumber;
  private long lastNumberOfRotation;
  private int knownFileCount;
  private boolean running;

  Scrubber(Disk disk, FileCatalog catalog, StateFile stateFile, List<RollingLog> logs) {
    this.disk = disk;
    this.catalog = catalog;
    this.stateFile = stateFile;
    this.logs = logs;
    knownFileCount = catalog.getFileCount();
  }

  /** Verifies one file, and one more for each that was added since the previous verification. */
  void verifyNextFiles() {
    if (!running) {
      int addedCount = catalog.getFileCount() - knownFileCount;
      knownFileCount += addedCount;
      if (lastVerifiedNumber == 0) {
        lastNumberOfRotation = catalog.getLastNumber();
      }
      verifyFiles(1 + addedCount);
    }
  }

  private void verifyFiles(int fileCount) {
    Stream.concat(
            catalog.findFileAfter(lastVerifiedNumber).stream(),
            logs.stream().flatMap(log -> log.syncOpenLog().stream()))
        .filter(file -> file.number() > lastVerifiedNumber && file.number() <= lastNumberOfRotation)
        .min(Comparator.comparingLong(DataFile::number))
        .ifPresentOrElse(file -> verifyFile(file, fileCount - 1), this::finishRotation);
  }

  private void verifyFile(DataFile file, int remainingCount) {
    lastVerifiedNumber = file.number();
    running = true;
    catalog.readInBackground(
        file,
        () -> {
          file.verifyChecksums(disk);
          return () -> {
            running = false;
            if (remainingCount > 0) {
              verifyFiles(remainingCount);
            }
          };
        });
  }

  private void finishRotation() {
    stateFile.repairIfDamaged();
    lastVerifiedNumber = 0;
  }
}
