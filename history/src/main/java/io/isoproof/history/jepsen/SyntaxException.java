package io.isoproof.history.jepsen;

import io.isoproof.history.HistoryFormatException;
import org.jspecify.annotations.Nullable;

/** A parse error within one chunk, whose position in the file is not known yet. */
final class SyntaxException extends RuntimeException {
  private final long lineOffset;
  private final boolean endOfChunk;

  /** Creates an error that is {@code lineOffset} line breaks after the start of the chunk. */
  SyntaxException(long lineOffset, String message) {
    this(lineOffset, message, false);
  }

  private SyntaxException(long lineOffset, String message, boolean endOfChunk) {
    super(message, null, false, false);
    this.lineOffset = lineOffset;
    this.endOfChunk = endOfChunk;
  }

  /** Returns the signal that the chunk ends within a value, which the next chunk may complete. */
  static SyntaxException createEndOfChunk() {
    return new SyntaxException(0, "end of chunk", true);
  }

  static HistoryFormatException createFormatError(long lineNumber, @Nullable String cause) {
    return new HistoryFormatException("line " + lineNumber + ": " + cause);
  }

  /** Returns the error for the user, given the number of the chunk's first line. */
  HistoryFormatException toFormatError(long firstLineNumber) {
    return createFormatError(firstLineNumber + lineOffset, getMessage());
  }

  boolean isEndOfChunk() {
    return endOfChunk;
  }
}
