package io.isoproof.checker.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.storage.MappedPageLimiter;
import io.isoproof.history.storage.MappedPageLimiter.Retention;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MappedPageLimiterTest {
  private static final long LIMIT_BYTES = 64L << 20;
  private static final long TOTAL_BYTES = 3 * LIMIT_BYTES;
  private static final long EXTENT_BYTES = 1L << 20;

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource(names = {"UNLOAD_FIRST", "UNLOAD_LAST"})
  void residentPagesStayWithinTheLimitAndKeepTheirContents(Retention retention) {
    assertThat(measurePeakGrowth(retention)).isLessThan(LIMIT_BYTES);
  }

  @Test
  void keptPagesStayResident() {
    assertThat(measurePeakGrowth(Retention.KEEP)).isGreaterThan(LIMIT_BYTES);
  }

  private long measurePeakGrowth(Retention retention) {
    MappedPageLimiter limiter = new MappedPageLimiter(LIMIT_BYTES);
    long initialBytes = MappedPageLimiter.measureFileBackedBytes();
    long peakBytes = 0;
    List<Long> addresses = new ArrayList<>();
    try (MemoryPool pool =
        new MemoryPool(0, directory, mapping -> limiter.addMapping(mapping, retention))) {
      while (addresses.size() * EXTENT_BYTES < TOTAL_BYTES) {
        long address = pool.allocateExtent(EXTENT_BYTES, EXTENT_BYTES).address();
        NativeMemory.clearBytes(address, EXTENT_BYTES);
        NativeMemory.putLong(address, address);
        addresses.add(address);
        peakBytes = Math.max(peakBytes, MappedPageLimiter.measureFileBackedBytes());
        limiter.limitMappedPages();
      }
      assertThat(addresses).allMatch(address -> NativeMemory.getLong(address) == address);
    }
    return peakBytes - initialBytes;
  }
}
