package io.isoproof.databases.reference.storage;

import io.isoproof.databases.reference.protocol.Varints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;

/**
 * The versions of one list. Lists only grow, so each version is a prefix of the encoded elements.
 * Guarded like its {@link DocumentStore}.
 */
final class Document {
  private final ByteBuf elements;
  private final LongArrayList commitIndexes = new LongArrayList();
  private final IntArrayList previousLengths = new IntArrayList();

  /** Creates a document whose oldest version is {@code checkpointedElements}. */
  Document(ByteBuffer checkpointedElements) {
    elements = Unpooled.buffer(checkpointedElements.remaining()).writeBytes(checkpointedElements);
  }

  void appendElement(long value, long commitIndex) {
    commitIndexes.add(commitIndex);
    previousLengths.add(elements.writerIndex());
    Varints.writeLong(elements, value);
  }

  long getFirstCommitIndex() {
    return commitIndexes.getLong(0);
  }

  boolean isModifiedAfter(long logIndex) {
    return !commitIndexes.isEmpty() && commitIndexes.topLong() > logIndex;
  }

  /**
   * Returns a view of the elements committed up to {@code snapshotIndex}. Later appends do not
   * change it.
   */
  ByteBuffer getVersion(long snapshotIndex) {
    int length = elements.writerIndex();
    for (int index = commitIndexes.size() - 1;
        index >= 0 && commitIndexes.getLong(index) > snapshotIndex;
        index--) {
      length = previousLengths.getInt(index);
    }
    return ByteBuffer.wrap(elements.array(), 0, length);
  }
}
