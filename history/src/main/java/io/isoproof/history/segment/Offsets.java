package io.isoproof.history.segment;

import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.codec.ColumnWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Converts a column of group sizes into the offsets of the groups. */
final class Offsets {
  private Offsets() {}

  /** Reads {@code groupCount} sizes that must sum to {@code total}; returns their prefix sums. */
  static int[] readOffsets(ColumnReader columns, int groupCount, int total) {
    long[] sizes = columns.readColumn(groupCount);
    int[] offsets = new int[groupCount + 1];
    for (int group = 0; group < groupCount; group++) {
      int size = (int) ByteReader.checkBound("group size", sizes[group], total - offsets[group]);
      offsets[group + 1] = offsets[group] + size;
    }
    ByteReader.checkBound("item count", total, offsets[groupCount]);
    return offsets;
  }

  /** Writes the sum of {@code sizes} as a count, and then the sizes. */
  static void writeSizes(ColumnWriter columns, IntStream sizes) {
    long[] column = sizes.asLongStream().toArray();
    columns.writeCount(Math.toIntExact(Arrays.stream(column).sum()));
    columns.writeColumn(column, column.length);
  }
}
