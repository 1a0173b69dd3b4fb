package io.isoproof.checker.graph;

import io.isoproof.checker.storage.MemoryPool;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToLongFunction;

/**
 * The predecessor lists of all vertices. A transaction's vertex is its rank, and auxiliary vertices
 * follow the last rank. The pipeline's thread grows the graph between phases.
 */
public final class DependencyGraph {
  private static final long HUGE_PAGE_BYTES = 2L << 20;

  private final int pageShift;
  private final MemoryPool memoryPool;
  private final List<GraphPage> pages = new ArrayList<>();
  private final Queue<LongArrayList> spareLists = new ConcurrentLinkedQueue<>();
  private final RankSet indeterminateRanks = new RankSet();
  private final RankSet observedRanks = new RankSet();
  private long transactionCount;

  /** Creates an empty graph with {@code 2^pageShift} vertices in a page, at most 65,536. */
  public DependencyGraph(int pageShift, MemoryPool memoryPool) {
    this.memoryPool = memoryPool;
    this.pageShift = pageShift;
  }

  public int getPageShift() {
    return pageShift;
  }

  public int getPageSize() {
    return 1 << pageShift;
  }

  public int getPageCount() {
    return pages.size();
  }

  public int getPageIndex(long vertex) {
    return (int) (vertex >>> pageShift);
  }

  public int getRow(long vertex) {
    return (int) vertex & (getPageSize() - 1);
  }

  public GraphPage getPage(int pageIndex) {
    return pages.get(pageIndex);
  }

  /** Accounts for a read or write of a page, whose columns may be in a scratch file. */
  public void recordAccess(GraphPage page) {
    memoryPool.recordAccess(page.getAdjacency().getByteCount());
  }

  /** Accounts for a read of one distant vertex, for which the kernel may map a huge page. */
  public void recordRandomAccess() {
    memoryPool.recordAccess(HUGE_PAGE_BYTES);
  }

  public long getTransactionCount() {
    return transactionCount;
  }

  public boolean isAuxiliary(long vertex) {
    return vertex >= transactionCount;
  }

  public RankSet getIndeterminateRanks() {
    return indeterminateRanks;
  }

  /** Returns the indeterminate transactions that a read shows to have committed. */
  public RankSet getObservedRanks() {
    return observedRanks;
  }

  /** Adds vertices without edges. No transaction may be added after an auxiliary vertex. */
  public void growTo(long newTransactionCount, long auxiliaryCount) {
    transactionCount = newTransactionCount;
    long vertexCount = transactionCount + auxiliaryCount;
    while ((long) pages.size() << pageShift < vertexCount) {
      pages.add(new GraphPage((long) pages.size() << pageShift, spareLists));
    }
    indeterminateRanks.ensureCapacity(vertexCount);
    observedRanks.ensureCapacity(vertexCount);
  }

  /** Queues the removal of one copy of an edge that was added and flushed. */
  public void removeEdge(long source, long target, int kind) {
    getPage(getPageIndex(target)).queueRemoval(PendingEdge.pack(getRow(target), source, kind));
  }

  /** Returns the pages in {@code [fromPage, toPage)} that have queued changes. */
  public List<GraphPage> listChangedPages(int fromPage, int toPage) {
    return pages.subList(fromPage, toPage).stream()
        .filter(page -> page.getPendingCount() > 0)
        .toList();
  }

  /** Returns the number of queued changes in the pages below {@code toPage}. */
  public long countPendingEdges(int toPage) {
    return pages.subList(0, toPage).stream().mapToLong(GraphPage::getPendingCount).sum();
  }

  public long sumOverPages(ToLongFunction<Adjacency> counter) {
    return pages.stream().map(GraphPage::getAdjacency).mapToLong(counter).sum();
  }
}
