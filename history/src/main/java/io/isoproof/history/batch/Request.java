package io.isoproof.history.batch;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongImmutableList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A reusable buffer for what a transaction asks of the database, and for the results of its reads.
 * One thread owns an instance.
 */
public final class Request {
  private static final int NO_RESULT = -1;

  private SweepKind sweepKind = SweepKind.NONE;
  private int operationCount;
  private boolean[] appendFlags = new boolean[4];
  private byte[] queryKinds = new byte[4];
  private long[] keys = new long[4];

  /** The value of an append, or the packed range of a read in {@link #elements}. */
  private long[] arguments = new long[4];

  private long[] elements = LongArrays.EMPTY_ARRAY;
  private int elementCount;

  /** Removes all micro-operations and sets the sweep kind. */
  public void reset(SweepKind sweepKind) {
    this.sweepKind = sweepKind;
    operationCount = 0;
    elementCount = 0;
  }

  public void addAppend(long key, long value) {
    addOperation(true, key, value);
  }

  /** Adds a read that has no result yet. */
  public void addRead(long key) {
    addOperation(false, key, NO_RESULT);
  }

  /** Copies {@code values[offset, offset + length)} as the result of the read at {@code index}. */
  public void setResult(int index, long[] values, int offset, int length) {
    int start = reserveResult(index, length);
    System.arraycopy(values, offset, elements, start, length);
  }

  /** Records how the result of the read at {@code index} was read. */
  public void setQueryKind(int index, QueryKind queryKind) {
    queryKinds[index] = queryKind.getCode();
  }

  /** Replaces the contents with one row of {@code block}. */
  public void copyRow(TransactionBlock block, int row) {
    reset(block.getSweepKind(row));
    int end = block.getOperationOffsets()[row + 1];
    for (int operation = block.getOperationOffsets()[row]; operation < end; operation++) {
      long key = block.getKeys()[block.getKeyIndexes()[operation]];
      long argument = block.getArguments()[operation];
      byte kind = block.getKinds()[operation];
      if (kind == TransactionBlock.APPEND) {
        addAppend(key, argument);
      } else {
        addRead(key);
      }
      if (kind == TransactionBlock.READ) {
        int offset = TransactionBlock.getReadOffset(argument);
        int length = TransactionBlock.getReadLength(argument);
        setResult(operationCount - 1, block.getElements(), offset, length);
        queryKinds[operationCount - 1] = block.getQueryKinds()[operation];
      }
    }
  }

  /** Replaces the contents with those of {@code transaction}. */
  public void copyTransaction(RecordedTransaction transaction) {
    reset(transaction.sweepKind());
    for (MicroOperation operation : transaction.microOperations()) {
      switch (operation) {
        case MicroOperation.Append append -> addAppend(append.key(), append.value());
        case MicroOperation.Read read -> {
          addRead(read.key());
          List<Long> values = read.values();
          if (values != null) {
            setResult(operationCount - 1, new LongArrayList(values).elements(), 0, values.size());
            setQueryKind(operationCount - 1, read.queryKind());
          }
        }
      }
    }
  }

  /** Returns an immutable copy of the micro-operations. */
  public List<MicroOperation> toMicroOperations() {
    MicroOperation[] operations = new MicroOperation[operationCount];
    Arrays.setAll(operations, this::toMicroOperation);
    return List.of(operations);
  }

  public SweepKind getSweepKind() {
    return sweepKind;
  }

  /** Writes everything but the results. */
  public void writeOperations(ByteWriter writer) {
    writer.writeByte(sweepKind.getCode());
    writer.writeUnsigned(operationCount);
    for (int index = 0; index < operationCount; index++) {
      writer.writeByte(appendFlags[index] ? TransactionBlock.APPEND : TransactionBlock.READ);
      writer.writeSigned(keys[index]);
      if (appendFlags[index]) {
        writer.writeSigned(arguments[index]);
      }
    }
  }

  /** Replaces the contents with what {@link #writeOperations} wrote. */
  public void readOperations(ByteReader reader) {
    reset(SweepKind.fromCode(reader.readBoundedInt("sweep kind", SweepKind.MAX_CODE)));
    for (int remaining = reader.readCount("micro-operation count"); remaining > 0; remaining--) {
      if (reader.readBoundedInt("kind", TransactionBlock.READ) == TransactionBlock.APPEND) {
        addAppend(reader.readSigned(), reader.readSigned());
      } else {
        addRead(reader.readSigned());
      }
    }
  }

  int getOperationCount() {
    return operationCount;
  }

  boolean isAppend(int index) {
    return appendFlags[index];
  }

  long getKey(int index) {
    return keys[index];
  }

  /** Returns the value of the append at {@code index}. */
  long getValue(int index) {
    return arguments[index];
  }

  /** Adds the reads' results to the columns of {@link CompletionColumns}. */
  void addResultsTo(LongArrayList resultCodes, LongArrayList resultElements) {
    for (int index = 0; index < operationCount; index++) {
      if (!appendFlags[index]) {
        int length = TransactionBlock.getReadLength(arguments[index]);
        resultCodes.add(ResultCodes.packCode(length, queryKinds[index]));
        if (length > 0) {
          int offset = TransactionBlock.getReadOffset(arguments[index]);
          resultElements.addElements(resultElements.size(), elements, offset, length);
        }
      }
    }
  }

  /** Reads the results in a payload of version 1. */
  void readResults(ByteReader reader) {
    for (int index = 0; index < operationCount; index++) {
      if (appendFlags[index]) {
        continue;
      }
      int length = reader.readBoundedInt("list length + 1", reader.getRemaining()) - 1;
      if (length != NO_RESULT) {
        int start = reserveResult(index, length);
        for (int element = 0; element < length; element++) {
          elements[start + element] = reader.readSigned();
        }
      }
    }
  }

  private MicroOperation toMicroOperation(int index) {
    long argument = arguments[index];
    if (appendFlags[index]) {
      return new MicroOperation.Append(keys[index], argument);
    }
    if (argument == NO_RESULT) {
      return new MicroOperation.Read(keys[index], null);
    }
    int start = TransactionBlock.getReadOffset(argument);
    int end = start + TransactionBlock.getReadLength(argument);
    return new MicroOperation.Read(
        keys[index],
        new LongImmutableList(Arrays.copyOfRange(elements, start, end)),
        QueryKind.fromCode(queryKinds[index]));
  }

  private int reserveResult(int index, int length) {
    if (appendFlags[Objects.checkIndex(index, operationCount)]) {
      throw new IllegalArgumentException("micro-operation " + index + " is not a read");
    }
    int start = elementCount;
    elementCount = Math.addExact(start, length);
    elements = LongArrays.grow(elements, elementCount);
    arguments[index] = TransactionBlock.packRead(start, length);
    return start;
  }

  private void addOperation(boolean isAppend, long key, long argument) {
    if (operationCount == keys.length) {
      appendFlags = Arrays.copyOf(appendFlags, 2 * operationCount);
      queryKinds = Arrays.copyOf(queryKinds, 2 * operationCount);
      keys = Arrays.copyOf(keys, 2 * operationCount);
      arguments = Arrays.copyOf(arguments, 2 * operationCount);
    }
    appendFlags[operationCount] = isAppend;
    queryKinds[operationCount] = QueryKind.NONE.getCode();
    keys[operationCount] = key;
    arguments[operationCount++] = argument;
  }
}
