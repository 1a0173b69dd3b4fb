package io.isoproof.history.storage;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/** The encoding of the number of batches in each stream. */
final class BatchCounts {
  private BatchCounts() {}

  static void writeCounts(ByteWriter writer, Map<Integer, Long> batchCounts) {
    writer.writeUnsigned(batchCounts.size());
    new TreeMap<>(batchCounts)
        .forEach(
            (stream, batchCount) -> {
              writer.writeSigned(stream);
              writer.writeUnsigned(batchCount);
            });
  }

  static Map<Integer, Long> readCounts(ByteReader reader) {
    Map<Integer, Long> batchCounts = new TreeMap<>();
    for (int remaining = reader.readCount("stream count"); remaining > 0; remaining--) {
      batchCounts.put(
          reader.readSignedInt(), reader.readBoundedLong("batch count", Batch.MAX_SEQUENCE));
    }
    return batchCounts;
  }
}
