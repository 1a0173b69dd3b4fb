package io.isoproof.checker.inference;

import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.Storage;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the archived records of each key partition together, so that a partition's task maps only
 * its own share of the scratch files. The thread that modifies a partition owns its allocators.
 */
final class ArchiveAllocators {
  private final List<BumpAllocator> summaryAllocators;
  private final List<BumpAllocator> bulkAllocators;

  ArchiveAllocators(Storage storage, int partitionCount) {
    summaryAllocators = createAllocators(storage.summaryPool(), partitionCount);
    bulkAllocators = createAllocators(storage.bulkPool(), partitionCount);
  }

  BumpAllocator getSummaryAllocator(long key) {
    return selectAllocator(summaryAllocators, key);
  }

  /** Details that will be read again stay with the summaries. */
  BumpAllocator getDetailsAllocator(long key, boolean needsFinishing) {
    return selectAllocator(needsFinishing ? summaryAllocators : bulkAllocators, key);
  }

  private static List<BumpAllocator> createAllocators(MemoryPool pool, int count) {
    return Stream.generate(() -> new BumpAllocator(pool)).limit(count).toList();
  }

  private static BumpAllocator selectAllocator(List<BumpAllocator> allocators, long key) {
    return allocators.get(BlockGrouper.findPartition(key, allocators.size()));
  }
}
