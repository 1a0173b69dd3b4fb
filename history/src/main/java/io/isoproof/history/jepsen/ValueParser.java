package io.isoproof.history.jepsen;

import io.isoproof.history.Outcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses an operation's {@code :value} as a list of micro-operations, or as the tuple {@code [KEY
 * LIST]} of {@code jepsen.independent}. A later field may show that the operation may have any
 * value, so a value of another shape is an error only in {@link #validateLastValue}. The thread
 * that owns the chunk owns the parser.
 */
final class ValueParser {
  static final int MAX_NAME_BYTES = 64 << 10;

  private static final Pattern INTEGER = Pattern.compile("-?\\d{1,19}");
  private static final long APPEND = Scanner.packName("append");
  private static final long READ = Scanner.packName("r");
  private static final String MICRO_OPERATION_EXPECTATION =
      "a list-append micro-operation, [append KEY ELEMENT] or [r KEY LIST]";

  private final Scanner scanner;
  private final LongArrayList words;
  private final NameTable names;

  private boolean foundFunction;
  private @Nullable String mismatchExpectation;
  private int mismatchOffset;
  private int mismatchLine;

  ValueParser(Scanner scanner, Chunk chunk) {
    this.scanner = scanner;
    this.words = chunk.words;
    this.names = chunk.names;
  }

  void parseValue(Operation operation) {
    foundFunction = false;
    mismatchExpectation = null;
    if (scanner.tryReadNull()) {
      return;
    }
    int start = scanner.position;
    int startLine = scanner.lineOffset;
    operation.hasValue =
        parseMicroOperations(operation)
            || (!foundFunction && parseTuple(operation, start, startLine));
    if (operation.hasValue) {
      operation.wordEnd = words.size();
      operation.hashRequests();
    } else {
      operation.microOperationCount = 0;
      scanner.rewind(start, startLine);
      scanner.skipValue();
    }
  }

  /**
   * Throws if the last value was neither nil nor a list of micro-operations. With {@code
   * mayHaveAnyValue}, it throws only if the value began like such a list. Only an ok operation
   * needs lists as its read results.
   */
  void validateLastValue(Operation operation, boolean mayHaveAnyValue) {
    boolean isMismatchAnError =
        operation.hasValue ? operation.outcome == Outcome.OK : foundFunction || !mayHaveAnyValue;
    if (mismatchExpectation != null && isMismatchAnError) {
      throw new SyntaxException(
          mismatchLine, scanner.describeMismatch(mismatchExpectation, mismatchOffset));
    }
  }

  /** Parses a key, an element or a process into its 64-bit code. */
  long parseCode() {
    return scanner.tryReadExactInteger() ? encodeInteger(scanner.integer) : parseName();
  }

  private long encodeInteger(long value) {
    return NameTable.isNameCode(value) ? names.internName(Long.toString(value)) : value;
  }

  private long parseName() {
    int start = scanner.position;
    int startLine = scanner.lineOffset;
    scanner.skipValue();
    if (scanner.position - start > MAX_NAME_BYTES) {
      throw new SyntaxException(
          startLine, "a key or element exceeds the limit of " + MAX_NAME_BYTES + " bytes");
    }
    scanner.rewind(start, startLine);
    String text = scanner.readCanonicalText();
    boolean isLong =
        INTEGER.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE;
    return isLong ? encodeInteger(Long.parseLong(text)) : names.internName(text);
  }

  /**
   * Parses the value at {@code start} as {@code [KEY LIST]}. Each KEY has a history of its own, so
   * the key k of a micro-operation becomes {@code [KEY k]}.
   */
  private boolean parseTuple(Operation operation, int start, int startLine) {
    scanner.rewind(start, startLine);
    int closer = scanner.enterSequence();
    if (closer == Scanner.NO_SEQUENCE || !scanner.hasNextElement(closer, true)) {
      return false;
    }
    int keyStart = scanner.position;
    int keyLine = scanner.lineOffset;
    scanner.skipValue();
    mismatchExpectation = null;
    if (!scanner.hasNextElement(closer, false)
        || !parseMicroOperations(operation)
        || scanner.hasNextElement(closer, false)) {
      if (!foundFunction || mismatchExpectation == null) {
        scanner.rewind(keyStart, keyLine);
        recordMismatch(MICRO_OPERATION_EXPECTATION, scanner.findValueStart());
      }
      return false;
    }
    if (operation.microOperationCount > 0) {
      int end = scanner.position;
      int endLine = scanner.lineOffset;
      scanner.rewind(keyStart, keyLine);
      operation.independentKey = names.formatValue(parseCode());
      scanner.rewind(end, endLine);
      for (int word = operation.wordStart;
          word < words.size();
          word = operation.skipMicroOperation(word)) {
        words.set(word, qualifyCode(operation, words.getLong(word)));
      }
    }
    return true;
  }

  /**
   * Returns the code of {@code [KEY code]} if the operation's value is a tuple, or else {@code
   * code}.
   */
  long qualifyCode(Operation operation, long code) {
    return operation.independentKey == null
        ? code
        : names.internName("[" + operation.independentKey + " " + names.formatValue(code) + "]");
  }

  private boolean parseMicroOperations(Operation operation) {
    int closer = scanner.enterSequence();
    if (closer == Scanner.NO_SEQUENCE) {
      return recordMismatch("a list of micro-operations as the value", scanner.position);
    }
    for (boolean first = true; scanner.hasNextElement(closer, first); first = false) {
      int start = scanner.findValueStart();
      if (!parseMicroOperation(start)) {
        return recordMismatch(MICRO_OPERATION_EXPECTATION, start);
      }
      operation.microOperationCount++;
    }
    return true;
  }

  private boolean parseMicroOperation(int start) {
    int closer = scanner.enterSequence();
    if (closer == Scanner.NO_SEQUENCE || !scanner.hasNextElement(closer, true)) {
      return false;
    }
    long function = scanner.readName();
    if (function != APPEND && function != READ) {
      return false;
    }
    foundFunction = true;
    if (!scanner.hasNextElement(closer, false)) {
      return false;
    }
    words.add(parseCode());
    words.add(function == APPEND ? Operation.APPEND_MARKER : 0);
    if (!scanner.hasNextElement(closer, false)) {
      return function == READ;
    }
    if (function == APPEND) {
      words.add(parseCode());
    } else if (!scanner.tryReadNull() && !parseReadResult()) {
      recordMismatch(MICRO_OPERATION_EXPECTATION, start);
      scanner.skipValue();
    }
    return !scanner.hasNextElement(closer, false);
  }

  private boolean parseReadResult() {
    int closer = scanner.enterSequence();
    if (closer == Scanner.NO_SEQUENCE) {
      return false;
    }
    int start = words.size();
    for (boolean first = true; scanner.hasNextElement(closer, first); first = false) {
      words.add(parseCode());
    }
    words.set(start - 1, words.size() - start);
    return true;
  }

  private boolean recordMismatch(String expected, int offset) {
    mismatchExpectation = expected;
    mismatchOffset = offset;
    mismatchLine = scanner.lineOffset;
    return false;
  }
}
