package io.isoproof.checker.inference.rules;

import io.isoproof.checker.inference.grouping.GroupedBlock;
import io.isoproof.checker.inference.grouping.GroupedOperation;
import io.isoproof.checker.inference.grouping.OperationHeader;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * One key's operations in a batch, split into appends and reads, if all reads are prefixes of one
 * list and each transaction is consistent in itself. One thread owns an instance.
 */
final class RegularOperations {
  /** The key's earlier elements, followed by the new ones. */
  long[] values = LongArrays.EMPTY_ARRAY;

  /** The {@link Append} of each of {@link #values}. */
  long[] appends = LongArrays.EMPTY_ARRAY;

  int elementCount;

  /** The reads in rank order, as {@link KeyState#packRead}. */
  long[] reads = LongArrays.EMPTY_ARRAY;

  /** The {@link OperationHeader} of each of {@link #reads}. */
  int[] readHeaders = IntArrays.EMPTY_ARRAY;

  int readCount;

  /** The reads that precede their transaction's first append, as {@link KeyState#packRead}. */
  final LongArrayList updateReads = new LongArrayList();

  /** The longest read is {@code listPool[listOffset, listOffset + listLength)}. */
  long[] listPool = LongArrays.EMPTY_ARRAY;

  int listOffset;
  int listLength;

  /** Pairs of an operation in the row of the one before it, and the element count before it. */
  private final IntArrayList repeatedRows = new IntArrayList();

  /** Starts with the elements of {@code state}, and with room for {@code operationCount}. */
  void loadElements(KeyState state, int operationCount) {
    elementCount = state.elements.size();
    if (values.length < elementCount + operationCount) {
      values = new long[2 * (elementCount + operationCount)];
      appends = new long[values.length];
      reads = new long[values.length];
      readHeaders = new int[values.length];
    }
    for (int element = 0; element < elementCount; element++) {
      values[element] = state.elements.getValue(element);
      appends[element] = state.elements.getAppend(element);
    }
    readCount = 0;
    listOffset = 0;
    listLength = 0;
    updateReads.clear();
  }

  /** Drops the reference to a block's pool, which may then be collected. */
  void releasePool() {
    listPool = LongArrays.EMPTY_ARRAY;
  }

  /**
   * Adds the operations {@code [from, to)} of a group, and returns false if they are not regular.
   * Kinds are unpredictable, so the loop stores each operation in both arrays and advances one.
   */
  boolean addGroup(GroupedBlock block, int from, int to) {
    int nextElement = elementCount;
    int nextRead = readCount;
    long baseRank = block.baseRank;
    int headerBits = 0;
    int codeBits = 0;
    int maxReadCode = 0;
    int commonReadBits = -1;
    int previousRow = -1;
    for (int operation = from; operation < to; operation++) {
      int header = block.getHeader(operation);
      int code = block.getCode(operation);
      int row = OperationHeader.getRow(header);
      if (row == previousRow) {
        repeatedRows.add(operation);
        repeatedRows.add(nextElement);
      }
      previousRow = row;
      values[nextElement] = code;
      appends[nextElement] =
          Append.pack(baseRank + row, OperationHeader.getOutcome(header), 0, false);
      reads[nextRead] = KeyState.packRead(baseRank + row, GroupedOperation.getNarrowLength(code));
      readHeaders[nextRead] = header;
      int readBit = OperationHeader.getReadBit(header);
      nextElement += 1 - readBit;
      nextRead += readBit;
      headerBits |= header;
      codeBits |= code;
      maxReadCode = Math.max(maxReadCode, code & -readBit);
      commonReadBits &= code | (readBit - 1);
    }
    boolean hasReads = nextRead > readCount;
    elementCount = nextElement;
    readCount = nextRead;
    // Offsets that have the bits of the greatest one, and are no greater, equal it.
    boolean hasOneList = GroupedOperation.getNarrowOffset(maxReadCode & ~commonReadBits) == 0;
    boolean isRegular =
        codeBits >= 0
            && !OperationHeader.isSweep(headerBits)
            && (!hasReads
                || (hasOneList ? mergeList(block, maxReadCode) : mergeLists(block, from, to)))
            && (repeatedRows.isEmpty() || addTransactions(block, to));
    repeatedRows.clear();
    return isRegular;
  }

  private boolean mergeLists(GroupedBlock block, int from, int to) {
    for (int operation = from; operation < to; operation++) {
      if (OperationHeader.isRead(block.getHeader(operation))
          && !mergeList(block, block.getCode(operation))) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if neither the read with {@code code} nor the longest is the other's prefix. */
  private boolean mergeList(GroupedBlock block, int code) {
    int offset = GroupedOperation.getNarrowOffset(code);
    int length = GroupedOperation.getNarrowLength(code);
    int commonLength = Math.min(length, listLength);
    if (commonLength > 0
        && !Arrays.equals(
            block.elements,
            offset,
            offset + commonLength,
            listPool,
            listOffset,
            listOffset + commonLength)) {
      return false;
    }
    if (length > listLength) {
      listPool = block.elements;
      listOffset = offset;
      listLength = length;
    }
    return true;
  }

  /** Completes the transactions that have several operations on the key. */
  private boolean addTransactions(GroupedBlock block, int endOperation) {
    for (int index = 0; index < repeatedRows.size(); ) {
      int from = repeatedRows.getInt(index) - 1;
      int firstElement =
          repeatedRows.getInt(index + 1) - 1 + OperationHeader.getReadBit(block.getHeader(from));
      int to = from + 2;
      while (to < endOperation && block.getRank(to) == block.getRank(from)) {
        to++;
      }
      if (!addTransaction(block, from, to, firstElement)) {
        return false;
      }
      index += 2 * (to - from - 1);
    }
    return true;
  }

  private boolean addTransaction(GroupedBlock block, int from, int to, int firstElement) {
    long rank = block.getRank(from);
    int appendCount = 0;
    for (int operation = from; operation < to; operation++) {
      appendCount += 1 - OperationHeader.getReadBit(block.getHeader(operation));
    }
    int ordinal = 0;
    boolean needsUpdateRead = appendCount > 0;
    int previousRead = GroupAnalyzer.NONE;
    for (int operation = from; operation < to; operation++) {
      int header = block.getHeader(operation);
      if (!OperationHeader.isRead(header)) {
        appends[firstElement + ordinal] =
            Append.pack(
                rank, OperationHeader.getOutcome(header), ordinal, ordinal + 1 < appendCount);
        ordinal++;
        continue;
      }
      long range = block.getReadRange(operation);
      // A read of any later append without the next one breaks the rules of the version order.
      if (!GroupAnalyzer.isInternallyConsistent(block, from, previousRead, operation)
          || (ordinal < appendCount
              && containsValue(block.elements, range, values[firstElement + ordinal]))) {
        return false;
      }
      int length = TransactionBlock.getReadLength(range);
      if (needsUpdateRead && ordinal == 0 && !OperationHeader.hasMissingRow(header, length)) {
        needsUpdateRead = false;
        updateReads.add(KeyState.packRead(rank, length));
      }
      previousRead = operation;
    }
    return true;
  }

  private static boolean containsValue(long[] pool, long range, long value) {
    int offset = TransactionBlock.getReadOffset(range);
    for (int index = 0; index < TransactionBlock.getReadLength(range); index++) {
      if (pool[offset + index] == value) {
        return true;
      }
    }
    return false;
  }
}
