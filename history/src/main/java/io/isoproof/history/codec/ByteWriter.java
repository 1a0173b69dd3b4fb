package io.isoproof.history.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable output buffer, the inverse of {@link ByteReader}. One thread owns an instance. */
public final class ByteWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[64];
  private int size;

  public int getSize() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  public void writeByte(int value) {
    reserveBytes(1);
    bytes[size++] = (byte) value;
  }

  /** Writes an unsigned LEB128 integer. */
  public void writeUnsigned(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      bytes[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    bytes[size++] = (byte) remaining;
  }

  /** Writes a zigzag-encoded LEB128 integer. */
  public void writeSigned(long value) {
    writeUnsigned(ZigZag.encode(value));
  }

  public void writeBytes(byte[] source, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  public void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  public void writeBytes(ByteWriter source) {
    writeBytes(source.bytes, 0, source.size);
  }

  /** Writes a byte count and then UTF-8. */
  public void writeString(String value) {
    byte[] encoded = value.getBytes(UTF_8);
    writeUnsigned(encoded.length);
    writeBytes(encoded);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Returns the contents followed by their checksum, for {@link ByteReader#ofChecksummed}. */
  public byte[] toChecksummedArray() {
    byte[] result = Arrays.copyOf(bytes, size + Checksums.BYTES);
    ByteBuffer.wrap(result).putInt(size, Checksums.computeChecksum(bytes, 0, size));
    return result;
  }

  /** Returns the backing array, with room for {@code count} bytes from {@link #getSize} on. */
  byte[] reserveBytes(int count) {
    if (count > bytes.length - size) {
      bytes = ByteArrays.grow(bytes, Math.addExact(size, count));
    }
    return bytes;
  }

  /** Adds {@code count} bytes that the caller has stored in the array of {@link #reserveBytes}. */
  void skipBytes(int count) {
    size += count;
  }
}
