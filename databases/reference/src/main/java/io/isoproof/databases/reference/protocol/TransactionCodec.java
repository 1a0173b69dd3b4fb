package io.isoproof.databases.reference.protocol;

import io.isoproof.api.MicroOperation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes transactions and their results. A transaction is an operation count, then for each
 * operation an append flag, the key and an append's value. A result is a commit flag, then for each
 * read of a committed transaction the list's length in bytes and its elements. All numbers are
 * varints.
 */
public final class TransactionCodec {
  /** The limit for the micro-operations of one transaction. */
  public static final int MAX_OPERATION_COUNT = 10_000;

  private TransactionCodec() {}

  public static void writeOperations(ByteBuf output, List<MicroOperation> operations) {
    Varints.writeLong(output, operations.size());
    for (MicroOperation operation : operations) {
      output.writeBoolean(operation instanceof MicroOperation.Append);
      Varints.writeLong(output, operation.key());
      if (operation instanceof MicroOperation.Append append) {
        Varints.writeLong(output, append.value());
      }
    }
  }

  public static List<MicroOperation> readOperations(ByteBuf input) {
    List<MicroOperation> operations = new ArrayList<>();
    for (int remainingCount = Varints.readInt(input); remainingCount > 0; remainingCount--) {
      boolean isAppend = input.readBoolean();
      long key = Varints.readLong(input);
      operations.add(
          isAppend
              ? new MicroOperation.Append(key, Varints.readLong(input))
              : new MicroOperation.Read(key));
    }
    return operations;
  }

  public static void writeOutcome(ByteBuf output, boolean committed) {
    output.writeBoolean(committed);
  }

  public static void writeList(ByteBuf output, ByteBuf encodedElements) {
    Varints.writeLong(output, encodedElements.readableBytes());
    output.writeBytes(encodedElements);
  }

  /**
   * Returns the lists that {@code operations} read, in order, or null if the transaction aborted.
   */
  public static @Nullable List<long[]> readResult(ByteBuf input, List<MicroOperation> operations) {
    if (!input.readBoolean()) {
      return null;
    }
    List<long[]> lists = new ArrayList<>(operations.size());
    for (MicroOperation operation : operations) {
      if (operation instanceof MicroOperation.Read) {
        lists.add(readList(input));
      }
    }
    return lists;
  }

  /** Decodes from an array, because a buffer checks its bounds and its references for each byte. */
  private static long[] readList(ByteBuf input) {
    byte[] bytes = ByteBufUtil.getBytes(input.readSlice(Varints.readInt(input)));
    return decodeElements(bytes, 0, bytes.length, new long[bytes.length]);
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
