package io.isoproof.checker.inference.archive;

import io.isoproof.checker.storage.OffHeapLongArray;
import io.isoproof.checker.storage.OffHeapLongMap;
import io.isoproof.checker.storage.Storage;
import java.util.ArrayList;
import java.util.List;

/**
 * An append-only off-heap list of the keys that may need finishing, each with a rank. The owner of
 * the keys' partition owns an instance.
 */
final class FinishingList {
  private static final int MIN_CHUNK_LENGTH = 256;
  private static final int MAX_CHUNK_LENGTH = 1 << 14;

  private final Storage storage;
  private final List<OffHeapLongArray> chunks = new ArrayList<>();
  private long freeLength;

  FinishingList(Storage storage) {
    this.storage = storage;
  }

  void addEntry(long key, long rank) {
    if (freeLength == 0) {
      freeLength =
          chunks.isEmpty()
              ? MIN_CHUNK_LENGTH
              : Math.min(2 * chunks.getLast().getLength(), MAX_CHUNK_LENGTH);
      chunks.add(new OffHeapLongArray(storage, storage.workListPool(), freeLength));
    }
    OffHeapLongArray chunk = chunks.getLast();
    chunk.set(chunk.getLength() - freeLength, key);
    chunk.set(chunk.getLength() - freeLength + 1, rank);
    freeLength -= 2;
  }

  void forEach(OffHeapLongMap.EntryConsumer consumer) {
    chunks.forEach(OffHeapLongArray::requestPages);
    for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
      OffHeapLongArray chunk = chunks.get(chunkIndex);
      long length = chunk.getLength() - (chunkIndex == chunks.size() - 1 ? freeLength : 0);
      for (long index = 0; index < length; index += 2) {
        consumer.accept(chunk.get(index), chunk.get(index + 1));
      }
    }
  }
}
