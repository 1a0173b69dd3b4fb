package io.isoproof.checker.storage;

import io.isoproof.history.storage.MappedPageLimiter;

/**
 * The off-heap memory of one check. Any thread may use an instance.
 *
 * @param indexPool for data with random writes, each of which dirties a page once it spills
 * @param summaryPool for data with random reads, which is slow once it spills
 * @param workListPool for the little data that the end of a history reads
 * @param bulkPool for data that is written once and read in order or rarely
 */
public record Storage(
    MemoryPool indexPool,
    MemoryPool summaryPool,
    MemoryPool workListPool,
    MemoryPool bulkPool,
    MappedPageLimiter pageLimiter,
    ReadAhead readAhead)
    implements AutoCloseable {

  @Override
  public void close() {
    indexPool.close();
    summaryPool.close();
    workListPool.close();
    bulkPool.close();
  }
}
