package io.isoproof.checker.storage;

/**
 * The off-heap memory of one check. Any thread may use an instance.
 *
 * @param summaryPool for data with random access, which is slow once it spills
 * @param bulkPool for data that is written once and read in order or rarely
 */
public record Storage(MemoryPool summaryPool, MemoryPool bulkPool, MappedPageLimiter pageLimiter)
    implements AutoCloseable {

  @Override
  public void close() {
    summaryPool.close();
    bulkPool.close();
  }
}
