package io.isoproof.history.jepsen;

import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Scans JSON, in which a string stands for each of EDN's keywords. */
final class JsonScanner extends Scanner {
  private static final Pattern LITERAL =
      Pattern.compile("true|false|-?[0-9]++(\\.[0-9]++)?([eE][+-]?[0-9]++)?");

  JsonScanner() {
    super(",:\"[]{}", "null");
  }

  @Override
  int peekByte() {
    int next = bytes[position];
    return next > ' ' ? next : skipWhitespace();
  }

  @Override
  int enterSequence() {
    return tryConsume('[') ? ']' : NO_SEQUENCE;
  }

  @Override
  boolean enterMap() {
    return tryConsume('{');
  }

  @Override
  boolean hasNextElement(int closer, boolean first) {
    if (tryConsume(closer)) {
      return false;
    }
    if (!first && !tryConsume(',')) {
      throw createMismatch("',' or '" + (char) closer + "'");
    }
    return true;
  }

  @Override
  void skipKeySeparator() {
    if (!tryConsume(':')) {
      throw createMismatch("':' after a field name");
    }
  }

  @Override
  long readName() {
    if (peekByte() == '"') {
      int start = position + 1;
      int end = start;
      long packed = 0;
      for (byte next = bytes[end]; next > '"' && next != '\\'; next = bytes[++end]) {
        packed = packed << 8 | next;
      }
      if (bytes[end] == '"') {
        position = end + 1;
        return end - start <= Long.BYTES ? packed : OTHER_NAME;
      }
    }
    skipValue();
    return OTHER_NAME;
  }

  @Override
  String scanValue(int depth, boolean keepText) {
    requireDepth(depth);
    if (peekByte() == '"') {
      return scanString(keepText);
    }
    if (tryConsume('[')) {
      return scanSequence(']', depth, keepText);
    }
    if (tryConsume('{')) {
      return scanUnordered(UnaryOperator.identity(), depth, keepText);
    }
    if (keepText ? tryReadExactInteger() : tryReadInteger()) {
      return keepText ? Long.toString(integer) : "";
    }
    return tryReadNull() ? "null" : scanLiteral(keepText);
  }

  /** JSON has one number type, and some libraries write 7 as 7.0. */
  @Override
  int skipIntegerSuffix(int offset) {
    return bytes[offset] == '.' && bytes[offset + 1] == '0' ? offset + 2 : offset;
  }

  private String scanLiteral(boolean keepText) {
    int end = findTokenEnd(position);
    String literal = decodeText(position, end);
    if (!LITERAL.matcher(literal).matches()) {
      throw createMismatch("a JSON value");
    }
    position = end;
    return keepText ? CanonicalLiterals.normalizeNumber(literal, lineOffset) : "";
  }

  private int skipWhitespace() {
    for (; ; position++) {
      requireBeforeLimit(position);
      int next = bytes[position];
      if (next == '\n') {
        lineOffset++;
      } else if (next != ' ' && next != '\t' && next != '\r') {
        return next;
      }
    }
  }
}
