package io.isoproof.checker.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.storage.MappedPageLimiter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void packedColumnReturnsValuesOfEveryWidth(long residentLimitBytes) {
    SplittableRandom random = new SplittableRandom(1);
    try (MemoryPool pool = new MemoryPool(residentLimitBytes, directory)) {
      PackedColumnWriter writer = new PackedColumnWriter(new BumpAllocator(pool));
      for (int width = 0; width <= Long.SIZE; width++) {
        long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
        long base = random.nextLong();
        long[] values = random.longs(150).map(value -> base + (value & mask)).toArray();

        PackedColumn column = writer.writeColumn(values, values.length);

        assertThat(IntStream.range(0, column.size()).mapToLong(column::get).toArray())
            .isEqualTo(values);
        long[] copy = new long[values.length + 1];
        column.copyValues(copy, 1);
        assertThat(copy).endsWith(values);
      }
    }
  }

  @Test
  void varintsKeepExtremeValues() {
    long[] values = {0, -1, 64, (1L << 55) - 1, 1L << 55, Long.MIN_VALUE, Long.MAX_VALUE};
    try (MemoryPool pool = new MemoryPool(Long.MAX_VALUE, directory)) {
      VarintWriter writer = new VarintWriter();
      writer.beginRecord(values.length);
      Arrays.stream(values).forEach(writer::writeSigned);
      VarintReader reader = new VarintReader();
      reader.setAddress(writer.storeRecord(new BumpAllocator(pool), 1));

      assertThat(LongStream.generate(reader::readSigned).limit(values.length).toArray())
          .isEqualTo(values);
    }
  }

  @Test
  void mapKeepsEntriesWhileItGrowsIntoScratchFiles() {
    Map<Long, Long> expected = new HashMap<>();
    Map<Long, Long> actual = new HashMap<>();
    try (MemoryPool pool = new MemoryPool(10_000, directory)) {
      OffHeapLongMap map = new OffHeapLongMap(pool, new MappedPageLimiter(0));
      for (long index = 0; index < 20_000; index++) {
        map.put((index % 15_000) << 40, index + 1);
        expected.put((index % 15_000) << 40, index + 1);
      }
      map.forEach(actual::put);

      assertThat(actual).isEqualTo(expected);
      assertThat(map.get(0)).isEqualTo(15_001);
      assertThat(map.get(1)).isEqualTo(OffHeapLongMap.ABSENT);
    }
  }

  @Test
  void groupedMapKeepsDenseAndSparseKeys() {
    Map<Long, Long> expected = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    try (MemoryPool pool = new MemoryPool(10_000, directory)) {
      GroupedLongMap map = new GroupedLongMap(pool, new MappedPageLimiter(0));
      for (int index = 0; index < 50_000; index++) {
        long key = random.nextLong(-2000, 2000) << random.nextInt(12);
        assertThat(map.get(key)).isEqualTo(expected.getOrDefault(key, OffHeapLongMap.ABSENT));
        expected.put(key, random.nextLong(1, 1L << 56));
        map.put(key, expected.get(key));
      }
    }
  }

  @Test
  void recycledRangesServeLaterAllocationsOfTheirSizeOnly() {
    try (MemoryPool pool = new MemoryPool(Long.MAX_VALUE, directory)) {
      BumpAllocator allocator = new BumpAllocator(pool);
      long first = allocator.allocateBytes(30);
      long second = allocator.allocateBytes(30);
      allocator.recycleRange(first, 30);
      allocator.recycleRange(second, 30);

      assertThat(allocator.allocateBytes(31)).isNotIn(first, second);
      assertThat(allocator.allocateBytes(30)).isEqualTo(second);
      assertThat(allocator.allocateBytes(30)).isEqualTo(first);
      assertThat(allocator.allocateBytes(30)).isNotIn(first, second);
    }
  }

  @Test
  void adjacentReleasedRangesAreMergedAndReusedOnce() {
    try (MemoryPool pool = new MemoryPool(Long.MAX_VALUE, directory)) {
      long address = pool.allocateExtent(20_000, 20_000).address();
      for (long offset : new long[] {0, 8_000, 16_000, 4_000}) {
        pool.releaseRange(address + offset, 4_000);
      }

      assertThat(pool.allocateExtent(4_001, 4_001)).isEqualTo(new Extent(address, 12_000));
      assertThat(pool.allocateExtent(1, 1)).isEqualTo(new Extent(address + 16_000, 4_000));
      assertThat(pool.allocateExtent(1, 1).byteCount()).isEqualTo(1);
    }
  }

  @Test
  void scratchMappingsHaveNoKernelReadAhead() throws IOException {
    try (MemoryPool pool = new MemoryPool(0, directory)) {
      String mappingStart = Long.toHexString(pool.allocateExtent(4096, 4096).address()) + "-";

      assertThat(
              Files.readAllLines(Path.of("/proc/self/smaps")).stream()
                  .dropWhile(line -> !line.startsWith(mappingStart))
                  .filter(line -> line.startsWith("VmFlags:"))
                  .findFirst()
                  .orElseThrow())
          .contains(" rr");
    }
  }

  @Test
  void releasedExtentIsReused() {
    try (MemoryPool pool = new MemoryPool(Long.MAX_VALUE, directory)) {
      Extent extent = pool.allocateExtent(8192, 8192);
      pool.releaseRange(extent.address(), extent.byteCount());

      assertThat(pool.allocateExtent(8193, 8193)).isNotEqualTo(extent);
      assertThat(pool.allocateExtent(100, 100)).isEqualTo(extent);
    }
  }
}
