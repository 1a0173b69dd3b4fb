package io.isoproof.history.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.history.HistoryFormatException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedColumnsTest {
  @Test
  void everyWidthAndCountRoundTripsAtTheEndOfAnArray() {
    SplittableRandom random = new SplittableRandom(1);
    for (int width = 0; width <= Long.SIZE; width++) {
      for (int count = 0; count < 70; count++) {
        long mask = Long.rotateLeft(width == 0 ? 0 : -1L >>> -width, random.nextInt(Long.SIZE));
        long base = random.nextBoolean() ? random.nextLong() : 0;
        assertRoundTrip(random.longs(count).map(value -> base + (value & mask)));
      }
    }
  }

  @Test
  void valuesMadeOfBitFieldsTakeOnlyTheBitsThatVary() {
    // Counters below 16, and the streams 0 to 3 of which 0 is absent for the lowest counter.
    LongStream values = LongStream.range(1, 801).map(index -> index / 4 % 16 * 64 + index % 4);

    assertThat(assertRoundTrip(values.filter(value -> value != 0))).isLessThan(800 * 6 / 8 + 4);
  }

  @Test
  void counterThatPassesAPowerOfTwoTakesTheBitsOfItsRange() {
    assertThat(assertRoundTrip(LongStream.range((1L << 40) - 128, (1L << 40) + 128)))
        .isLessThan(256 + 10);
  }

  @Test
  void refusesACountThatTheInputCannotHoldBeforeAllocating() {
    ByteReader reader = new ByteReader(new byte[] {0, 1, 0, 0, 0, 0, 0, 0}, 0, 8);

    assertThatThrownBy(
            () -> PackedColumns.readColumn(reader, Integer.MAX_VALUE, new LongArrayList()))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessage("column length is 268435456, but the limit is 6");
  }

  @Test
  void refusesAnEmptyMask() {
    ByteReader reader = new ByteReader(new byte[8], 0, 8);

    assertThatThrownBy(() -> PackedColumns.readColumn(reader, 2, new LongArrayList()))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessage("invalid column mask 0x0");
  }

  /** Returns the length of the encoding. */
  private static int assertRoundTrip(LongStream values) {
    LongArrayList expected = LongArrayList.toList(values);
    ByteWriter writer = new ByteWriter();
    PackedColumns.writeColumn(writer, expected);
    ByteReader reader = new ByteReader(writer.toByteArray(), 0, writer.getSize());
    LongArrayList actual = LongArrayList.of(7, 7);
    PackedColumns.readColumn(reader, expected.size(), actual);
    reader.requireEnd();
    assertThat(actual.toLongArray()).isEqualTo(expected.toLongArray());
    return writer.getSize();
  }
}
