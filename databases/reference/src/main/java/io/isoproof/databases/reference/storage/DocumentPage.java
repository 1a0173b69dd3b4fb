package io.isoproof.databases.reference.storage;

import io.isoproof.databases.reference.protocol.EncodedLists;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * The documents of consecutive keys, which share one RocksDB record so that a scan pays for one
 * lookup instead of one for each key (journal/sweep-speed.md). The record has the index of the
 * checkpoint that wrote it, the end offset of each document, and the documents. Immutable.
 */
final class DocumentPage {
  /** A page of standard lists fills about one block, so a single key costs no more to read. */
  private static final int KEY_COUNT_BITS = 5;

  private static final int KEY_COUNT = 1 << KEY_COUNT_BITS;
  private static final int HEADER_LENGTH = Long.BYTES + KEY_COUNT * Integer.BYTES;

  static final DocumentPage EMPTY = new DocumentPage(new byte[HEADER_LENGTH]);

  private final ByteBuffer record;

  DocumentPage(byte[] record) {
    this.record = ByteBuffer.wrap(record);
  }

  static long findPageNumber(long key) {
    return key >> KEY_COUNT_BITS;
  }

  /** Returns a view of the encoded elements of {@code key}, which must belong to this page. */
  ByteBuffer getElements(long key) {
    int index = findIndex(key);
    int start = getStartOffset(index);
    return ByteBuffer.wrap(record.array(), HEADER_LENGTH + start, getEndOffset(index) - start);
  }

  /**
   * Adds the lists of the keys from {@code firstIndex} on, as long as they share its page, which
   * must be this one. Returns the index of the next key. Adjacent lists are copied at once.
   */
  int copyLists(long[] keys, int firstIndex, EncodedLists lists) {
    long pageNumber = findPageNumber(keys[firstIndex]);
    int runStart = 0;
    int runEnd = 0;
    int index = firstIndex;
    for (; index < keys.length && findPageNumber(keys[index]) == pageNumber; index++) {
      int start = getStartOffset(findIndex(keys[index]));
      if (start != runEnd) {
        lists.addElements(record.array(), HEADER_LENGTH + runStart, runEnd - runStart);
        runStart = start;
      }
      runEnd = getEndOffset(findIndex(keys[index]));
      lists.endList(runEnd - runStart);
    }
    lists.addElements(record.array(), HEADER_LENGTH + runStart, runEnd - runStart);
    return index;
  }

  /** Returns the record of this page with {@code documents} in place of their earlier versions. */
  byte[] replaceDocuments(long logIndex, List<Map.Entry<Long, ByteBuffer>> documents) {
    ByteBuffer[] elements = new ByteBuffer[KEY_COUNT];
    documents.forEach(
        document -> elements[findIndex(document.getKey())] = document.getValue().duplicate());
    int length = HEADER_LENGTH;
    for (int index = 0; index < KEY_COUNT; index++) {
      elements[index] = elements[index] == null ? getElements(index) : elements[index];
      length += elements[index].remaining();
    }
    ByteBuffer output = ByteBuffer.allocate(length).putLong(logIndex).position(HEADER_LENGTH);
    for (int index = 0; index < KEY_COUNT; index++) {
      output.put(elements[index]);
      output.putInt(Long.BYTES + index * Integer.BYTES, output.position() - HEADER_LENGTH);
    }
    return output.array();
  }

  private int getStartOffset(int index) {
    return index == 0 ? 0 : getEndOffset(index - 1);
  }

  private int getEndOffset(int index) {
    return record.getInt(Long.BYTES + index * Integer.BYTES);
  }

  private static int findIndex(long key) {
    return (int) key & (KEY_COUNT - 1);
  }
}
