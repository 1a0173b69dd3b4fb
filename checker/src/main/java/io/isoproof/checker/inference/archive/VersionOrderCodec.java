package io.isoproof.checker.inference.archive;

import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Packs the values of a version order, several to an integer of a record. It leaves out the high
 * bits and the lowest run of bits that are zero in every value. The workload's values have such a
 * run between their stream and their counter. One thread owns an instance.
 */
final class VersionOrderCodec {
  /** The most bits that a variable-length integer holds in 8 bytes. */
  private static final int WORD_BITS = 56;

  private static final int LAYOUT_FIELD_BITS = 6;
  private static final int LAYOUT_FIELD_MASK = (1 << LAYOUT_FIELD_BITS) - 1;

  private final VarintWriter writer;
  private final VarintReader reader;
  private long[] decodedValues = LongArrays.EMPTY_ARRAY;

  VersionOrderCodec(VarintWriter writer, VarintReader reader) {
    this.writer = writer;
    this.reader = reader;
  }

  /** Writes {@code values[0, length)} as at most {@code length + 1} integers. */
  void writeValues(long[] values, int length) {
    long usedBits = 1;
    for (int index = 0; index < length; index++) {
      usedBits |= values[index];
    }
    int lowWidth = Math.min(Long.numberOfTrailingZeros(~usedBits), Long.SIZE - 1);
    int gapWidth = Long.numberOfTrailingZeros(usedBits >>> lowWidth) % Long.SIZE;
    int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits) - gapWidth;
    writer.writeUnsigned(
        (gapWidth << LAYOUT_FIELD_BITS | lowWidth) << LAYOUT_FIELD_BITS | (width - 1));
    long lowMask = (1L << lowWidth) - 1;
    for (int index = 0; index < length; ) {
      long word = 0;
      int shift = 0;
      do {
        long value = values[index++];
        word |= ((value & lowMask) | ((value >>> gapWidth) & ~lowMask)) << shift;
        shift += width;
      } while (index < length && shift + width <= WORD_BITS);
      writer.writeUnsigned(word);
    }
  }

  /** Reads {@code length} values into an array that the next call reuses. */
  long[] readValues(int length) {
    decodedValues = LongArrays.grow(decodedValues, length, 0);
    long[] values = decodedValues;
    int layout = reader.readCount();
    int width = (layout & LAYOUT_FIELD_MASK) + 1;
    long lowMask = (1L << ((layout >>> LAYOUT_FIELD_BITS) & LAYOUT_FIELD_MASK)) - 1;
    long highMask = (-1L >>> -width) & ~lowMask;
    int gapWidth = layout >>> (2 * LAYOUT_FIELD_BITS);
    for (int index = 0; index < length; ) {
      long word = reader.readUnsigned();
      int shift = 0;
      do {
        long bits = word >>> shift;
        values[index++] = (bits & lowMask) | (bits & highMask) << gapWidth;
        shift += width;
      } while (index < length && shift + width <= WORD_BITS);
    }
    return values;
  }
}
