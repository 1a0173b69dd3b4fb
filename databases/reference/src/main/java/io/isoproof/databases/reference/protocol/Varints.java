package io.isoproof.databases.reference.protocol;

import io.netty.buffer.ByteBuf;

/** Unsigned LEB128 integers in Netty buffers. */
public final class Varints {
  public static final int MAX_LENGTH = 10;

  private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

  /** The most bits of a value whose encoding fits in one {@code long}. */
  private static final int WORD_VALUE_BITS = 56;

  private Varints() {}

  /** Writes one word where possible, because a buffer checks its state for each access. */
  public static void writeLong(ByteBuf output, long value) {
    if (value >>> 7 == 0) {
      output.writeByte((int) value);
    } else if (value >>> WORD_VALUE_BITS == 0 && output.writableBytes() >= Long.BYTES) {
      int lastByteIndex = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value)) / 7;
      int offset = output.writerIndex();
      long continuationBits = CONTINUATION_BITS & ((1L << (Byte.SIZE * lastByteIndex)) - 1);
      output.setLongLE(offset, spreadBits(value) | continuationBits);
      output.writerIndex(offset + lastByteIndex + 1);
    } else {
      byte[] bytes = new byte[MAX_LENGTH];
      output.writeBytes(bytes, 0, writeLong(bytes, 0, value));
    }
  }

  /** Writes {@code value} at {@code offset}, and returns the offset after it. */
  public static int writeLong(byte[] output, int offset, long value) {
    int endOffset = offset;
    long remainingBits = value;
    for (; remainingBits >>> 7 != 0; remainingBits >>>= 7) {
      output[endOffset++] = (byte) (remainingBits | 0x80);
    }
    output[endOffset++] = (byte) remainingBits;
    return endOffset;
  }

  public static long readLong(ByteBuf input) {
    if (input.readableBytes() >= Long.BYTES) {
      int offset = input.readerIndex();
      long word = input.getLongLE(offset);
      long stopBits = ~word & CONTINUATION_BITS;
      if (stopBits != 0) {
        input.readerIndex(offset + Long.numberOfTrailingZeros(stopBits) / Byte.SIZE + 1);
        return gatherBits(word & (stopBits ^ (stopBits - 1)));
      }
    }
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte nextByte = input.readByte();
      value |= (nextByte & 0x7FL) << shift;
      if (nextByte >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("A varint is longer than " + MAX_LENGTH + " bytes");
  }

  public static int readInt(ByteBuf input) {
    return Math.toIntExact(readLong(input));
  }

  /** Puts seven bits of {@code value} in each byte. Only C2 has an intrinsic for Long.expand. */
  private static long spreadBits(long value) {
    long bits = (value & 0x0FFF_FFFFL) | (value & 0x00FF_FFFF_F000_0000L) << 4;
    bits = (bits & 0x0000_3FFF_0000_3FFFL) | (bits & 0x0FFF_C000_0FFF_C000L) << 2;
    return (bits & 0x007F_007F_007F_007FL) | (bits & 0x3F80_3F80_3F80_3F80L) << 1;
  }

  /** The inverse of {@link #spreadBits}. It ignores the continuation bits. */
  private static long gatherBits(long word) {
    long bits = (word & 0x007F_007F_007F_007FL) | (word & 0x7F00_7F00_7F00_7F00L) >>> 1;
    bits = (bits & 0x0000_3FFF_0000_3FFFL) | (bits & 0x3FFF_0000_3FFF_0000L) >>> 2;
    return (bits & 0x0FFF_FFFFL) | (bits & 0x0FFF_FFFF_0000_0000L) >>> 4;
  }
}
