package io.isoproof.checker.inference.archive;

import io.isoproof.checker.inference.grouping.BlockGrouper;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.Storage;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the summaries of each key partition together, so that a partition's task maps only its own
 * share of the scratch files. The thread that modifies a partition owns its allocators.
 */
public final class ArchiveAllocators {
  private final Storage storage;
  private final List<BumpAllocator> summaryAllocators;
  private final List<BumpAllocator> temporaryAllocators;

  public ArchiveAllocators(Storage storage, int partitionCount) {
    this.storage = storage;
    summaryAllocators = createAllocators(storage, partitionCount);
    temporaryAllocators = createAllocators(storage, partitionCount);
  }

  BumpAllocator getSummaryAllocator(long key, boolean isTemporary) {
    List<BumpAllocator> allocators = isTemporary ? temporaryAllocators : summaryAllocators;
    return allocators.get(BlockGrouper.findPartition(key, allocators.size()));
  }

  /** Returns a new log for the details that one thread writes. */
  BumpAllocator createDetailsAllocator() {
    return new BumpAllocator(storage.bulkPool());
  }

  private static List<BumpAllocator> createAllocators(Storage storage, int count) {
    return Stream.generate(() -> new BumpAllocator(storage.summaryPool())).limit(count).toList();
  }
}
