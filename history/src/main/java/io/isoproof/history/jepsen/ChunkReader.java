package io.isoproof.history.jepsen;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.regex.Pattern;

/**
 * Splits a stream into chunks at offsets that look like the start of an operation. The {@link
 * Sequencer} repairs a wrong guess. One thread owns an instance at a time.
 */
final class ChunkReader {
  private static final int SEARCH_WINDOW_BYTES = 256 << 10;
  private static final int FORMAT_WINDOW_BYTES = 4 << 10;
  private static final Pattern JSON_START = Pattern.compile("[\\s\\[]*+\\{\\s*+\"");

  private final PushbackInputStream input;
  private final int chunkBytes;
  private final TextBuffer remainder = new TextBuffer();
  private int chunkCount;
  private boolean ended;

  ChunkReader(InputStream input, int chunkBytes) {
    this.input = new PushbackInputStream(input, FORMAT_WINDOW_BYTES);
    this.chunkBytes = chunkBytes;
  }

  /**
   * Returns JSON if the first field name is a string, and otherwise EDN. Call this before reading.
   */
  JepsenFormat detectFormat() throws IOException {
    byte[] bytes = input.readNBytes(FORMAT_WINDOW_BYTES);
    input.unread(bytes);
    String prefix = new String(bytes, ISO_8859_1);
    return JSON_START.matcher(prefix).lookingAt() ? JepsenFormat.JSON : JepsenFormat.EDN;
  }

  /** Reads the next chunk, or returns false after the last one. That one ends in a line break. */
  boolean readChunk(Chunk chunk) throws IOException {
    if (ended) {
      return false;
    }
    TextBuffer text = chunk.text;
    text.truncate(0);
    text.appendSuffix(remainder, 0);
    remainder.truncate(0);
    ended = true; // A failed read also ends the input.
    chunk.last = !text.appendFrom(input, chunkBytes - text.getLength());
    chunk.sequence = chunkCount++;
    ended = chunk.last;
    if (chunk.last) {
      text.appendByte('\n');
    } else {
      int boundary = guessBoundary(text.getTerminatedBytes(), text.getLength());
      remainder.appendSuffix(text, boundary);
      text.truncate(boundary);
    }
    return true;
  }

  /** Prefers the last map that starts a line, and then the last map that follows another. */
  private static int guessBoundary(byte[] bytes, int length) {
    int boundary = length;
    int mapStart = 0;
    for (int offset = length - 1; offset >= Math.max(0, length - SEARCH_WINDOW_BYTES); offset--) {
      byte character = bytes[offset];
      if (mapStart > 0 && character == '\n') {
        return mapStart;
      }
      if (mapStart > 0 && character == '}' && boundary == length) {
        boundary = mapStart;
      }
      if (character == '{' || character == '#') {
        mapStart = offset;
      } else if (character != ' ' && character != ',' && character != '\t') {
        mapStart = 0;
      }
    }
    return boundary;
  }
}
