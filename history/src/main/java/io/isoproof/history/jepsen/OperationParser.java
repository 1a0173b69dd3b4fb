package io.isoproof.history.jepsen;

import static io.isoproof.history.jepsen.Scanner.packName;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.SweepKind;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses operation maps into a chunk. The thread that owns the chunk owns the parser. */
final class OperationParser {
  /** The process of the operations in which an export carries gaps and control records. */
  static final String MARKER_PROCESS = "isoproof";

  /** The function of a marker for missing indexes in the export's original. */
  static final String SPARSE_FUNCTION = "sparse";

  /** The function of a marker whose value is a control record. Any third one marks a gap. */
  static final String RECORD_FUNCTION = "record";

  /** The fields that list the indexes of the micro-operations that queries answered. */
  static final String KEY_RANGE_FIELD = "by-range";

  static final String SECONDARY_INDEX_FIELD = "by-index";

  private static final long INVOKE = packName("invoke");
  private static final long OK = packName("ok");
  private static final long FAIL = packName("fail");
  private static final long INFO = packName("info");
  private static final long TXN = packName("txn");
  private static final long SWEEP = packName("sweep");
  private static final long ROUTED = packName("routed");
  private static final long PINNED = packName("pinned");
  private static final long NEMESIS = packName("nemesis");
  private static final long MARKER = packName(MARKER_PROCESS);
  private static final long RECORD = packName(RECORD_FUNCTION);
  private static final long SPARSE = packName(SPARSE_FUNCTION);

  private enum Field {
    TYPE("type"),
    FUNCTION("f"),
    VALUE("value"),
    PROCESS("process"),
    TIME("time"),
    INDEX("index"),
    ERROR("error"),
    NODE("node"),
    PHASE("isoproof"),
    KEY_RANGE(KEY_RANGE_FIELD),
    SECONDARY_INDEX(SECONDARY_INDEX_FIELD);

    private static final Field[] ALL = values();

    private final String externalName;
    private final long packedName;

    Field(String externalName) {
      this.externalName = externalName;
      this.packedName = packName(externalName);
    }

    static @Nullable Field findByName(long packedName) {
      for (Field field : ALL) {
        if (field.packedName == packedName) {
          return field;
        }
      }
      return null;
    }
  }

  private final Scanner scanner;
  private final Chunk chunk;
  private final ValueParser valueParser;
  private final EnumSet<Field> seenFields = EnumSet.noneOf(Field.class);
  private long processName;
  private long functionName;
  private int valueStart;
  private int valueEnd;
  private boolean hasUnknownField;

  OperationParser(Scanner scanner, Chunk chunk) {
    this.scanner = scanner;
    this.chunk = chunk;
    this.valueParser = new ValueParser(scanner, chunk);
  }

  /** Parses the next operation, and adds it to the chunk if a client ran it. */
  void parseOperation() {
    Operation operation = chunk.getOperation(chunk.operationCount);
    operation.reset(chunk.ordinalCount, scanner.lineOffset);
    seenFields.clear();
    hasUnknownField = false;
    processName = Scanner.OTHER_NAME;
    functionName = TXN;
    valueStart = 0;
    valueEnd = 0;
    if (!scanner.enterMap()) {
      throw scanner.createMismatch("an operation map");
    }
    for (boolean first = true; scanner.hasNextElement('}', first); first = false) {
      parseEntry(operation);
    }
    chunk.ordinalCount++;
    if (operation.index != Operation.ABSENT) {
      chunk.minIndex = Math.min(chunk.minIndex, operation.index);
      chunk.maxIndex = Math.max(chunk.maxIndex, operation.index);
    }
    if (processName == MARKER && functionName == RECORD) {
      chunk.controlRecords.add(decodeStringValue(operation));
    } else if (processName == MARKER && functionName == SPARSE) {
      chunk.hasSparseMarker = true;
    } else if (processName == MARKER) {
      chunk.gapMarkerLines.add(operation.line);
    } else if (processName != NEMESIS) {
      validateClientOperation(operation);
      operation.qualifiedProcess = valueParser.qualifyCode(operation, operation.process);
      chunk.operationCount++;
    }
  }

  private void parseEntry(Operation operation) {
    if (scanner.peekByte() == '{') {
      throw new SyntaxException(operation.line, "the operation lacks its closing '}'");
    }
    Field field = Field.findByName(scanner.readName());
    scanner.skipKeySeparator();
    if (field == null) {
      hasUnknownField = true;
      scanner.skipValue();
    } else if (seenFields.add(field)) {
      parseField(field, operation);
    } else {
      throw new SyntaxException(
          scanner.lineOffset, "the operation has the field '" + field.externalName + "' twice");
    }
  }

  private void parseField(Field field, Operation operation) {
    switch (field) {
      case TYPE -> operation.outcome = parseOutcome();
      case FUNCTION -> operation.function = parseFunction();
      case VALUE -> {
        valueStart = scanner.position;
        valueParser.parseValue(operation);
        valueEnd = scanner.position;
      }
      case PROCESS -> operation.process = parseProcess();
      case TIME -> operation.time = parseOptionalInteger();
      case INDEX -> operation.index = parseOptionalInteger();
      case ERROR -> {
        operation.errorStart = skipDisplayValue();
        operation.errorEnd = scanner.position;
      }
      case NODE -> {
        operation.nodeStart = skipDisplayValue();
        operation.nodeEnd = scanner.position;
      }
      case PHASE -> operation.sweepKind = parseSweepKind(scanner.readName());
      case KEY_RANGE -> parseQueryIndexes(operation, QueryKind.KEY_RANGE);
      case SECONDARY_INDEX -> parseQueryIndexes(operation, QueryKind.SECONDARY_INDEX);
    }
  }

