package io.isoproof.benchmarks.witness;

import io.isoproof.api.MicroOperation;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A call or a result of a read-only transaction on a pinned client, for which the history may have
 * a digest instead. The hash follows docs/internals/history-format.md.
 *
 * @param high the sum of the hashes of the lists that were read, or 0 unless this is an ok result
 * @param low the other half of that sum
 */
public record PinnedEvent(long fingerprint, long threadId, long firstKey, long high, long low) {
  static final int BYTES = 5 * Long.BYTES;

  /** Describes {@code fingerprint}, which belongs to {@code reads}. */
  public static PinnedEvent createEvent(
      long fingerprint, long threadId, List<? extends MicroOperation> reads) {
    long highSum = 0;
    long lowSum = 0;
    for (MicroOperation operation : reads) {
      long[] elements = ((MicroOperation.Read) operation).getResult();
      if (elements != null && Fingerprints.getKind(fingerprint) == EventKind.OK) {
        long low = mixBits(operation.key() + 0x9e3779b97f4a7c15L);
        long high = elements.length;
        for (long element : elements) {
          high = mixBits(high + low);
          low = mixBits(low ^ element);
        }
        high = mixBits(high + low);
        highSum += high;
        lowSum += mixBits(low ^ high);
      }
    }
    return new PinnedEvent(fingerprint, threadId, reads.getFirst().key(), highSum, lowSum);
  }

  static PinnedEvent readEvent(DataInputStream input) throws IOException {
    return new PinnedEvent(
        input.readLong(), input.readLong(), input.readLong(), input.readLong(), input.readLong());
  }

  void writeEvent(ByteBuffer buffer) {
    buffer.putLong(fingerprint).putLong(threadId).putLong(firstKey).putLong(high).putLong(low);
  }

  private static long mixBits(long word) {
    long mixed = (word ^ (word >>> 33)) * 0xff51afd7ed558ccdL;
    mixed = (mixed ^ (mixed >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return mixed ^ (mixed >>> 33);
  }
}
