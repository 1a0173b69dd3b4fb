package io.isoproof.history.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.history.HistoryFormatException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ColumnCodecTest {
  @Property(tries = 300)
  void columnsOfAnyWidthWithOutliersRoundTrip(
      @ForAll long seed,
      @ForAll @IntRange(max = 3_000) int count,
      @ForAll @IntRange(max = 63) int shift,
      @ForAll @IntRange(max = 3) int compressionLevel) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] values =
        random.longs(count).map(value -> value % 300 == 0 ? value : value >>> shift).toArray();
    ColumnWriter writer = new ColumnWriter(compressionLevel);
    writer.writeColumn(values, count);

    assertThat(createReader(writer, count).readColumn(count)).isEqualTo(values);
  }

  @Property(tries = 100)
  void intColumnAfterASkippedOneRoundTripsWithinItsBound(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 3_000) int count) {
    long[] values =
        new SplittableRandom(seed)
            .longs(count, 1, Integer.MAX_VALUE)
            .map(value -> value % 300 == 0 ? value : 1 + value % 999)
            .toArray();
    int maximum = (int) Arrays.stream(values).max().orElseThrow();
    ColumnWriter writer = new ColumnWriter(1);
    for (int copy = 0; copy < 3; copy++) {
      writer.writeColumn(values, count);
    }
    ColumnReader reader = createReader(writer, count);

    reader.skipColumn();

    assertThat(
            Arrays.stream(reader.readIntColumn(count, new int[count], "value", maximum))
                .asLongStream()
                .toArray())
        .isEqualTo(values);
    assertThatThrownBy(() -> reader.readIntColumn(count, new int[count], "value", maximum - 1))
        .hasMessageContaining("value is " + maximum);
  }

  @Property(tries = 300)
  void varintsRoundTrip(@ForAll long value) {
    ByteWriter writer = new ByteWriter();
    writer.writeSigned(value);
    writer.writeUnsigned(value);
    ByteReader reader = ByteReader.ofChecksummed(writer.toChecksummedArray());

    assertThat(List.of(reader.readSigned(), reader.readUnsigned())).containsOnly(value);
    assertThat(reader.getRemaining()).isZero();
  }

  @Test
  void oneOutlierAddsNoPlane() {
    long[] values = new SplittableRandom(1).longs(10_000, 0, 256).toArray();
    values[77] = Long.MAX_VALUE;
    ColumnWriter writer = new ColumnWriter(ColumnWriter.NO_COMPRESSION);
    writer.writeColumn(values, values.length);

    assertThat(writer.toChecksummedArray().length).isLessThan(10_030);
  }

  @Test
  void refusesACountAboveTheLimit() {
    ColumnWriter writer = new ColumnWriter(1);
    writer.writeCount(Integer.MAX_VALUE);

    assertThatThrownBy(() -> createReader(writer, 100).readCount("key count"))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessage("key count is 2147483647, but the limit is 100");
  }

  @Test
  void refusesMalformedUtf8ButKeepsARealReplacementCharacter() {
    ByteWriter writer = new ByteWriter();
    String replacementCharacter = Character.toString(0xFFFD);
    writer.writeString(replacementCharacter);
    writer.writeBytes(new byte[] {1, (byte) 0xFF});
    ByteReader reader = ByteReader.ofChecksummed(writer.toChecksummedArray());

    assertThat(reader.readString()).isEqualTo(replacementCharacter);
    assertThatThrownBy(reader::readString).hasMessageContaining("malformed UTF-8");
  }

  private static ColumnReader createReader(ColumnWriter writer, int maxCount) {
    return new ColumnReader(ByteReader.ofChecksummed(writer.toChecksummedArray()), maxCount);
  }
}
