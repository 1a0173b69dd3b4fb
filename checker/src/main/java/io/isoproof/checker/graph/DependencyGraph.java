package io.isoproof.checker.graph;

import io.isoproof.checker.storage.ReadAhead;
import io.isoproof.history.storage.MappedPageLimiter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;

/**
 * The predecessor lists of all vertices. A transaction's vertex is its rank, and auxiliary vertices
 * follow the last rank. The pipeline's thread grows the graph between phases.
 */
public final class DependencyGraph {

  private final int pageShift;
  private final MappedPageLimiter pageLimiter;
  private final ReadAhead readAhead;
  private final List<GraphPage> pages = new ArrayList<>();
  private final Queue<long[]> spareChunks = new ConcurrentLinkedQueue<>();
  private final LongAdder pendingEdgeCount = new LongAdder();

  /** By base vertex, a superset of the pages with queued or deferred changes. */
  private final NavigableMap<Long, GraphPage> changedPages = new ConcurrentSkipListMap<>();

  private final RankSet indeterminateRanks = new RankSet();
  private final SweepKinds sweepKinds = new SweepKinds();
  private final ClusterMap clusters = new ClusterMap();
  private final RankSet observedRanks = new RankSet();
  private final RankSet sweptRanks = new RankSet();
  private final RankSet guessedRanks = new RankSet();
  private long transactionCount;
  private boolean assumesCommittedReads;
  private volatile boolean hasMissingRows;

  /** Creates an empty graph with {@code 2^pageShift} vertices in a page, at most 65,536. */
  public DependencyGraph(int pageShift, MappedPageLimiter pageLimiter, ReadAhead readAhead) {
    this.readAhead = readAhead;
    this.pageLimiter = pageLimiter;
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

  /** Passes each published edge into {@code vertex} to {@code sink}, in an unspecified order. */
  public void visitPredecessors(long vertex, EdgeSink sink) {
    for (Adjacency adjacency : getPage(getPageIndex(vertex)).getParts()) {
      int end = adjacency.getFirstEdge(getRow(vertex) + 1);
      for (int index = adjacency.getFirstEdge(getRow(vertex)); index < end; index++) {
        long edge = adjacency.edges().get(index);
        sink.acceptEdge(Adjacency.getSource(edge, vertex), vertex, Adjacency.getKind(edge));
      }
    }
  }

  public long countPredecessors(long vertex) {
    int row = getRow(vertex);
    return getPage(getPageIndex(vertex)).getParts().stream()
        .mapToLong(part -> part.getFirstEdge(row + 1) - part.getFirstEdge(row))
        .sum();
  }

  /** A task that reads many pages calls this for each, as they may be in scratch files. */
  public void limitMappedPages() {
    pageLimiter.limitMappedPages();
  }

  public ReadAhead getReadAhead() {
    return readAhead;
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

  public ClusterMap getClusters() {
    return clusters;
  }

  public SweepKinds getSweepKinds() {
    return sweepKinds;
  }

  /** Returns the indeterminate transactions that a read shows to have committed. */
  public RankSet getObservedRanks() {
    return observedRanks;
  }

  /**
   * Returns the indeterminate transactions of which the final sweep is known to have read an
   * append.
   */
  public RankSet getSweptRanks() {
    return sweptRanks;
  }

  /**
   * Returns the writers whose order on some key was predicted before any read showed it. Until the
   * history is finished, a cycle through one may not exist.
   */
  public RankSet getGuessedRanks() {
    return guessedRanks;
  }

  /** Returns whether a vertex with edges could have been rolled back, if reads are dirty. */
  public boolean mayHaveAborted(long vertex) {
    return indeterminateRanks.contains(vertex)
        && !sweptRanks.contains(vertex)
        && !assumesCommittedReads;
  }

  /** Between phases, makes {@link #mayHaveAborted} false for every vertex. */
  public void assumeCommittedReads() {
    assumesCommittedReads = true;
  }

  /** Returns false if the graph can have no predicate edge so far. */
  public boolean hasMissingRows() {
    return hasMissingRows;
  }

  /** Any thread calls this before it adds a predicate edge. */
  public void noteMissingRow() {
    if (!hasMissingRows) {
      hasMissingRows = true;
    }
  }

  /** Adds vertices without edges. No transaction may be added after an auxiliary vertex. */
  public void growTo(long newTransactionCount, long auxiliaryCount) {
    transactionCount = newTransactionCount;
    long vertexCount = transactionCount + auxiliaryCount;
    while ((long) pages.size() << pageShift < vertexCount) {
      pages.add(
          new GraphPage(
              (long) pages.size() << pageShift, spareChunks, pendingEdgeCount, changedPages));
    }
    indeterminateRanks.ensureCapacity(vertexCount);
    sweepKinds.ensureCapacity(vertexCount);
    observedRanks.ensureCapacity(vertexCount);
    sweptRanks.ensureCapacity(vertexCount);
    guessedRanks.ensureCapacity(vertexCount);
  }

  /** Queues the removal of one copy of an edge that was added and flushed. */
  public void removeEdge(long source, long target, int kind) {
    getPage(getPageIndex(target)).queueRemoval(PendingEdge.pack(getRow(target), source, kind));
  }

  /**
   * Between phases, returns the pages in {@code [fromPage, toPage)} that have queued or deferred
   * changes.
   */
  public List<GraphPage> listChangedPages(int fromPage, int toPage) {
    Collection<GraphPage> candidates =
        changedPages.subMap((long) fromPage << pageShift, (long) toPage << pageShift).values();
    candidates.removeIf(page -> page.getPendingCount() == 0 && page.deferredChanges == null);
    return List.copyOf(candidates);
  }

  /** Returns a concurrent view of a superset of the pages with queued changes, oldest first. */
  Collection<GraphPage> getChangedPages() {
    return changedPages.values();
  }

  /** Returns the number of queued changes in all pages, in constant time. */
  public long getPendingEdgeCount() {
    return pendingEdgeCount.sum();
  }

  /** Returns the number of queued changes in the pages {@code [fromPage, toPage)}. */
  public long countPendingEdges(int fromPage, int toPage) {
    return pages.subList(fromPage, toPage).stream().mapToLong(GraphPage::getPendingCount).sum();
  }

  /** Drops the buffers that wait for the edges of further full pages. */
  public void releaseSpareChunks() {
    spareChunks.clear();
  }

  public long sumOverPages(ToLongFunction<Adjacency> counter) {
    return pages.stream().flatMap(page -> page.getParts().stream()).mapToLong(counter).sum();
  }
}
