package io.isoproof.history.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.HistoryFormatException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A cursor over untrusted bytes. Every method throws {@link HistoryFormatException} on malformed
 * input. One thread owns an instance.
 */
public final class ByteReader {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private final byte[] bytes;
  private final int limit;
  private int position;

  public ByteReader(byte[] bytes, int position, int limit) {
    this.bytes = bytes;
    this.position = position;
    this.limit = limit;
  }

  /** Verifies the checksum that ends {@code bytes}, and returns a reader of what precedes it. */
  public static ByteReader ofChecksummed(byte[] bytes) {
    return ofChecksummed(bytes, bytes.length);
  }

  /** Like {@link #ofChecksummed(byte[])}, for the first {@code length} bytes. */
  public static ByteReader ofChecksummed(byte[] bytes, int length) {
    int limit = length - Checksums.BYTES;
    if (limit <= 0
        || ByteBuffer.wrap(bytes).getInt(limit) != Checksums.computeChecksum(bytes, 0, limit)) {
      throw new HistoryFormatException("checksum mismatch in a record of " + length + " bytes");
    }
    return new ByteReader(bytes, 0, limit);
  }

  /** Returns the backing array, which {@link #getPosition} indexes. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  /** Reads one unsigned byte. */
  public int readByte() {
    if (position >= limit) {
      throw new HistoryFormatException("unexpected end of input at offset " + position);
    }
    return bytes[position++] & 0xFF;
  }

  public long readUnsigned() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new HistoryFormatException("integer longer than 10 bytes before offset " + position);
  }

  public long readSigned() {
    return ZigZag.decode(readUnsigned());
  }

  public int readSignedInt() {
    long value = readSigned();
    if (value != (int) value) {
      throw new HistoryFormatException("value " + value + " does not fit 32 bits");
    }
    return (int) value;
  }

  /** Reads an unsigned integer that must be at most {@code maximum}. */
  public long readBoundedLong(String name, long maximum) {
    return checkBound(name, readUnsigned(), maximum);
  }

  /** Reads an unsigned integer that must be at most {@code maximum}. */
  public int readBoundedInt(String name, int maximum) {
    return (int) readBoundedLong(name, maximum);
  }

  /** Reads the number of items that follow, each of which takes at least one byte. */
  public int readCount(String name) {
    return (int) checkBound(name, readUnsigned(), getRemaining());
  }

  public String readString() {
    int length = readCount("string length");
    int start = position;
    position += length;
    String value = new String(bytes, start, length, UTF_8);
    // The constructor replaces malformed input, which would make compaction lossy.
    if (value.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      byte[] encoded = value.getBytes(UTF_8);
      if (!Arrays.equals(encoded, 0, encoded.length, bytes, start, position)) {
        throw new HistoryFormatException("malformed UTF-8 in the string at offset " + start);
      }
    }
    return value;
  }

  /** Reads a format version, which must equal {@code expectedVersion}. */
  public void readVersion(String format, int expectedVersion) {
    int version = readByte();
    if (version != expectedVersion) {
      throw new HistoryFormatException(
          "%s format version is %d, but this build reads version %d"
              .formatted(format, version, expectedVersion));
    }
  }

  public void skipBytes(int count) {
    position += (int) checkBound("byte count", count, getRemaining());
  }

  /** Fails unless all input has been read. */
  public void requireEnd() {
    if (position != limit) {
      throw new HistoryFormatException(getRemaining() + " unexpected bytes at offset " + position);
    }
  }

  /** Returns {@code value} if it is in {@code [0, maximum]}. */
  public static long checkBound(String name, long value, long maximum) {
    if (value < 0 || value > maximum) {
      throw new HistoryFormatException(
          name + " is " + Long.toUnsignedString(value) + ", but the limit is " + maximum);
    }
    return value;
  }
}
