package io.isoproof.history.jepsen;

import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.storage.ScratchSpace;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps encoded blocks in an unlinked scratch file. Safe for concurrent use. */
final class BlockStore implements AutoCloseable {
  private record Extent(long offset, int length, int rowCount) {}

  private final ScratchSpace scratch;
  private final FileChannel channel;
  private final AtomicLong fileSize = new AtomicLong();
  private final Map<Integer, Extent> extents = new ConcurrentHashMap<>();
  private final AtomicInteger maxWordCount = new AtomicInteger();

  BlockStore(ScratchSpace scratch) {
    this.scratch = scratch;
    this.channel = scratch.openFile();
  }

  /** Notes that a stored transaction has {@code wordCount} keys, lengths and elements. */
  void recordWordCount(int wordCount) {
    maxWordCount.accumulateAndGet(wordCount, Math::max);
  }

  int getMaxWordCount() {
    return maxWordCount.get();
  }

  int getBlockCount() {
    return extents.size();
  }

  int getRowCount(int blockIndex) {
    return getExtent(blockIndex).rowCount();
  }

  void writeBlock(int blockIndex, int rowCount, byte[] encoded) {
    long offset = fileSize.getAndAdd(encoded.length);
    try {
      for (ByteBuffer buffer = ByteBuffer.wrap(encoded); buffer.hasRemaining(); ) {
        channel.write(buffer, offset + buffer.position());
      }
    } catch (IOException exception) {
      throw scratch.wrapException(exception);
    }
    extents.put(blockIndex, new Extent(offset, encoded.length, rowCount));
  }

  ByteReader readBlock(int blockIndex) {
    Extent extent = getExtent(blockIndex);
    byte[] encoded = new byte[extent.length()];
    try {
      for (ByteBuffer buffer = ByteBuffer.wrap(encoded); buffer.hasRemaining(); ) {
        if (channel.read(buffer, extent.offset() + buffer.position()) < 0) {
          throw new EOFException("block " + blockIndex + " is truncated");
        }
      }
    } catch (IOException exception) {
      throw scratch.wrapException(exception);
    }
    return new ByteReader(encoded, 0, encoded.length);
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException exception) {
      throw scratch.wrapException(exception);
    }
  }

  private Extent getExtent(int blockIndex) {
    return Objects.requireNonNull(extents.get(blockIndex));
  }
}
