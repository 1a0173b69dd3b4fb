package io.isoproof.benchmarks.witness;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The unit of the collector's protocol and of its files.
 *
 * @param incarnationId a random ID of the sending process
 * @param sequence the batch's number in its incarnation, from 0
 * @param epochMillis the sender's wall time after the batch's last event
 * @param last whether the sender closed in order after this batch
 */
@SuppressWarnings("ArrayRecordComponent")
public record FingerprintBatch(
    long incarnationId, int sequence, long epochMillis, boolean last, long[] fingerprints) {
  static final int MAX_FINGERPRINT_COUNT = 1 << 20;
  private static final int MAGIC = 0x57544E31;
  private static final int HEADER_BYTES = 29;

  /**
   * Reads the next batch.
   *
   * @throws java.io.EOFException if {@code input} has no further complete batch
   */
  public static FingerprintBatch readBatch(DataInputStream input) throws IOException {
    int magic = input.readInt();
    long incarnationId = input.readLong();
    int sequence = input.readInt();
    long epochMillis = input.readLong();
    boolean last = input.readBoolean();
    int count = input.readInt();
    if (magic != MAGIC || sequence < 0 || count < 0 || count > MAX_FINGERPRINT_COUNT) {
      throw new IOException(
          "invalid batch header: magic=%x, sequence=%d, count=%d"
              .formatted(magic, sequence, count));
    }
    byte[] body = new byte[count * Long.BYTES];
    input.readFully(body);
    long[] fingerprints = new long[count];
    ByteBuffer.wrap(body).asLongBuffer().get(fingerprints);
    return new FingerprintBatch(incarnationId, sequence, epochMillis, last, fingerprints);
  }

  public byte[] encodeBatch() {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + fingerprints.length * Long.BYTES);
    buffer.putInt(MAGIC).putLong(incarnationId).putInt(sequence).putLong(epochMillis);
    buffer.put((byte) (last ? 1 : 0)).putInt(fingerprints.length);
    buffer.asLongBuffer().put(fingerprints);
    return buffer.array();
  }
}
