package io.isoproof.history.batch;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.codec.ByteReader;

/**
 * The limits and header fields of the payload format, which docs/internals/history-format.md
 * specifies.
 */
final class BatchFormat {
  static final int VERSION = 2;

  /** The unpacked size of an event. */
  static final int EVENT_BYTES = 8;

  /** The unpacked size of a micro-operation or a list element. */
  static final int VALUE_BYTES = 2;

  /** The unit of the header's weight field. */
  static final int WEIGHT_UNIT_BYTES = 8;

  private static final int MAX_UNPACKED_BYTES = 2 * Batch.MAX_PAYLOAD_BYTES;
  static final int MAX_EVENT_COUNT = MAX_UNPACKED_BYTES / EVENT_BYTES;
  static final int MAX_VALUE_COUNT = MAX_UNPACKED_BYTES / VALUE_BYTES;

  private BatchFormat() {}

  static int readVersion(ByteReader reader) {
    int version = reader.readByte();
    if (version != VERSION && version != Version1Payloads.VERSION) {
      throw new HistoryFormatException(
          "batch format version is %d, but this build reads versions %d and %d"
              .formatted(version, Version1Payloads.VERSION, VERSION));
    }
    return version;
  }

  /** Reads the number of bytes by which a batch's weight exceeds its payload's length. */
  static long readAddedWeight(ByteReader reader) {
    return WEIGHT_UNIT_BYTES * reader.readBoundedLong("weight", Integer.MAX_VALUE);
  }

  static int readInvocationCount(ByteReader reader) {
    return reader.readBoundedInt("invocation count", MAX_EVENT_COUNT);
  }

  static long readInvocationNumber(ByteReader reader) {
    return reader.readBoundedLong("invocation number", Batch.MAX_SEQUENCE);
  }

  static void checkUnpackedSize(long size) {
    ByteReader.checkBound("unpacked size of a batch", size, MAX_UNPACKED_BYTES);
  }
}
