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
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** The end of what each log, without its rotated forms, held before the run. */
  private final Map<Path, Cursor> initialCursorsByPath = new HashMap<>();

  /**
   * The compressed files that are older than the run or need no read. Null until the first update.
   */
  private @Nullable Set<String> knownCompressedIds;

  private boolean linesLost;

  /** Leaves out what the files of {@code paths} hold now. */
  void skipExistingContent(List<Path> paths) throws IOException {
    updateFiles(paths, List.of());
    List<Path> currentFiles = LogPaths.listCurrentFiles(paths);
    for (LogFile file : getFiles()) {
      if (currentFiles.contains(file.getPath())) {
        file.skipContent();
        initialCursorsByPath.put(file.getPath(), file.getCursor());
      } else {
        file.setCursor(file.createEndCursor());
      }
    }
  }

  @Nullable Set<String> getKnownCompressedIds() {
    return knownCompressedIds;
  }

  void restoreCompressedIds(@Nullable Set<String> ids) {
    knownCompressedIds = ids;
  }

  /** Continues at {@code cursor} in whichever file the next update finds to contain it. */
  void restoreCursor(Cursor cursor, boolean mayHaveUnreadLines) {
    detachedCursors.merge(cursor, mayHaveUnreadLines, Boolean::logicalOr);
  }

  /** Closes all files. The next update continues at their cursors, where those still exist. */
  void detachFiles() throws IOException {
    getFiles().forEach(file -> restoreCursor(file.getCursor(), file.isBehind()));
    try {
      close();
    } finally {
      filesByKey.clear();
    }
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
    List<LogFile> filesWithCursor =
        getFiles().stream().filter(file -> file.getCursor().offset() > 0).toList();
    // A copy is complete before its original is truncated, so it is listed after this check.
    for (LogFile file : getFiles()) {
      if (file.pollTruncation()) {
        restoreCursor(file.getCursor(), file.mayHaveUnreadLines());
        file.setCursor(Cursor.START);
      }
    }
    Set<Path> pathsWithoutCursor = new HashSet<>();
    for (Path path : paths) {
      for (Path found : LogPaths.listTextFiles(path)) {
        if (openFile(found).filter(filesWithCursor::contains).isEmpty()) {
          pathsWithoutCursor.add(path);
        }
      }
    }
    closeIdleFiles();
    for (Map.Entry<Cursor, Boolean> detached : detachedCursors.entrySet()) {
      if (!containsCursor(detached.getKey()) && !openCompressedCopy(paths, detached.getKey())) {
        linesLost |= detached.getValue();
      }
    }
    openNewCompressedFiles(paths, pathsWithoutCursor);
    List<Cursor> knownCursors = new ArrayList<>(listCursors());
    knownCursors.addAll(initialCursors);
    List<LogFile> readableFiles = new ArrayList<>();
    for (LogFile file : getFiles()) {
      if (file.getCursor().offset() > 0) {
        readableFiles.add(file);
      } else if (initialCursorsByPath.containsKey(file.getPath())) {
        if (skipContentOfOtherLogs(file)) {
          readableFiles.add(file);
        }
      } else if (!file.isPartialCopy(getFiles())) {
        skipKnownContent(file, knownCursors);
        readableFiles.add(file);
      }
    }
    detachedCursors.clear();
    return readableFiles;
  }

  /**
   * A log that was overwritten or replaced may be a copy of another log, but not of itself or its
   * rotated forms. Returns false while such a copy is unfinished.
   */
  private boolean skipContentOfOtherLogs(LogFile file) throws IOException {
    Map<Path, Cursor> otherLogs = new HashMap<>(initialCursorsByPath);
    otherLogs.remove(file.getPath());
    if (file.isPartialCopy(
        getFiles().stream().filter(other -> otherLogs.containsKey(other.getPath())).toList())) {
      return false;
    }
    skipKnownContent(file, List.copyOf(otherLogs.values()));
    return true;
  }

  /**
   * A log without a cursor may have been written, truncated and compressed without a trace in it.
   */
  private void openNewCompressedFiles(List<Path> paths, Set<Path> pathsWithoutCursor)
      throws IOException {
    Set<String> ids = new HashSet<>(Objects.requireNonNullElse(knownCompressedIds, Set.of()));
    for (Path path : paths) {
      for (Path file : LogPaths.listCompressedFiles(path)) {
        // Rotation changes the name, but not these attributes.
        String id = file.toFile().length() + "@" + file.toFile().lastModified();
        if (ids.add(id)
            && knownCompressedIds != null
            && pathsWithoutCursor.contains(path)
            && !isBeingCompressed(file)) {
          openIfContaining(file, Cursor.START);
        }
      }
    }
    knownCompressedIds = ids;
  }

  /** Returns whether the original of {@code compressedFile} exists, and so is read instead. */
  private static boolean isBeingCompressed(Path compressedFile) {
    return Files.exists(Path.of(compressedFile.toString().replaceFirst("\\.\\w+$", "")));
  }

  private Optional<LogFile> openFile(Path path) throws IOException {
    try {
      Object key = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
      LogFile file = filesByKey.get(key);
      if (file == null) {
        file = new LogFile(path);
        filesByKey.put(key, file);
      }
      file.markUsed();
      return Optional.of(file);
    } catch (NoSuchFileException | FileNotFoundException e) {
      if (Files.exists(path)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns whether the newest compressed form of one of {@code paths} has {@code cursor}. */
  private boolean openCompressedCopy(List<Path> paths, Cursor cursor) throws IOException {
    for (Path path : paths) {
      Optional<Path> newest =
          LogPaths.listCompressedFiles(path).stream()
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
