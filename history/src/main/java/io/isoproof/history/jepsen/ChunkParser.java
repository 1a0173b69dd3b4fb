package io.isoproof.history.jepsen;

/**
 * Parses the top level of a chunk, on the assumption that it starts between two operations. The
 * thread that owns the chunk owns the parser.
 */
final class ChunkParser {
  private final Scanner scanner;
  private final Chunk chunk;
  private final OperationParser operationParser;

  ChunkParser(JepsenFormat format, Chunk chunk) {
    this.scanner = Scanner.create(format);
    this.chunk = chunk;
    this.operationParser = new OperationParser(scanner, chunk);
  }

  /** Parses the chunk's text up to its end, an incomplete value or an error. */
  void parseChunk() {
    chunk.clearResults();
    scanner.reset(chunk.text);
    try {
      while (advanceToNextValue()) {
        if (!scanner.trySkipComment(0)) {
          parseTopLevelValue();
        }
        if (scanner.position - chunk.parsedLength > Sequencer.MAX_OPERATION_BYTES) {
          throw new SyntaxException(chunk.parsedLineCount, Sequencer.OVERSIZED_OPERATION_MESSAGE);
        }
      }
    } catch (SyntaxException exception) {
      chunk.error = exception.isEndOfChunk() ? null : exception;
    }
  }

  /**
   * Like {@link #parseChunk}, for text that starts with a value of unknown length. Its elements are
   * stored only once it is complete, so an endless value costs no more memory than its text.
   */
  void parseJoinedChunk() {
    if (isFirstValueIncomplete()) {
      chunk.clearResults();
    } else {
      parseChunk();
    }
  }

  private boolean isFirstValueIncomplete() {
    scanner.reset(chunk.text);
    try {
      if (!scanner.trySkipComment(0)) {
        scanner.skipValue();
      }
      return false;
    } catch (SyntaxException exception) {
      return exception.isEndOfChunk();
    }
  }

  private boolean advanceToNextValue() {
    boolean hasText = scanner.skipSeparators();
    chunk.parsedLength = scanner.position;
    chunk.parsedLineCount = scanner.lineOffset;
    return hasText;
  }

  private void parseTopLevelValue() {
    if (chunk.closingBracketLine != Chunk.NO_LINE) {
      throw scanner.createMismatch("the end of the input after the history's closing bracket");
    }
    boolean isFirstValue = chunk.ordinalCount == 0 && chunk.openingBracketLine == Chunk.NO_LINE;
    if (isFirstValue && scanner.enterSequence() != Scanner.NO_SEQUENCE) {
      chunk.openingBracketLine = scanner.lineOffset;
    } else if (scanner.tryConsume(']') || scanner.tryConsume(')')) {
      chunk.closingBracketLine = scanner.lineOffset;
    } else {
      operationParser.parseOperation();
    }
  }
}
