package io.isoproof.checker.inference.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionOrderCodecTest {
  @TempDir Path directory;

  @Test
  void restoresValuesWithAnyPatternOfUnusedBits() {
    SplittableRandom random = new SplittableRandom(1);
    for (int lowWidth = 0; lowWidth < Long.SIZE; lowWidth++) {
      for (int highStart = lowWidth; highStart < Long.SIZE; highStart++) {
        for (long limit : new long[] {-1L, -1L >>> random.nextInt(Long.SIZE)}) {
          long mask = (((1L << lowWidth) - 1) | (-1L << highStart)) & limit;
          assertRoundTrip(random.longs(random.nextInt(20)).map(value -> value & mask).toArray());
        }
      }
    }
  }

  @Test
  void storesAValueOfEightStreamsInOneByte() {
    long[] values =
        LongStream.range(0, 64).map(index -> (1 + index / 8) * 64 + index % 8).toArray();

    assertThat(assertRoundTrip(values)).isLessThanOrEqualTo(values.length + 3);
  }

  /** Returns the length of the record in bytes. */
  private long assertRoundTrip(long[] values) {
    VarintWriter writer = new VarintWriter();
    VarintReader reader = new VarintReader();
    VersionOrderCodec codec = new VersionOrderCodec(writer, reader);
    try (MemoryPool pool = new MemoryPool(1 << 20, directory)) {
      writer.beginRecord(values.length + 1);
      codec.writeValues(values, values.length);
      long address = writer.storeRecord(new BumpAllocator(pool), 1);
      reader.setAddress(address);
      assertThat(Arrays.copyOf(codec.readValues(values.length), values.length)).isEqualTo(values);
      return reader.getAddress() - address;
    }
  }
}
