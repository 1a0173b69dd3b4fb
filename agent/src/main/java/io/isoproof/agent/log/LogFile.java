package io.isoproof.agent.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** An open log file, which stays readable when it is renamed or deleted. Not thread-safe. */
final class LogFile implements Closeable {
  /** A longer line is read in parts of this size. */
  static final int BUFFER_BYTES = 64 << 10;

  /** What two parts of a line share, and so the longest match that is always found in it. */
  static final int OVERLAP_BYTES = 4 << 10;

  private static final int CHECKSUM_BYTES = 1 << 10;

  /** Fewer NUL bytes in a row are taken for binary data in a line. */
  private static final String SHORTEST_HOLE = "\0".repeat(32);

  /** What follows a {@link Segment} in its line. */
  enum End {
    /** Nothing. */
    LINE,
    /** The rest of a line that exceeds the buffer. */
    BUFFER,
    /** Whatever is written next. */
    FILE
  }

  /**
   * A line, or a part of one.
   *
   * @param startsLine if false, the first character of {@code text} is only context
   * @param offset the position of {@code text} in its file
   */
  record Segment(String text, boolean startsLine, End end, long offset) {}

  interface SegmentConsumer {
    void acceptSegment(Segment segment) throws IOException;
  }

  private final Path path;
  private final String name;
  private final RandomAccessFile file;
  private @Nullable TruncationDetector truncationDetector;
  private Cursor cursor = Cursor.START;
  private boolean behind;
  private boolean writerStopped;
  private long lastUseNanos = System.nanoTime();
  private long lastReadNanos = lastUseNanos;

  LogFile(Path path) throws IOException {
    this(path, path);
  }

  private LogFile(Path path, Path textFile) throws IOException {
    this.path = path;
    name = String.valueOf(path.getFileName());
    file = new RandomAccessFile(textFile.toFile(), "r");
  }

  /** Opens the text of a compressed file, which is held in a temporary file without a name. */
  static LogFile openCompressed(Path path) throws IOException {
    Path textFile = Files.createTempFile("isoproof-log", null);
    try (OutputStream output = Files.newOutputStream(textFile)) {
      LogPaths.readCompressed(path, text -> text.transferTo(output));
      return new LogFile(path, textFile);
    } finally {
      Files.delete(textFile);
    }
  }

  /** Notes that nothing follows the cursor until the node's next start, which may truncate. */
  void markWriterStopped() {
    writerStopped = !behind;
  }

  /** Returns whether lines may have been written since the last read. */
  boolean mayHaveUnreadLines() {
    return !writerStopped;
  }

  /** Returns the path at which the file was opened. */
  Path getPath() {
    return path;
  }

  String getName() {
    return name;
  }

  Cursor getCursor() {
    return cursor;
  }

  void setCursor(Cursor newCursor) {
    if (!newCursor.equals(cursor)) {
      cursor = newCursor;
      writerStopped = false;
      markUsed();
    }
  }

  void markUsed() {
    lastUseNanos = System.nanoTime();
  }

  /** Returns the time from the last {@link #markUsed} or change of the cursor to the last read. */
  long getIdleNanos() {
    return lastReadNanos - lastUseNanos;
  }

  /** Returns whether the last {@link #readLines} stopped before the end of the file. */
  boolean isBehind() {
    return behind;
  }

  /** Moves the cursor to the end. The same bytes are read if they are written again. */
  void skipContent() throws IOException {
    truncationDetector = TruncationDetector.watchFile(path);
    setCursor(createEndCursor());
  }

  /** Reads at most {@code byteCount} bytes before the end, and leaves the cursor as it is. */
  void readTail(long byteCount, SegmentConsumer consumer, BooleanSupplier isExpired)
      throws IOException {
    try (LogFile reader = new LogFile(path)) {
      reader.setCursor(reader.createCursor(Math.max(0, file.length() - byteCount)));
      reader.readLines(consumer, isExpired);
    }
  }

  /**
   * Returns whether the content before the cursor was removed. The caller must reset the cursor.
   */
  boolean pollTruncation() throws IOException {
    if (containsCursor(cursor)
        && (truncationDetector == null || !truncationDetector.isOverwritten())) {
      return false;
    }
    closeDetector();
    return true;
  }

  private void closeDetector() {
    if (truncationDetector != null) {
      truncationDetector.close();
      truncationDetector = null;
    }
  }

  Cursor createEndCursor() throws IOException {
    return createCursor(file.length());
  }

  /** Returns whether this file has the content that precedes {@code other}. */
  boolean containsCursor(Cursor other) throws IOException {
    return other.offset() <= file.length() && createCursor(other.offset()).equals(other);
  }

  /** Returns whether all of this file is before the cursor of one of {@code others}. */
  boolean isPartialCopy(Collection<LogFile> others) throws IOException {
    Cursor end = createEndCursor();
    for (LogFile other : others) {
      if (end.offset() > 0 && other.cursor.offset() >= end.offset() && other.containsCursor(end)) {
        return true;
      }
    }
    return false;
  }