  private void parseQueryIndexes(Operation operation, QueryKind kind) {
    int closer = scanner.enterSequence();
    if (closer == Scanner.NO_SEQUENCE) {
      throw scanner.createMismatch("a list of micro-operation indexes");
    }
    Map<Integer, QueryKind> kinds = new HashMap<>(operation.queryKinds);
    for (boolean first = true; scanner.hasNextElement(closer, first); first = false) {
      if (!scanner.tryReadInteger()) {
        throw scanner.createMismatch("the index of a micro-operation");
      }
      kinds.put(Math.clamp(scanner.integer, -1, Integer.MAX_VALUE), kind);
    }
    operation.queryKinds = kinds;
  }

  private static void validateQueryIndexes(Operation operation) {
    int readCount = 0;
    for (int index = 0, word = operation.wordStart;
        index < operation.microOperationCount;
        index++, word = operation.skipMicroOperation(word)) {
      if (operation.words.getLong(word + 1) != Operation.APPEND_MARKER
          && operation.queryKinds.containsKey(index)) {
        readCount++;
      }
    }
    if (readCount < operation.queryKinds.size()) {
      throw new SyntaxException(
          operation.line,
          "the fields '%s' and '%s' may list only the zero-based indexes of reads in 'value'"
              .formatted(KEY_RANGE_FIELD, SECONDARY_INDEX_FIELD));
    }
  }

  private @Nullable String parseFunction() {
    if (scanner.tryReadNull()) {
      return null;
    }
    int start = scanner.position;
    functionName = scanner.readName();
    return functionName == TXN
        ? Operation.TRANSACTION_FUNCTION
        : new String(scanner.bytes, start, scanner.position - start, UTF_8);
  }

  private String decodeStringValue(Operation operation) {
    String literal = new String(scanner.bytes, valueStart, valueEnd - valueStart, UTF_8).strip();
    if (literal.length() < 2 || !literal.startsWith("\"") || !literal.endsWith("\"")) {
      throw new SyntaxException(operation.line, "the 'value' of a control record must be a string");
    }
    return StringLiterals.unescapeText(literal.substring(1, literal.length() - 1));
  }

  private static SweepKind parseSweepKind(long name) {
    if (name == SWEEP) {
      return SweepKind.CONCLUSIVE;
    }
    if (name == ROUTED) {
      return SweepKind.ROUTED;
    }
    return name == PINNED ? SweepKind.PINNED : SweepKind.NONE;
  }

  private @Nullable Outcome parseOutcome() {
    int start = scanner.findValueStart();
    long name = scanner.readName();
    if (name == INVOKE) {
      return null;
    } else if (name == OK) {
      return Outcome.OK;
    } else if (name == FAIL) {
      return Outcome.FAIL;
    } else if (name == INFO) {
      return Outcome.INDETERMINATE;
    }
    throw new SyntaxException(
        scanner.lineOffset, scanner.describeMismatch("the type invoke, ok, fail or info", start));
  }

  private long parseProcess() {
    int first = scanner.peekByte();
    if (first == ':' || first == '"') {
      int start = scanner.position;
      int startLine = scanner.lineOffset;
      processName = scanner.readName();
      if (processName == NEMESIS || processName == MARKER) {
        return Operation.DEFAULT_PROCESS;
      }
      scanner.rewind(start, startLine);
    }
    return scanner.tryReadNull() ? Operation.DEFAULT_PROCESS : valueParser.parseCode();
  }

  private long parseOptionalInteger() {
    if (scanner.tryReadInteger()) {
      return scanner.integer;
    }
    scanner.skipValue();
    return Operation.ABSENT;
  }

  /** Skips a value and returns its start offset. For nil, that is its end offset. */
  private int skipDisplayValue() {
    int start = scanner.findValueStart();
    if (scanner.tryReadNull()) {
      return scanner.position;
    }
    scanner.skipValue();
    return start;
  }

  private void validateClientOperation(Operation operation) {
    if (!seenFields.contains(Field.TYPE)) {
      throw new SyntaxException(operation.line, "the operation lacks the field 'type'");
    }
    // A failure may replace the value by an error. Its invocation has the micro-operations.
    boolean mayHaveAnyValue =
        operation.outcome == Outcome.FAIL || operation.outcome == Outcome.INDETERMINATE;
    if (seenFields.contains(Field.VALUE)) {
      valueParser.validateLastValue(operation, mayHaveAnyValue);
    }
    if (operation.outcome == Outcome.OK && !operation.queryKinds.isEmpty()) {
      validateQueryIndexes(operation);
    }
    if (operation.isSkippable() && hasUnknownField && !mayHaveAnyValue) {
      throw new SyntaxException(
          operation.line,
          "the operation has an unknown field, and no micro-operations in the field 'value'");
    }
  }
}
