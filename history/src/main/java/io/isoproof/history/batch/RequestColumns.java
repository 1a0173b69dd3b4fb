package io.isoproof.history.batch;

import static io.isoproof.history.codec.ByteReader.checkBound;
import static io.isoproof.history.codec.PackedColumns.readBoundedColumn;
import static io.isoproof.history.codec.PackedColumns.readColumn;
import static io.isoproof.history.codec.PackedColumns.writeColumn;

import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A list of requests without their results, as reusable columns. One thread owns an instance. */
public final class RequestColumns {
  private static final int SWEEP_KIND_BITS = 2;
  private static final int SWEEP_KIND_MASK = (1 << SWEEP_KIND_BITS) - 1;

  /** By micro-operation, {@link TransactionBlock#APPEND} or {@link TransactionBlock#READ}. */
  public final LongArrayList kinds = new LongArrayList();

  /** By micro-operation. */
  public final LongArrayList keys = new LongArrayList();

  /** By append. */
  public final LongArrayList values = new LongArrayList();

  /** By request, its micro-operation count and then its sweep kind. */
  private final LongArrayList headers = new LongArrayList();

  /** By request and one past the last, the number of earlier micro-operations. */
  private final IntArrayList operationOffsets = IntArrayList.of(0);

  /** By micro-operation and one past the last, the number of earlier appends. */
  private final IntArrayList valueOffsets = IntArrayList.of(0);

  public int getRequestCount() {
    return headers.size();
  }

  public int getOperationCount(int index) {
    return (int) (headers.getLong(index) >>> SWEEP_KIND_BITS);
  }

  public int getSweepKindCode(int index) {
    return (int) headers.getLong(index) & SWEEP_KIND_MASK;
  }

  public void clear() {
    kinds.clear();
    keys.clear();
    values.clear();
    headers.clear();
    operationOffsets.size(1);
    valueOffsets.size(1);
  }

  public void addAll(RequestColumns other) {
    int firstRequest = headers.size();
    int firstOperation = kinds.size();
    kinds.addAll(other.kinds);
    keys.addAll(other.keys);
    values.addAll(other.values);
    headers.addAll(other.headers);
    computeOperationOffsets(firstRequest);
    computeValueOffsets(firstOperation);
  }

  /** Returns whether request {@code index} equals request {@code otherIndex} of {@code other}. */
  public boolean hasSameRequest(int index, RequestColumns other, int otherIndex) {
    if (headers.getLong(index) != other.headers.getLong(otherIndex)) {
      return false;
    }
    int operation = operationOffsets.getInt(index);
    int otherOperation = other.operationOffsets.getInt(otherIndex);
    int value = valueOffsets.getInt(operation);
    int otherValue = other.valueOffsets.getInt(otherOperation);
    int operationCount = getOperationCount(index);
    int valueCount = valueOffsets.getInt(operation + operationCount) - value;
    for (int offset = 0; offset < operationCount; offset++) {
      if (kinds.getLong(operation + offset) != other.kinds.getLong(otherOperation + offset)
          || keys.getLong(operation + offset) != other.keys.getLong(otherOperation + offset)) {
        return false;
      }
    }
    for (int offset = 0; offset < valueCount; offset++) {
      if (values.getLong(value + offset) != other.values.getLong(otherValue + offset)) {
        return false;
      }
    }
    return true;
  }

  /** Replaces the contents of {@code target} with request {@code index}. */
  public void copyRequest(int index, Request target) {
    target.reset(SweepKind.fromCode(getSweepKindCode(index)));
    int end = operationOffsets.getInt(index + 1);
    for (int operation = operationOffsets.getInt(index); operation < end; operation++) {
      if (kinds.getLong(operation) == TransactionBlock.APPEND) {
        target.addAppend(keys.getLong(operation), values.getLong(valueOffsets.getInt(operation)));
      } else {
        target.addRead(keys.getLong(operation));
      }
    }
  }

  void addRequest(Request request) {
    int operationCount = request.getOperationCount();
    headers.add((long) operationCount << SWEEP_KIND_BITS | request.getSweepKind().getCode());
    for (int index = 0; index < operationCount; index++) {
      keys.add(request.getKey(index));
      if (request.isAppend(index)) {
        kinds.add(TransactionBlock.APPEND);
        values.add(request.getValue(index));
      } else {
        kinds.add(TransactionBlock.READ);
      }
      valueOffsets.add(values.size());
    }
    operationOffsets.add(kinds.size());
  }

  void writeTo(ByteWriter writer) {
    writeColumn(writer, headers);
    writeColumn(writer, kinds);
    writeColumn(writer, keys);
    writeColumn(writer, values);
  }

  void readFrom(ByteReader reader, int requestCount) {
    readBoundedColumn(reader, requestCount, headers, "request header", Integer.MAX_VALUE);
    long total = computeOperationOffsets(0);
    int operationCount =
        (int) checkBound("micro-operation count", total, BatchFormat.MAX_VALUE_COUNT);
    readBoundedColumn(reader, operationCount, kinds, "kind", TransactionBlock.READ);
    readColumn(reader, operationCount, keys);
    readColumn(reader, computeValueOffsets(0), values);
  }

  /** Returns the total number of micro-operations. */
  private long computeOperationOffsets(int firstRequest) {
    operationOffsets.size(firstRequest + 1);
    long offset = operationOffsets.getInt(firstRequest);
    for (int index = firstRequest; index < headers.size(); index++) {
      offset += headers.getLong(index) >>> SWEEP_KIND_BITS;
      operationOffsets.add((int) offset);
    }
    return offset;
  }

  /** Returns the total number of appends. */
  private int computeValueOffsets(int firstOperation) {
    valueOffsets.size(firstOperation + 1);
    int offset = valueOffsets.getInt(firstOperation);
    for (int operation = firstOperation; operation < kinds.size(); operation++) {
      offset += TransactionBlock.READ - (int) kinds.getLong(operation);
      valueOffsets.add(offset);
    }
    return offset;
  }
}
