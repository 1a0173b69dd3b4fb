package io.isoproof.databases.mongodb;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.isoproof.api.ListScan;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.bson.BsonType;
import org.bson.RawBsonDocument;

/**
 * Decodes the one BSON layout that appends produce, {@code {_id: int64, elements: [int64, ...]}},
 * without an object for each element (journal/bulk-reads.md).
 */
final class ListDocuments {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final byte[] KEY_HEADER = encodeHeader(BsonType.INT64, "_id");
  private static final byte[] LIST_HEADER =
      encodeHeader(BsonType.ARRAY, ListCollections.ELEMENTS_FIELD);
  private static final int KEY_OFFSET = Integer.BYTES + KEY_HEADER.length;
  private static final int LIST_OFFSET = KEY_OFFSET + Long.BYTES + LIST_HEADER.length;

  /** An element has a type, its index as text of one digit or more, a NUL byte and its value. */
  private static final int MIN_ELEMENT_BYTES = 3 + Long.BYTES;

  private ListDocuments() {}

  private static byte[] encodeHeader(BsonType type, String name) {
    return ((char) type.getValue() + name + '\0').getBytes(US_ASCII);
  }

  /** Visits {@code document} and returns true, unless it has any other layout. */
  static boolean tryVisitDocument(ListScan scan, RawBsonDocument document) {
    ByteBuffer buffer = document.getByteBuffer().asNIO();
    byte[] bytes = buffer.array();
    int start = buffer.arrayOffset() + buffer.position();
    int listStart = start + LIST_OFFSET;
    int listEnd = start + buffer.remaining() - 2; // The array and the document each end with NUL.
    if (listStart + Integer.BYTES > listEnd
        || !matchesHeader(bytes, start + KEY_OFFSET, KEY_HEADER)
        || !matchesHeader(bytes, listStart, LIST_HEADER)
        || (int) INTS.get(bytes, listStart) != listEnd + 1 - listStart) {
      return false;
    }
    int offset = listStart + Integer.BYTES;
    long[] elements = new long[countElements(listEnd - offset)];
    for (int index = 0; index < elements.length; index++) {
      int valueOffset = offset + 2 + countDigits(index);
      if (bytes[offset] != BsonType.INT64.getValue() || bytes[valueOffset - 1] != 0) {
        return false;
      }
      elements[index] = (long) LONGS.get(bytes, valueOffset);
      offset = valueOffset + Long.BYTES;
    }
    if (offset != listEnd) {
      return false;
    }
    scan.visitList((long) LONGS.get(bytes, start + KEY_OFFSET), elements);
    return true;
  }

  private static boolean matchesHeader(byte[] bytes, int endOffset, byte[] header) {
    return Arrays.equals(bytes, endOffset - header.length, endOffset, header, 0, header.length);
  }

  /** Returns how many elements with the indexes 0, 1 and so on fit into {@code byteCount}. */
  private static int countElements(int byteCount) {
    int count = 0;
    for (int size = MIN_ELEMENT_BYTES, limit = 10; ; size++, limit *= 10) {
      int addedCount = Math.min(limit - count, byteCount / size);
      count += addedCount;
      if (count < limit) {
        return count;
      }
      byteCount -= addedCount * size;
    }
  }

  private static int countDigits(int index) {
    return index < 10 ? 1 : index < 100 ? 2 : Integer.toString(index).length();
  }
}
