package io.isoproof.history.jepsen;

import java.util.function.UnaryOperator;

/** Scans EDN, and the other forms that Clojure's printer writes, such as {@code #object[...]}. */
final class EdnScanner extends Scanner {
  /** The depth of the value being scanned, from which a value after {@code #_} counts on. */
  private int currentDepth;

  EdnScanner() {
    super(",;\"()[]{}", "nil");
  }

  @Override
  int peekByte() {
    int next = bytes[position];
    while (next == ' ' || next == ',') {
      next = bytes[++position];
    }
    return next > '#' && next != ';' ? next : skipIgnoredText(currentDepth);
  }

  @Override
  int enterSequence() {
    int opener = peekByte();
    if (opener != '[' && opener != '(') {
      return NO_SEQUENCE;
    }
    position++;
    return opener == '[' ? ']' : ')';
  }

  /** Also accepts a record such as {@code #jepsen.history.Op{...}}. */
  @Override
  boolean enterMap() {
    if (peekByte() == '#' && bytes[position + 1] != '{') {
      scanToken(1, false);
    }
    return tryConsume('{');
  }

  @Override
  boolean hasNextElement(int closer, boolean first) {
    return !tryConsume(closer);
  }

  @Override
  void skipKeySeparator() {}

  @Override
  long readName() {
    if (peekByte() != ':') {
      skipValue();
      return OTHER_NAME;
    }
    int start = position + 1;
    int end = start;
    long packed = 0;
    for (byte next = bytes[end]; !isDelimiter(next); next = bytes[++end]) {
      packed = packed << 8 | (next & 0xff);
    }
    requireBeforeLimit(end);
    position = end;
    return end - start <= Long.BYTES ? packed : OTHER_NAME;
  }

  @Override
  String scanValue(int depth, boolean keepText) {
    requireDepth(depth);
    int outerDepth = currentDepth;
    currentDepth = depth;
    try {
      return scanForm(depth, keepText);
    } finally {
      currentDepth = outerDepth;
    }
  }

  private String scanForm(int depth, boolean keepText) {
    return switch (skipIgnoredText(depth)) {
      case '"' -> scanString(keepText);
      case '[', '(' -> scanSequence(enterSequence(), depth, keepText);
      case '{' -> {
        position++;
        yield scanUnordered(UnaryOperator.identity(), depth, keepText);
      }
      case '#' -> scanDispatchForm(depth, keepText);
      case '\\' -> CanonicalLiterals.normalizeCharacter(scanToken(2, keepText));
      default -> keepText && tryReadInteger() ? Long.toString(integer) : scanToken(0, keepText);
    };
  }

  @Override
  int skipIntegerSuffix(int offset) {
    return bytes[offset] == 'N' ? offset + 1 : offset;
  }

  private String scanDispatchForm(int depth, boolean keepText) {
    int second = bytes[position + 1];
    if (second == '{') {
      position += 2;
      return scanUnordered(null, depth, keepText);
    }
    String token = scanToken(1, keepText);
    if (second == '#' || second == '\'') {
      return token;
    }
    if (second == ':' && tryConsume('{')) {
      return scanUnordered(
          key -> CanonicalLiterals.qualifyKey(token.substring("#:".length()), key),
          depth,
          keepText);
    }
    String taggedValue = scanValue(depth + 1, keepText);
    return keepText ? CanonicalLiterals.normalizeTaggedValue(token, taggedValue) : "";
  }

  /** Also consumes a value that {@code #_} discards. */
  @Override
  boolean trySkipComment(int depth) {
    if (bytes[position] == ';') {
      while (bytes[position] != '\n' && bytes[position] != '\r') {
        requireBeforeLimit(position++);
      }
      return true;
    }
    if (bytes[position] == '#' && bytes[position + 1] == '_') {
      position += 2;
      scanValue(depth + 1, false);
      return true;
    }
    return false;
  }

  /** Skips whitespace and comments, and returns the next byte. */
  private int skipIgnoredText(int depth) {
    while (skipSeparators()) {
      if (!trySkipComment(depth)) {
        return bytes[position];
      }
    }
    throw SyntaxException.createEndOfChunk();
  }
}
