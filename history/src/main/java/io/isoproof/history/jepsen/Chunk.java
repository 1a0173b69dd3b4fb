package io.isoproof.history.jepsen;

import io.isoproof.history.storage.ScratchSpace;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reusable range of the input, with what was parsed from it. One thread owns it at a time. */
final class Chunk {
  static final int NO_LINE = -1;

  final TextBuffer text = new TextBuffer();
  final LongArrayList words = new LongArrayList();
  final NameTable names;

  /** The last operation of each transaction that ends in this chunk, in rank order. */
  final List<Operation> transactions = new ArrayList<>();

  /** The line offsets of the operations with which an export marks gaps. */
  final LongArrayList gapMarkerLines = new LongArrayList();

  /** The control records that an export carries, as JSON. */
  final List<String> controlRecords = new ArrayList<>();

  private final List<Operation> operations = new ArrayList<>();

  /** The number of chunks before this one. */
  int sequence;

  boolean last;

  /** The number of client operations. */
  int operationCount;

  /** The number of operations, including those of the nemesis. */
  int ordinalCount;

  /** The bounds of their {@code :index} fields. */
  long minIndex;

  long maxIndex;

  /** Whether an export marks that its original had missing indexes. */
  boolean hasSparseMarker;

  /** The number of bytes parsed. The rest of the text is the start of an incomplete value. */
  int parsedLength;

  int parsedLineCount;

  /** The line offsets of the brackets around the whole history, or {@link #NO_LINE}. */
  int openingBracketLine;

  int closingBracketLine;

  /** The error that stopped the parser. It counts only if the chunk starts between operations. */
  @Nullable SyntaxException error;

  Chunk(ScratchSpace scratch) {
    names = new NameTable(scratch);
  }

  void clearResults() {
    words.clear();
    names.clear();
    transactions.clear();
    gapMarkerLines.clear();
    controlRecords.clear();
    operationCount = 0;
    ordinalCount = 0;
    minIndex = Long.MAX_VALUE;
    maxIndex = Long.MIN_VALUE;
    hasSparseMarker = false;
    parsedLength = 0;
    parsedLineCount = 0;
    openingBracketLine = NO_LINE;
    closingBracketLine = NO_LINE;
    error = null;
  }

  /** Returns an operation. Index {@link #operationCount} is the one that the parser fills next. */
  Operation getOperation(int index) {
    if (index == operations.size()) {
      operations.add(new Operation(words));
    }
    return operations.get(index);
  }

  /** Replaces the codes of this chunk's names by their codes in {@code historyNames}. */
  void translateNames(NameTable historyNames) {
    long[] codes = historyNames.internAll(names);
    if (codes.length == 0) {
      return;
    }
    long[] values = words.elements();
    for (int index = 0; index < words.size(); index++) {
      values[index] = translateValue(values[index], codes);
    }
    for (Operation operation : operations.subList(0, operationCount)) {
      operation.process = translateValue(operation.process, codes);
      operation.qualifiedProcess = translateValue(operation.qualifiedProcess, codes);
    }
  }

  private static long translateValue(long value, long[] codes) {
    return NameTable.isNameCode(value) ? codes[NameTable.getIndex(value)] : value;
  }
}
