package io.isoproof.history.jepsen;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values of a chunk of UTF-8 text. Integers, names and skipped values need no allocation.
 * A zero byte follows the text, so the inner loops need no test of the limit. Reaching the limit
 * throws {@link SyntaxException#createEndOfChunk}. One thread owns an instance.
 */
abstract sealed class Scanner permits EdnScanner, JsonScanner {
  static final int MAX_DEPTH = 256;

  /** The result of {@link #readName} for a value that is not a name of 1 to 8 bytes. */
  static final long OTHER_NAME = 0;

  /** The result of {@link #enterSequence} for a value that is not a sequence. */
  static final int NO_SEQUENCE = 0;

  /** Any integer with at most this many digits fits in a long. */
  private static final int MAX_SAFE_DIGITS = 18;

  private static final int MAX_EXCERPT_BYTES = 24;

  private final boolean[] delimiters = new boolean[256];
  private final String nullLiteral;
  private final CharsetDecoder decoder = UTF_8.newDecoder();

  byte[] bytes = new byte[1];
  int position;
  int limit;

  /** The number of line breaks before {@link #position}. */
  int lineOffset;

  /** The value that the last successful {@link #tryReadInteger} read. */
  long integer;

  Scanner(String tokenDelimiters, String nullLiteral) {
    this.nullLiteral = nullLiteral;
    for (int character = 0; character < delimiters.length; character++) {
      delimiters[character] = character <= ' ' || tokenDelimiters.indexOf(character) >= 0;
    }
  }

  static Scanner create(JepsenFormat format) {
    return format == JepsenFormat.EDN ? new EdnScanner() : new JsonScanner();
  }

  /** Returns what {@link #readName} returns for {@code name}, which has 1 to 8 ASCII characters. */
  static long packName(String name) {
    long packed = 0;
    for (int index = 0; index < name.length(); index++) {
      packed = packed << 8 | name.charAt(index);
    }
    return packed;
  }

  /** Skips whitespace and returns the next byte without consuming it. */
  abstract int peekByte();

  /** Consumes the opening bracket of a sequence and returns its closing bracket. */
  abstract int enterSequence();

  /** Consumes the opening brace of a map, or returns false if the next value is no map. */
  abstract boolean enterMap();

  /** Moves to the next element of a collection, or consumes {@code closer} and returns false. */
  abstract boolean hasNextElement(int closer, boolean first);

  /** Consumes what stands between a map's key and its value. */
  abstract void skipKeySeparator();

  /** Consumes any value, and returns its packed bytes if it is a short keyword or JSON string. */
  abstract long readName();

  /** Consumes any value, and returns its canonical text if {@code keepText} is set. */
  abstract String scanValue(int depth, boolean keepText);

  /**
   * Returns the offset after a suffix at {@code offset} that leaves an integer's value as it is.
   */
  abstract int skipIntegerSuffix(int offset);

  final void reset(TextBuffer text) {
    bytes = text.getTerminatedBytes();
    limit = text.getLength();
    position = 0;
    lineOffset = 0;
  }

  /** Skips the whitespace and commas between operations, and returns whether text remains. */
  final boolean skipSeparators() {
    for (; position < limit; position++) {
      int next = bytes[position];
      if (next == '\n') {
        lineOffset++;
      } else if (next != ',' && next != ' ' && next != '\t' && next != '\r' && next != '\f') {
        return true;
      }
    }
    return false;
  }

  /** Consumes one comment if it starts at the current position. */
  boolean trySkipComment(int depth) {
    return false;
  }

  /** Skips whitespace and returns the offset of the next value. */
  final int findValueStart() {
    peekByte();
    return position;
  }

  final void rewind(int earlierPosition, int earlierLineOffset) {
    position = earlierPosition;
    lineOffset = earlierLineOffset;
  }

  final void skipValue() {
    scanValue(0, false);
  }

  /** Consumes any value, and returns a text that is the same for each way to write that value. */
  final String readCanonicalText() {
    return scanValue(0, true);
  }

  /** Consumes the next byte after any whitespace if it is {@code character}. */
  final boolean tryConsume(int character) {
    if (peekByte() != character) {
      return false;
    }
    position++;
    return true;
  }

  /** Consumes the next value if it is nil or null. */
  final boolean tryReadNull() {
    if (peekByte() != 'n' || findTokenEnd(position) != position + nullLiteral.length()) {
      return false;
    }
    for (int index = 1; index < nullLiteral.length(); index++) {
      if (bytes[position + index] != nullLiteral.charAt(index)) {
        return false;
      }
    }
    position += nullLiteral.length();
    return true;
  }

  /** Consumes the next value into {@link #integer} if it is an integer that fits in a long. */
  final boolean tryReadInteger() {
    int sign = peekByte();
    byte[] text = bytes;
    int start = sign == '-' || sign == '+' ? position + 1 : position;
    int end = start;
    long magnitude = 0;
    for (int digit = text[end] - '0'; digit >= 0 && digit <= 9; digit = text[++end] - '0') {
      magnitude = magnitude * 10 + digit;
    }
    int digitCount = end - start;
    long value = sign == '-' ? -magnitude : magnitude;
    boolean fits =
        digitCount <= MAX_SAFE_DIGITS
            || (digitCount == MAX_SAFE_DIGITS + 1 && (value < 0) == (sign == '-'));
    if (!isDelimiter(text[end])) {
      end = skipIntegerSuffix(end);
    }
    if (digitCount == 0 || !fits || !isDelimiter(text[end])) {
      return false;
    }
    integer = value;
    position = end;
    return true;
  }

  /** As {@link #tryReadInteger}, except for a floating-point number that may have been rounded. */
  final boolean tryReadExactInteger() {
    int start = position;
    int startLine = lineOffset;
    if (!tryReadInteger()) {
      return false;
    }
    if (CanonicalLiterals.isUnambiguousAsDouble(integer) || bytes[position - 2] != '.') {
      return true;
    }
    rewind(start, startLine);
    return false;
  }

  /** Returns an error that names what was expected and quotes the text at the current position. */
  final SyntaxException createMismatch(String expected) {
    return new SyntaxException(lineOffset, describeMismatch(expected, position));
  }

  final String describeMismatch(String expected, int offset) {
    int end = offset;
    while (end < offset + MAX_EXCERPT_BYTES && bytes[end] >= ' ' && bytes[end] <= '~') {
      end++;
    }
    String found =
        end == offset
            ? "byte 0x%02x".formatted(bytes[offset])
            : "'" + decodeText(offset, end) + "'";
    return "expected " + expected + ", but found " + found;
  }

  final boolean isDelimiter(byte character) {
    return delimiters[character & 0xff];
  }

  final void requireBeforeLimit(int offset) {
    if (offset >= limit) {
      throw SyntaxException.createEndOfChunk();
    }
  }

  final void requireDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw new SyntaxException(
          lineOffset, "values are nested deeper than the limit of " + MAX_DEPTH + " levels");
    }
  }

  final int findTokenEnd(int start) {
    int end = start;
    while (!isDelimiter(bytes[end])) {
      end++;
    }
    requireBeforeLimit(end);
    return end;
  }

  /** Consumes a token whose first {@code prefixLength} bytes may be delimiters. */
  final String scanToken(int prefixLength, boolean keepText) {
    int start = position;
    requireBeforeLimit(start + prefixLength);
    position = findTokenEnd(start + prefixLength);
    if (position == start) {
      throw createMismatch("a value");
    }
    return keepText
        ? CanonicalLiterals.normalizeNumber(decodeText(start, position), lineOffset)
        : "";
  }

  final String scanString(boolean keepText) {
    int start = position + 1;
    int end = start;
    for (boolean escaped = false; escaped || bytes[end] != '"'; end++) {
      requireBeforeLimit(end);
      if (bytes[end] == '\n') {
        lineOffset++;
      }
      escaped = !escaped && bytes[end] == '\\';
    }
    position = end + 1;
    return keepText
        ? CanonicalLiterals.normalizeString(StringLiterals.requoteText(decodeText(start, end)))
        : "";
  }

  /** Consumes the elements of a sequence whose opening bracket has been consumed. */
  final String scanSequence(int closer, int depth, boolean keepText) {
    List<String> elements = scanElements(closer, null, depth, keepText);
    return keepText ? "[" + String.join(" ", elements) + "]" : "";
  }

  /**
   * Consumes the entries of a map or set whose opening brace has been consumed.
   *
   * @param keyMapper rewrites the text of each key of a map; null for a set
   */
  final String scanUnordered(
      @Nullable UnaryOperator<String> keyMapper, int depth, boolean keepText) {
    List<String> entries = scanElements('}', keyMapper, depth, keepText);
    if (!keepText) {
      return "";
    }
    entries.sort(null);
    return (keyMapper != null ? "{" : "#{") + String.join(", ", entries) + "}";
  }

  private List<String> scanElements(
      int closer, @Nullable UnaryOperator<String> keyMapper, int depth, boolean keepText) {
    List<String> elements = keepText ? new ArrayList<>() : List.of();
    for (boolean first = true; hasNextElement(closer, first); first = false) {
      String key = "";
      if (keyMapper != null) {
        key = scanValue(depth + 1, keepText);
        skipKeySeparator();
      }
      String value = scanValue(depth + 1, keepText);
      if (keepText) {
        elements.add(keyMapper != null ? keyMapper.apply(key) + " " + value : value);
      }
    }
    return elements;
  }

  /** Refuses malformed text, because replacement characters would make distinct values equal. */
  final String decodeText(int start, int end) {
    try {
      return decoder.decode(ByteBuffer.wrap(bytes, start, end - start)).toString();
    } catch (CharacterCodingException _) {
      throw new SyntaxException(lineOffset, "the input is not UTF-8; convert it to UTF-8");
    }
  }
}
