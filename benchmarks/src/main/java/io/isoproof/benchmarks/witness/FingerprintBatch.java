package io.isoproof.benchmarks.witness;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The unit of the collector's protocol and of its files.
 *
 * @param incarnationId a random ID of the sending process
 * @param sequence the batch's number in its incarnation, from 0
 * @param epochMillis the sender's wall time after the batch's last event
 * @param last whether the sender closed in order after this batch
 * @param pinnedEvents the details of those of {@code fingerprints} that a digest may replace
 */
@SuppressWarnings("ArrayRecordComponent")
public record FingerprintBatch(
    long incarnationId,
    int sequence,
    long epochMillis,
    boolean last,
    long[] fingerprints,
    List<PinnedEvent> pinnedEvents) {
  static final int MAX_FINGERPRINT_COUNT = 1 << 20;
  private static final int MAGIC = 0x57544E32;
  private static final int HEADER_BYTES = 33;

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
    int pinnedCount = input.readInt();
    if (magic != MAGIC
        || sequence < 0
        || pinnedCount < 0
        || pinnedCount > count
        || count > MAX_FINGERPRINT_COUNT) {
      throw new IOException(
          "invalid batch header: magic=%x, sequence=%d, count=%d, pinnedCount=%d"
              .formatted(magic, sequence, count, pinnedCount));
    }
    byte[] body = new byte[count * Long.BYTES];
    input.readFully(body);
    long[] fingerprints = new long[count];
    ByteBuffer.wrap(body).asLongBuffer().get(fingerprints);
    List<PinnedEvent> pinnedEvents = new ArrayList<>(pinnedCount);
    while (pinnedEvents.size() < pinnedCount) {
      pinnedEvents.add(PinnedEvent.readEvent(input));
    }
    return new FingerprintBatch(
        incarnationId, sequence, epochMillis, last, fingerprints, pinnedEvents);
  }

  public byte[] encodeBatch() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            HEADER_BYTES
                + fingerprints.length * Long.BYTES
                + pinnedEvents.size() * PinnedEvent.BYTES);
    buffer.putInt(MAGIC).putLong(incarnationId).putInt(sequence).putLong(epochMillis);
    buffer.put((byte) (last ? 1 : 0)).putInt(fingerprints.length).putInt(pinnedEvents.size());
    buffer.asLongBuffer().put(fingerprints);
    buffer.position(HEADER_BYTES + fingerprints.length * Long.BYTES);
    pinnedEvents.forEach(event -> event.writeEvent(buffer));
    return buffer.array();
  }
}
