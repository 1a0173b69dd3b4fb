package io.isoproof.history.codec;

import io.isoproof.history.HistoryFormatException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Encodes a short column as a base, a mask of the bits in which the values' differences from the
 * base are ever set, and those bits of each difference. A value takes at least one bit, so the
 * input's length bounds every count. A single value is only its base, and an empty column takes no
 * bytes.
 */
public final class PackedColumns {
  /** A wider value that starts inside a byte would not fit one load, so it takes all 64 bits. */
  private static final int MAX_UNALIGNED_WIDTH = Long.SIZE - Byte.SIZE;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedColumns() {}

  public static void writeColumn(ByteWriter writer, LongArrayList column) {
    if (column.size() == 1) {
      writer.writeSigned(column.getLong(0));
    } else if (column.size() > 1) {
      writePackedValues(writer, column.elements(), column.size());
    }
  }

  private static void writePackedValues(ByteWriter writer, long[] values, int count) {
    long minimum = Long.MAX_VALUE;
    long commonBits = -1;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      commonBits &= values[index];
    }
    // The minimum suits counters and stamps, and the common bits suit values made of bit fields.
    long minimumMask = computeMask(values, count, minimum);
    long commonMask = computeMask(values, count, commonBits);
    boolean usesMinimum = Long.bitCount(minimumMask) < Long.bitCount(commonMask);
    long base = usesMinimum ? minimum : commonBits;
    long mask = usesMinimum ? minimumMask : commonMask;
    writer.writeSigned(base);
    writer.writeUnsigned(mask);
    writeDifferences(writer, values, count, base, mask);
  }

  /**
   * Replaces the contents of {@code column} by {@code count} values.
   *
   * @throws HistoryFormatException if the input is malformed
   */
  public static void readColumn(ByteReader reader, int count, LongArrayList column) {
    column.clear();
    if (count == 1) {
      column.add(reader.readSigned());
    } else if (count > 1) {
      readPackedValues(reader, count, column);
    }
  }

  private static void readPackedValues(ByteReader reader, int count, LongArrayList column) {
    long base = reader.readSigned();
    long mask = reader.readUnsigned();
    if (mask != normalizeMask(mask)) {
      throw new HistoryFormatException("invalid column mask 0x" + Long.toHexString(mask));
    }
    int width = Long.bitCount(mask);
    long byteCount = Math.ceilDiv((long) count * width, Byte.SIZE);
    long bitOffset = (long) reader.getPosition() * Byte.SIZE;
    reader.skipBytes(
        (int) ByteReader.checkBound("column length", byteCount, reader.getRemaining()));
    column.size(count);
    long[] values = column.elements();
    byte[] input = reader.getBytes();
    byte[] bytes = input.length < Long.BYTES ? Arrays.copyOf(input, Long.BYTES) : input;
    int shift = Long.numberOfTrailingZeros(mask);
    boolean isContiguous = isContiguous(mask);
    int lastWordOffset = bytes.length - Long.BYTES;
    for (int index = 0; index < count; index++, bitOffset += width) {
      int offset = Math.min((int) (bitOffset >>> 3), lastWordOffset);
      long word = (long) WORDS.get(bytes, offset);
      long bits = word >>> ((int) bitOffset - (offset << 3));
      values[index] = base + (isContiguous ? bits << shift & mask : Long.expand(bits, mask));
    }
  }

  /** As {@link #readColumn}, but refuses a value outside {@code [0, maximum]}. */
  public static void readBoundedColumn(
      ByteReader reader, int count, LongArrayList column, String name, long maximum) {
    readColumn(reader, count, column);
    long[] values = column.elements();
    for (int index = 0; index < count; index++) {
      ByteReader.checkBound(name, values[index], maximum);
    }
  }

  private static long computeMask(long[] values, int count, long base) {
    long mask = 0;
    for (int index = 0; index < count; index++) {
      mask |= values[index] - base;
    }
    return normalizeMask(mask);
  }

  /** A shift then replaces the operations that are fast only with C2 and with BMI2. */
  private static boolean isContiguous(long mask) {
    return ((mask + Long.lowestOneBit(mask)) & mask) == 0;
  }

  private static long normalizeMask(long mask) {
    if (mask == 0) {
      return 1;
    }
    return Long.bitCount(mask) > MAX_UNALIGNED_WIDTH ? -1 : mask;
  }

  private static void writeDifferences(
      ByteWriter writer, long[] values, int count, long base, long mask) {
    int width = Long.bitCount(mask);
    int shift = Long.numberOfTrailingZeros(mask);
    boolean isContiguous = isContiguous(mask);
    long word = 0;
    int bitCount = 0;
    for (int index = 0; index < count; index++) {
      long difference = values[index] - base;
      long bits = isContiguous ? difference >>> shift : Long.compress(difference, mask);
      word |= bits << bitCount;
      bitCount += width;
      if (bitCount >= Long.SIZE) {
        writeLowBytes(writer, word, Long.BYTES);
        bitCount -= Long.SIZE;
        word = bitCount == 0 ? 0 : bits >>> (width - bitCount);
      }
    }
    writeLowBytes(writer, word, Math.ceilDiv(bitCount, Byte.SIZE));
  }

  private static void writeLowBytes(ByteWriter writer, long word, int byteCount) {
    WORDS.set(writer.reserveBytes(Long.BYTES), writer.getSize(), word);
    writer.skipBytes(byteCount);
  }
}