  private Cursor createCursor(long offset) throws IOException {
    byte[] bytes = new byte[(int) Math.min(offset, CHECKSUM_BYTES)];
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, readBytes(0, bytes));
    checksum.update(bytes, 0, readBytes(offset - bytes.length, bytes));
    return new Cursor(offset, checksum.getValue());
  }

  /** Returns the last 1 KiB of the line before the one at {@code offset}, with its terminator. */
  String readPreviousLine(long offset) throws IOException {
    byte[] bytes = new byte[(int) Math.min(offset, CHECKSUM_BYTES)];
    String text = new String(bytes, 0, readBytes(offset - bytes.length, bytes), UTF_8);
    return text.substring(text.lastIndexOf('\n', text.length() - 2) + 1);
  }

  /** Returns the greatest of the offsets of {@code cursors} that this file contains, or 0. */
  long findLastOffset(List<Cursor> cursors) throws IOException {
    long offset = 0;
    for (Cursor other : cursors) {
      if (other.offset() > offset && containsCursor(other)) {
        offset = other.offset();
      }
    }
    return offset;
  }

  private int readBytes(long offset, byte[] bytes) throws IOException {
    file.seek(offset);
    return Math.max(0, file.read(bytes));
  }

  /**
   * Reads from the cursor to the file's present end, or until {@code isExpired}. The cursor stays
   * before an unterminated last line.
   *
   * @return the number of line feeds that the cursor passed
   */
  long readLines(SegmentConsumer consumer, BooleanSupplier isExpired) throws IOException {
    lastReadNanos = System.nanoTime();
    long endOffset = file.length();
    long offset = cursor.offset();
    long lineCount = 0;
    behind = offset < endOffset;
    if (!behind) {
      return 0;
    }
    byte[] buffer = new byte[BUFFER_BYTES];
    do {
      // The byte before the offset tells whether a line starts there.
      long bufferOffset = Math.max(0, offset - 1);
      int length = readBytes(bufferOffset, buffer);
      int start = 0;
      boolean startsLine = offset == 0;
      for (int index = 0; index < length; index++) {
        // A writer without O_APPEND leaves NUL bytes before its line after a truncation.
        if (buffer[index] == '\n'
            || buffer[index] == '\r'
            || (buffer[index] == 0 && index == start)) {
          passSegment(consumer, buffer, bufferOffset, start, index, startsLine, End.LINE);
          lineCount += buffer[index] == '\n' && bufferOffset + index >= offset ? 1 : 0;
          start = index + 1;
          startsLine = true;
        }
      }
      if (length < buffer.length) {
        passSegment(consumer, buffer, bufferOffset, start, length, startsLine, End.FILE);
      } else if (start <= 1) {
        passSegment(consumer, buffer, bufferOffset, start, length, startsLine, End.BUFFER);
        start = length - OVERLAP_BYTES;
      }
      offset = Math.max(offset, bufferOffset + start);
      behind = length == buffer.length && offset < endOffset;
    } while (behind && !isExpired.getAsBoolean());
    Cursor next = createCursor(offset);
    // After a truncation during the read, the old cursor lets the next poll detect it.
    if (containsCursor(cursor)) {
      setCursor(next);
    }
    return lineCount;
  }

  private void passSegment(
      SegmentConsumer consumer,
      byte[] buffer,
      long bufferOffset,
      int start,
      int limit,
      boolean startsLine,
      End end)
      throws IOException {
    if (limit > start) {
      String text = new String(buffer, start, limit - start, UTF_8);
      consumer.acceptSegment(new Segment(text, startsLine, end, bufferOffset + start));
      if (text.contains(SHORTEST_HOLE)) {
        passPartsAfterHoles(consumer, buffer, bufferOffset, start, limit, end);
      }
    }
  }

  /** A crash or a truncation can leave a hole between an unterminated line and the next one. */
  private void passPartsAfterHoles(
      SegmentConsumer consumer, byte[] buffer, long bufferOffset, int start, int limit, End end)
      throws IOException {
    // In ISO 8859-1, the index of a character is that of its byte.
    String line = new String(buffer, start, limit - start, ISO_8859_1);
    int holeIndex = line.indexOf(SHORTEST_HOLE);
    while (holeIndex >= 0) {
      int partStart = start + holeIndex;
      while (partStart < limit && buffer[partStart] == 0) {
        partStart++;
      }
      holeIndex = line.indexOf(SHORTEST_HOLE, partStart - start);
      int partLimit = holeIndex < 0 ? limit : start + holeIndex;
      passSegment(
          consumer,
          buffer,
          bufferOffset,
          partStart,
          partLimit,
          true,
          holeIndex < 0 ? end : End.LINE);
    }
  }

  @Override
  public void close() throws IOException {
    closeDetector();
    file.close();
  }
}
