package io.isoproof.databases.reference.protocol;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.databases.reference.protocol.TransactionStep.Outcome;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Encodes the steps of transactions and their results. A step is a header with its snapshot, an
 * operation count, then for each operation its kind, the key, and an append's value or a query's
 * key count. A result is an outcome, then the snapshot unless the step is the last, then for each
 * read the list's length in bytes and its elements. All numbers are varints.
 */
public final class TransactionCodec {
  /** The limit for the micro-operations of one transaction. */
  public static final int MAX_OPERATION_COUNT = 10_000;

  private static final byte READ = 0;
  private static final byte APPEND = 1;

  /** The kind of a query is this plus the index of its pattern. */
  private static final byte FIRST_QUERY = 2;

  private static final List<ReadPattern> PATTERNS = List.of(ReadPattern.values());
  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  private static final int SCRATCH_LENGTH = 1_024;
  private static final ThreadLocal<long[]> SCRATCH =
      ThreadLocal.withInitial(() -> new long[SCRATCH_LENGTH]);

  private TransactionCodec() {}

  public static void writeStep(ByteBuf output, TransactionStep step) {
    Varints.writeLong(output, (step.snapshotIndex() + 1) << 1 | (step.isLast() ? 0 : 1));
    Varints.writeLong(output, step.operations().size());
    for (MicroOperation operation : step.operations()) {
      switch (operation) {
        case MicroOperation.Append(long key, long value) -> {
          Varints.writeLong(output.writeByte(APPEND), key);
          Varints.writeLong(output, value);
        }
        case MicroOperation.Read read -> {
          Query query = read.getQuery();
          if (query == null) {
            Varints.writeLong(output.writeByte(READ), read.key());
          } else if (query.startsWith(read)) {
            Varints.writeLong(
                output.writeByte(FIRST_QUERY + PATTERNS.indexOf(query.getPattern())), read.key());
            Varints.writeLong(output, query.getReads().size());
          }
        }
      }
    }
  }

  public static TransactionStep readStep(ByteBuf input) {
    long header = Varints.readLong(input);
    int operationCount = readCount(input);
    List<MicroOperation> operations = new ArrayList<>(operationCount);
    while (operations.size() < operationCount) {
      byte kind = input.readByte();
      long key = Varints.readLong(input);
      switch (kind) {
        case READ -> operations.add(new MicroOperation.Read(key));
        case APPEND -> operations.add(new MicroOperation.Append(key, Varints.readLong(input)));
        default ->
            operations.addAll(
                new Query(PATTERNS.get(kind - FIRST_QUERY), key, readCount(input)).getReads());
      }
    }
    return new TransactionStep(operations, (header >>> 1) - 1, (header & 1) == 0);
  }

  private static int readCount(ByteBuf input) {
    return Objects.checkIndex(Varints.readInt(input), MAX_OPERATION_COUNT + 1);
  }

  public static void writeOutcome(ByteBuf output, Outcome outcome) {
    output.writeByte(OUTCOMES.indexOf(outcome));
  }

  /** Follows {@link Outcome#SUCCESS} in the result of a step that is not the last. */
  public static void writeSnapshot(ByteBuf output, long snapshotIndex) {
    Varints.writeLong(output, snapshotIndex);
  }

  public static void writeList(ByteBuf output, ByteBuf encodedElements) {
    Varints.writeLong(output, encodedElements.readableBytes());
    output.writeBytes(encodedElements);
  }

  public static TransactionStep.Result readResult(
      ByteBuf input, boolean isLastStep, int readCount) {
    Outcome outcome = OUTCOMES.get(input.readByte());
    if (outcome != Outcome.SUCCESS) {
      return new TransactionStep.Result(outcome, TransactionStep.NO_SNAPSHOT, List.of());
    }
    long snapshotIndex = isLastStep ? TransactionStep.NO_SNAPSHOT : Varints.readLong(input);
    List<long[]> lists = new ArrayList<>(readCount);
    for (int index = 0; index < readCount; index++) {
      lists.add(readList(input));
    }
    return new TransactionStep.Result(outcome, snapshotIndex, lists);
  }

  /** Decodes from an array, because a buffer checks its bounds and its references for each byte. */
  private static long[] readList(ByteBuf input) {
    int length = Objects.checkIndex(Varints.readInt(input), input.readableBytes() + 1);
    byte[] bytes = new byte[length];
    input.readBytes(bytes);
    long[] scratch = length <= SCRATCH_LENGTH ? SCRATCH.get() : new long[length];
    return decodeElements(bytes, 0, length, scratch);
  }

  /**
   * Returns the list in {@code bytes} from {@code start} to {@code end}. No branch depends on an
   * element's length, which the processor cannot predict.
   *
   * @param scratch has at least one element for each of those bytes
   */
  static long[] decodeElements(byte[] bytes, int start, int end, long[] scratch) {
    int count = 0;
    int shift = 0;
    long value = 0;
    for (int offset = start; offset < end && shift < Long.SIZE; offset++) {
      int continuationMask = bytes[offset] >> 7;
      value |= (bytes[offset] & 0x7FL) << shift;
      scratch[count] = value;
      count += 1 + continuationMask;
      value &= continuationMask;
      shift = (shift + 7) & continuationMask;
    }
    if (shift > 0) {
      // A node sends its stored bytes unparsed, so a truncated or overlong varint is corrupt data.
      scratch[count++] = MicroOperation.Read.CORRUPT_ELEMENT;
    }
    return Arrays.copyOf(scratch, count);
  }
}
