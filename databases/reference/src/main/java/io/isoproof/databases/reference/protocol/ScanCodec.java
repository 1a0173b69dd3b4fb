package io.isoproof.databases.reference.protocol;

import io.isoproof.api.MicroOperation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Encodes the bodies of {@link Frames#READ_APPLIED}. The request is the number of keys, and each
 * key's difference from its predecessor, as varints. The reply has each list's length in bytes, as
 * 32 bits, and its elements.
 */
public final class ScanCodec {
  private ScanCodec() {}

  public static ByteBuf encodeKeys(List<MicroOperation> reads) {
    ByteBuf output = Unpooled.buffer(reads.size() + 2 * Varints.MAX_LENGTH);
    Varints.writeLong(output, reads.size());
    long previousKey = 0;
    for (MicroOperation read : reads) {
      Varints.writeLong(output, read.key() - previousKey);
      previousKey = read.key();
    }
    return output;
  }

  public static long[] readKeys(ByteBuf input) {
    int keyCount = Varints.readInt(input);
    if (keyCount > input.readableBytes()) {
      throw new IllegalArgumentException("The request is too short for " + keyCount + " keys");
    }
    long[] keys = new long[keyCount];
    long key = 0;
    for (int index = 0; index < keyCount; index++) {
      key += Varints.readLong(input);
      keys[index] = key;
    }
    return keys;
  }

  public static byte[] encodeLists(ByteBuffer[] lists) {
    int length = 0;
    for (ByteBuffer list : lists) {
      length = Math.addExact(length, Integer.BYTES + list.remaining());
    }
    ByteBuffer output = ByteBuffer.allocate(length);
    for (ByteBuffer list : lists) {
      output
          .putInt(list.remaining())
          .put(list.array(), list.arrayOffset() + list.position(), list.remaining());
    }
    return output.array();
  }

  /** Sets the result of each of {@code reads}. */
  public static void decodeLists(byte[] reply, List<MicroOperation> reads) {
    ByteBuffer input = ByteBuffer.wrap(reply);
    long[] scratch = {};
    int end = 0;
    for (MicroOperation read : reads) {
      int length = input.getInt(end);
      int start = end + Integer.BYTES;
      end = start + length;
      scratch = length > scratch.length ? new long[2 * length] : scratch;
      ((MicroOperation.Read) read)
          .setResult(TransactionCodec.decodeElements(reply, start, end, scratch));
    }
  }
}
