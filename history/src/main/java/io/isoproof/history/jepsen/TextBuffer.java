package io.isoproof.history.jepsen;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.io.InputStream;

/** A reusable buffer of input text. One thread owns an instance at a time. */
final class TextBuffer {
  /**
   * The JDK copies each read or write through a native buffer of its size, which should stay in
   * cache.
   */
  static final int MAX_TRANSFER_BYTES = 64 << 10;

  private byte[] bytes = new byte[1];
  private int length;

  int getLength() {
    return length;
  }

  /** Returns the backing array, with a zero byte at index {@link #getLength}. */
  byte[] getTerminatedBytes() {
    bytes[length] = 0;
    return bytes;
  }

  void truncate(int newLength) {
    length = newLength;
  }

  void appendByte(int character) {
    reserve(1);
    bytes[length++] = (byte) character;
  }

  /** Appends the bytes of {@code source} from {@code offset} on. */
  void appendSuffix(TextBuffer source, int offset) {
    int count = source.length - offset;
    reserve(count);
    System.arraycopy(source.bytes, offset, bytes, length, count);
    length += count;
  }

  void removePrefix(int count) {
    length -= count;
    System.arraycopy(bytes, count, bytes, 0, length);
  }

  /**
   * Appends {@code count} bytes, or all that remain if fewer do, in which case it returns false.
   */
  boolean appendFrom(InputStream input, int count) throws IOException {
    reserve(count + 1);
    for (int end = length + count; length < end; ) {
      int readCount = input.read(bytes, length, Math.min(end - length, MAX_TRANSFER_BYTES));
      if (readCount < 0) {
        return false;
      }
      length += readCount;
    }
    return true;
  }

  private void reserve(int count) {
    bytes = ByteArrays.grow(bytes, length + count + 1, length);
  }
}
