package io.isoproof.databases.reference.protocol;

import io.netty.buffer.ByteBuf;

/** Unsigned LEB128 integers in Netty buffers. */
public final class Varints {
  public static final int MAX_LENGTH = 10;

  private Varints() {}

  public static void writeLong(ByteBuf output, long value) {
    long remainingBits = value;
    for (; remainingBits >>> 7 != 0; remainingBits >>>= 7) {
      output.writeByte((int) remainingBits | 0x80);
    }
    output.writeByte((int) remainingBits);
  }

  public static long readLong(ByteBuf input) {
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
}
