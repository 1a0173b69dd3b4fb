package io.isoproof.checker.inference.archive;

import io.isoproof.checker.inference.grouping.BlockGrouper;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.Storage;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Keeps the summaries of each key partition together, so that a partition's task maps only its own
 * share of the scratch files. The thread that modifies a partition owns its allocators.
 */
public final class ArchiveAllocators {
  private final Storage storage;
  private final Map<RecordPlacement, List<BumpAllocator>> allocatorsByPlacement =
      new EnumMap<>(RecordPlacement.class);

  public ArchiveAllocators(Storage storage, int partitionCount) {
    this.storage = storage;
    for (RecordPlacement placement : RecordPlacement.values()) {
      MemoryPool pool =
          placement == RecordPlacement.WORK_LIST ? storage.workListPool() : storage.summaryPool();
      allocatorsByPlacement.put(
          placement, Stream.generate(() -> new BumpAllocator(pool)).limit(partitionCount).toList());
    }
  }

  BumpAllocator getSummaryAllocator(long key, RecordPlacement placement) {
    List<BumpAllocator> allocators = Objects.requireNonNull(allocatorsByPlacement.get(placement));
    return allocators.get(BlockGrouper.findPartition(key, allocators.size()));
  }

  /** Returns a new log for the details that one thread writes. */
  BumpAllocator createDetailsAllocator() {
    return new BumpAllocator(storage.bulkPool());
  }
}
