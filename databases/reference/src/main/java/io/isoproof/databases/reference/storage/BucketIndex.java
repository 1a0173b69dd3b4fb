package io.isoproof.databases.reference.storage;

import io.isoproof.api.IndexTable;
import io.isoproof.databases.reference.protocol.Varints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * The covering secondary index of the {@link IndexTable}. Each bucket has one record with its own
 * copy of the lists: for each append, the row's offset in the bucket and the element. A record is a
 * document under a reserved key, so it is versioned, checkpointed and transferred with its rows.
 */
public final class BucketIndex {
  private BucketIndex() {}

  /** Returns the key of the record that has the row of {@code key}. */
  public static long findRecordKey(long key) {
    return Long.MIN_VALUE + IndexTable.findBucket(key);
  }

  static long findRowOffset(long key) {
    return key % IndexTable.BUCKET_SIZE;
  }

  /** Returns the encoded elements that {@code record} has for the row of {@code key}. */
  public static ByteBuffer extractElements(ByteBuffer record, long key) {
    ByteBuf input = Unpooled.wrappedBuffer(record);
    ByteBuf elements = Unpooled.wrappedBuffer(new byte[record.remaining()]).clear();
    while (input.isReadable()) {
      long rowOffset = Varints.readLong(input);
      long element = Varints.readLong(input);
      if (rowOffset == findRowOffset(key)) {
        Varints.writeLong(elements, element);
      }
    }
    return ByteBuffer.wrap(elements.array(), 0, elements.writerIndex());
  }
}
