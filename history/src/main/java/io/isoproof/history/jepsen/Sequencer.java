package io.isoproof.history.jepsen;

import static io.isoproof.history.jepsen.SyntaxException.createFormatError;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.storage.ScratchSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The sequential stage of loading: takes parsed chunks in file order, parses again after a wrong
 * chunk boundary, gives operations their positions in the file and pairs them. The thread whose
 * chunk is next in the file owns the instance.
 */
final class Sequencer {
  static final int MAX_OPERATION_BYTES = 16 << 20;
  static final String OVERSIZED_OPERATION_MESSAGE =
      "the operation exceeds the limit of " + MAX_OPERATION_BYTES + " bytes";

  private enum Brackets {
    NONE,
    OPEN,
    CLOSED
  }

  private final NameTable names;
  private final Pairer pairer;
  private final boolean requiresTime;
  private final List<ControlRecord> controlRecords = new ArrayList<>();

  /** Holds an incomplete value, and then that value joined with the following chunk. */
  private final Chunk joinedChunk;

  private final ChunkParser joinedParser;
  private boolean hasIncompleteValue;
  private Brackets brackets = Brackets.NONE;
  private long lineNumber = 1;
  private long ordinalCount;
  private long minIndex = Long.MAX_VALUE;
  private long maxIndex = Long.MIN_VALUE;
  private boolean hasSparseMarker;

  Sequencer(
      JepsenFormat format,
      ScratchSpace scratch,
      NameTable names,
      Pairer pairer,
      boolean requiresTime) {
    this.names = names;
    this.pairer = pairer;
    this.requiresTime = requiresTime;
    this.joinedChunk = new Chunk(scratch);
    this.joinedParser = new ChunkParser(format, joinedChunk);
  }

  /**
   * Returns the chunk that holds the transactions: {@code parsed}, or after a wrong boundary a
   * chunk that stays valid only until the next call.
   */
  Chunk sequenceChunk(Chunk parsed) {
    Chunk chunk = hasIncompleteValue ? parseJoined(parsed) : parsed;
    if (chunk.error != null) {
      throw chunk.error.toFormatError(lineNumber);
    }
    matchBrackets(chunk);
    chunk.translateNames(names);
    assignPositions(chunk);
    chunk.controlRecords.forEach(
        json ->
            controlRecords.add(
                new ControlRecord(ControlRecord.FIRST_STREAM, controlRecords.size(), json)));
    pairer.pairOperations(chunk);
    for (int index = 0; requiresTime && index < chunk.transactions.size(); index++) {
      Operation last = chunk.transactions.get(index);
      validateTime(Objects.requireNonNullElse(last.invocation, last));
      validateTime(last);
    }
    lineNumber += chunk.parsedLineCount;
    ordinalCount += chunk.ordinalCount;
    minIndex = Math.min(minIndex, chunk.minIndex);
    maxIndex = Math.max(maxIndex, chunk.maxIndex);
    hasSparseMarker |= chunk.hasSparseMarker;
    keepIncompleteValue(chunk);
    if (chunk.last && brackets == Brackets.OPEN) {
      throw createFormatError(
          lineNumber - 1, "the input ends before the history's closing bracket");
    }
    return chunk;
  }

  List<ControlRecord> getControlRecords() {
    return List.copyOf(controlRecords);
  }

  /** Returns whether the indexes, which count from 0 or 1, exceed the number of operations. */
  boolean hasMissingIndexes() {
    return hasSparseMarker || maxIndex >= ordinalCount + (minIndex == 1 ? 1 : 0);
  }

  private Chunk parseJoined(Chunk next) {
    joinedChunk.text.removePrefix(joinedChunk.parsedLength);
    joinedChunk.text.appendSuffix(next.text, 0);
    joinedChunk.sequence = next.sequence;
    joinedChunk.last = next.last;
    joinedParser.parseJoinedChunk();
    return joinedChunk;
  }

  private void keepIncompleteValue(Chunk chunk) {
    int incompleteBytes = chunk.text.getLength() - chunk.parsedLength;
    hasIncompleteValue = incompleteBytes > 0;
    if (hasIncompleteValue && chunk.last) {
      throw createFormatError(lineNumber, "the input ends within the operation that starts here");
    }
    if (incompleteBytes > MAX_OPERATION_BYTES) {
      throw createFormatError(lineNumber, OVERSIZED_OPERATION_MESSAGE);
    }
    if (hasIncompleteValue && chunk != joinedChunk) {
      joinedChunk.text.truncate(0);
      joinedChunk.text.appendSuffix(chunk.text, chunk.parsedLength);
      joinedChunk.parsedLength = 0;
    }
  }

  private void matchBrackets(Chunk chunk) {
    if (chunk.openingBracketLine != Chunk.NO_LINE) {
      if (brackets != Brackets.NONE || ordinalCount > 0) {
        throw createFormatError(
            lineNumber + chunk.openingBracketLine, "expected an operation map, but found a list");
      }
      brackets = Brackets.OPEN;
    }
    if (brackets == Brackets.CLOSED && chunk.ordinalCount > 0) {
      throw createFormatError(lineNumber, "an operation follows the history's closing bracket");
    }
    if (chunk.closingBracketLine != Chunk.NO_LINE) {
      if (brackets != Brackets.OPEN) {
        throw createFormatError(
            lineNumber + chunk.closingBracketLine, "a closing bracket has no opening bracket");
      }
      brackets = Brackets.CLOSED;
    }
  }

  private void assignPositions(Chunk chunk) {
    for (int index = 0; index < chunk.operationCount; index++) {
      Operation operation = chunk.getOperation(index);
      operation.ordinal += ordinalCount;
      operation.line += lineNumber;
      if (!operation.isSkippable()) {
        validateTime(operation);
      }
    }
    for (int index = 0; index < chunk.gapMarkerLines.size(); index++) {
      long line = lineNumber + chunk.gapMarkerLines.getLong(index);
      pairer.addGap("file", line, line, "Line " + line + " marks a gap in the exported history.");
    }
  }

  private void validateTime(Operation operation) {
    if (requiresTime && operation.time == Operation.ABSENT) {
      throw createFormatError(
          operation.line, "the operation lacks an integer 'time', which a clock-skew bound needs");
    }
  }
}
