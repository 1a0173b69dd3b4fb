package io.isoproof.databases.reference.protocol;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A request to {@link Port#SCAN}. Any node that has caught up replies with the {@link EncodedLists}
 * of {@code keys}, from the entries that it has applied.
 *
 * <p>The keys are encoded as runs of consecutive keys: the first key, and the run's length.
 *
 * @param usesIndex whether the lists come from the secondary index
 */
@SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
public record ScanRequest(long[] keys, boolean usesIndex) {
  private static final int RUN_BYTE_COUNT = Long.BYTES + Short.BYTES;

  public void writeRequest(DataOutputStream output) throws IOException {
    Objects.checkIndex(keys.length, TransactionCodec.MAX_OPERATION_COUNT + 1);
    ByteBuffer runs = ByteBuffer.allocate(keys.length * RUN_BYTE_COUNT);
    for (int start = 0, end; start < keys.length; start = end) {
      end = start + 1;
      while (end < keys.length && keys[end] == keys[end - 1] + 1) {
        end++;
      }
      runs.putLong(keys[start]).putShort((short) (end - start));
    }
    output.writeBoolean(usesIndex);
    output.writeShort(keys.length);
    output.writeShort(runs.position() / RUN_BYTE_COUNT);
    output.write(runs.array(), 0, runs.position());
    output.flush();
  }

  public static ScanRequest readRequest(DataInputStream input) throws IOException {
    boolean usesIndex = input.readBoolean();
    long[] keys = new long[input.readUnsignedShort()];
    ByteBuffer runs = ByteBuffer.allocate(input.readUnsignedShort() * RUN_BYTE_COUNT);
    input.readFully(runs.array());
    for (int index = 0; index < keys.length; ) {
      long key = runs.getLong();
      for (int end = index + runs.getShort(); index < end; index++) {
        keys[index] = key++;
      }
    }
    return new ScanRequest(keys, usesIndex);
  }
}
