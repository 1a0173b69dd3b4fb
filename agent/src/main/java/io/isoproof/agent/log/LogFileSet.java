package io.isoproof.agent.log;

import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The open log files of one node. It keeps each cursor with its content when files are renamed,
 * copied or truncated. Not thread-safe.
 */
final class LogFileSet implements Closeable {
  /** How long a file that was deleted or moved away stays open after its last line. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Map<Object, LogFile> filesByKey = new LinkedHashMap<>();

  /** The cursors that no open file has, each with whether unread lines may follow it. */
  private final Map<Cursor, Boolean> detachedCursors = new HashMap<>();

  private boolean linesLost;

  /** Continues at {@code cursor} in whichever file the next update finds to contain it. */
  void restoreCursor(Cursor cursor, boolean mayHaveUnreadLines) {
    detachedCursors.merge(cursor, mayHaveUnreadLines, Boolean::logicalOr);
  }

  Collection<LogFile> getFiles() {
    return filesByKey.values();
  }

  List<Cursor> listCursors() {
    return Stream.concat(
            getFiles().stream().map(LogFile::getCursor), detachedCursors.keySet().stream())
        .filter(cursor -> cursor.offset() > 0)
        .toList();
  }

  /** Returns whether a file was truncated or deleted before it was read, and left no copy. */
  boolean hasLostLines() {
    return linesLost;
  }

  /**
   * Opens the files that {@code paths} stand for, and returns those that may have unread lines.
   *
   * @param initialCursors the ends of what the logs held before the run
   */
  List<LogFile> updateFiles(List<Path> paths, List<Cursor> initialCursors) throws IOException {
    // A copy is complete before its original is truncated, so it is listed after this check.
    for (LogFile file : getFiles()) {
      if (!file.containsCursor(file.getCursor())) {
        restoreCursor(file.getCursor(), file.mayHaveUnreadLines());
        file.setCursor(Cursor.START);
      }
    }
    for (Path path : paths) {
      for (Path found : LogPaths.listTextFiles(path)) {
        openFile(found);
      }
    }
    closeIdleFiles();
    for (Map.Entry<Cursor, Boolean> detached : detachedCursors.entrySet()) {
      if (!containsCursor(detached.getKey()) && !openCompressedCopy(paths, detached.getKey())) {
        linesLost |= detached.getValue();
      }
    }
    List<Cursor> knownCursors = new ArrayList<>(listCursors());
    knownCursors.addAll(initialCursors);
    List<LogFile> readableFiles = new ArrayList<>();
    for (LogFile file : getFiles()) {
      if (file.getCursor().offset() > 0) {
        readableFiles.add(file);
      } else if (!file.isPartialCopy(getFiles())) {
        skipKnownContent(file, knownCursors);
        readableFiles.add(file);
      }
    }
    detachedCursors.clear();
    return readableFiles;
  }

  private void openFile(Path path) throws IOException {
    try {
      Object key = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
      LogFile file = filesByKey.get(key);
      if (file == null) {
        filesByKey.put(key, new LogFile(path));
      } else {
        file.markUsed();
      }
    } catch (NoSuchFileException | FileNotFoundException e) {
      if (Files.exists(path)) {
        throw e;
      }
    }
  }

  /** Returns whether the newest compressed form of one of {@code paths} has {@code cursor}. */
  private boolean openCompressedCopy(List<Path> paths, Cursor cursor) throws IOException {
    for (Path path : paths) {
      Optional<Path> newest =
          LogPaths.listAllFiles(path).stream()
              .filter(LogPaths::isCompressed)
              .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
      if (newest.isPresent() && openIfContaining(newest.get(), cursor)) {
        return true;
      }
    }
    return false;
  }

  private boolean openIfContaining(Path compressedFile, Cursor cursor) {
    try {
      LogFile copy = LogFile.openCompressed(compressedFile);
      if (copy.containsCursor(cursor)) {
        copy.setCursor(cursor);
        filesByKey.put(copy, copy);
        return true;
      }
      copy.close();
      return false;
    } catch (IOException _) {
      return false; // The caller reports the lines as lost.
    }
  }

  private void closeIdleFiles() throws IOException {
    for (Iterator<LogFile> files = getFiles().iterator(); files.hasNext(); ) {
      LogFile file = files.next();
      if (file.getIdleNanos() > IDLE_TIMEOUT_NANOS) {
        file.close();
        files.remove();
      }
    }
  }

  private static void skipKnownContent(LogFile file, List<Cursor> knownCursors) throws IOException {
    for (Cursor cursor : knownCursors) {
      if (cursor.offset() > file.getCursor().offset() && file.containsCursor(cursor)) {
        file.setCursor(cursor);
      }
    }
  }

  private boolean containsCursor(Cursor cursor) throws IOException {
    for (LogFile file : getFiles()) {
      if (file.containsCursor(cursor)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    for (LogFile file : getFiles()) {
      file.close();
    }
  }
}
