package io.isoproof.recorder.storage;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Verifies the directory's files in rotation, so that corruption is repaired while peers still have
 * a copy. Owned by the replica's thread.
 */
final class Scrubber {
  private final Disk disk;
  private final FileCatalog catalog;
  private final StateFile stateFile;
  private final List<RollingLog> logs;
  private long lastNumber;
  private boolean running;

  Scrubber(Disk disk, FileCatalog catalog, StateFile stateFile, List<RollingLog> logs) {
    this.disk = disk;
    this.catalog = catalog;
    this.stateFile = stateFile;
    this.logs = logs;
  }

  void verifyNextFile() {
    if (!running) {
      Stream.concat(
              catalog.getFiles().stream(), logs.stream().flatMap(log -> log.syncOpenLog().stream()))
          .filter(file -> file.number() > lastNumber)
          .min(Comparator.comparingLong(DataFile::number))
          .ifPresentOrElse(this::verifyFile, this::finishRotation);
    }
  }

  private void verifyFile(DataFile file) {
    lastNumber = file.number();
    running = true;
    catalog.readInBackground(
        file,
        () -> {
          file.verifyChecksums(disk);
          return () -> running = false;
        });
  }

  private void finishRotation() {
    stateFile.repairIfDamaged();
    lastNumber = 0;
  }
}
