package io.isoproof.agent.process;

import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;

/**
 * Empties a node's directory. Its progress is stored outside, so that a node never starts on a part
 * of its data, even if the agent dies midway.
 */
final class DirectoryWipe {
  private enum State {
    ERASING,
    ERASED
  }

  /** Lists the files that are no data of the node. */
  interface KeptFiles {
    List<Path> listFiles() throws IOException;
  }

  private final Path directory;
  private final Path stateFile;
  private final KeptFiles keptFiles;

  DirectoryWipe(Path directory, Path stateFile, KeptFiles keptFiles) {
    this.directory = directory.normalize();
    this.stateFile = stateFile;
    this.keptFiles = keptFiles;
  }

  /** Returns the number of deleted entries of the directory and of those with a kept file. */
  int eraseFiles() throws IOException {
    List<Path> kept = keptFiles.listFiles().stream().map(Path::normalize).toList();
    DurableFiles.writeJson(stateFile, State.ERASING);
    int entryCount = deleteEntries(directory, kept);
    DurableFiles.writeJson(stateFile, State.ERASED);
    return entryCount;
  }

  /** Call it before each start. */
  void completeInterruptedErasure() throws IOException {
    if (isAwaitingReadiness() && DurableFiles.readJson(stateFile, State.class) == State.ERASING) {
      var _ = eraseFiles();
    }
  }

  /** Returns whether the node has not been ready since an erasure. */
  boolean isAwaitingReadiness() {
    return Files.exists(stateFile);
  }

  void markReady() throws IOException {
    Files.deleteIfExists(stateFile);
  }

  private static int deleteEntries(Path parent, List<Path> kept) throws IOException {
    int entryCount = 0;
    for (Path entry : DurableFiles.listDirectory(parent)) {
      if (kept.stream().noneMatch(file -> file.startsWith(entry))) {
        DurableFiles.deleteRecursively(entry);
        entryCount++;
      } else if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
        entryCount += deleteEntries(entry, kept);
      }
    }
    DurableFiles.syncPath(parent);
    return entryCount;
  }
}
