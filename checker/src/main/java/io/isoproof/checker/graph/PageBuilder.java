package io.isoproof.checker.graph;

import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.checker.storage.PackedColumnWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Applies a page's queued changes by writing a new {@link Adjacency}. One thread owns an instance.
 */
public final class PageBuilder {
  /** Buffers for more edges are not kept. */
  private static final int MAX_RETAINED_EDGES = 1 << 20;

  private static final int MAX_DEFERRAL_COUNT = 8;

  private final DependencyGraph graph;
  private final PackedColumnWriter columnWriter;
  private final int minDistantEdgeCount;
  private LongArrayList edges = new LongArrayList();
  private final LongArrayList drainedEdges = new LongArrayList();
  private int[] offsets = IntArrays.EMPTY_ARRAY;
  private final RootFinder rootFinder;
  private long[] values = LongArrays.EMPTY_ARRAY;
  private int rowCount;

  public PageBuilder(
      DependencyGraph graph, PackedColumnWriter columnWriter, int minDistantEdgeCount) {
    this.graph = graph;
    this.columnWriter = columnWriter;
    rootFinder = new RootFinder(graph);
    this.minDistantEdgeCount = minDistantEdgeCount;
  }

  /** Leaves the page and its version as they are if the queued changes cancel each other. */
  public void buildPage(GraphPage page) {
    page.buildLock.lock();
    try {
      applyChanges(page);
    } finally {
      page.buildLock.unlock();
    }
  }

  /** If more than {@code maxEdgeCount} changes are queued in all pages, offloads half of them. */
  public void limitQueuedChanges(long maxEdgeCount) {
    if (graph.getPendingEdgeCount() > maxEdgeCount) {
      for (GraphPage page : graph.getChangedPages()) {
        if (graph.getPendingEdgeCount() <= maxEdgeCount / 2) {
          return;
        }
        offloadChanges(page);
        graph.limitMappedPages();
      }
    }
  }

  /** Moves the queued changes of a page that has never been built off-heap. */
  public void deferChanges(GraphPage page) {
    page.buildLock.lock();
    try {
      if (page.countStoredEdges() == 0) {
        storeChanges(page);
      }
    } finally {
      page.buildLock.unlock();
    }
  }

  private void storeChanges(GraphPage page) {
    GraphPage.Changes changes = drainChanges(page);
    page.deferredChanges =
        DeferredChanges.storeChanges(changes, page.deferredChanges, columnWriter);
  }

  private GraphPage.Changes drainChanges(GraphPage page) {
    boolean fitsBuffer = page.countStoredEdges() + page.getPendingCount() <= MAX_RETAINED_EDGES;
    return page.drainChanges(fitsBuffer ? drainedEdges : new LongArrayList());
  }

  private void applyChanges(GraphPage page) {
    GraphPage.Changes changes = drainChanges(page);
    if (page.deferredChanges != null) {
      page.deferredChanges.moveTo(changes, columnWriter, graph.getReadAhead());
      page.deferredChanges = null;
    }
    Long2IntOpenHashMap removalCounts = new Long2IntOpenHashMap();
    changes.removals().forEach((long edge) -> removalCounts.addTo(edge, 1));
    edges = changes.additions();
    applyRemovals(removalCounts);
    if (edges.isEmpty() && removalCounts.isEmpty()) {
      return;
    }
    List<Adjacency> oldParts = page.getParts();
    page.replaceParts(oldParts.size(), writeParts(page.getBaseVertex(), oldParts, removalCounts));
    if (values.length > MAX_RETAINED_EDGES) {
      values = LongArrays.EMPTY_ARRAY;
      offsets = IntArrays.EMPTY_ARRAY;
      columnWriter.releaseBuffer();
    }
    edges = new LongArrayList();
  }

  /** Unlike {@link #buildPage}, this may run while other threads build the same page. */
  void addDistantPart(GraphPage page, LongArrayList distantEdges) {
    edges = distantEdges;
    page.addDistantPart(writeAdjacency(page.getBaseVertex()));
  }

  /**
   * Frees the heap of a page's queued changes, if possible without the cost of a rebuild. Does
   * nothing while another thread builds the page.
   */
  public void offloadChanges(GraphPage page) {
    if (page.getPendingCount() == 0 || !page.buildLock.tryLock()) {
      return;
    }
    try {
      DeferredChanges deferred = page.deferredChanges;
      if (page.getPendingCount() > page.countStoredEdges() / 2
          || (deferred != null && deferred.depth() >= MAX_DEFERRAL_COUNT)) {
        applyChanges(page);
      } else {
        storeChanges(page);
      }
    } finally {
      page.buildLock.unlock();
    }
  }

  private List<Adjacency> writeParts(
      long baseVertex, List<Adjacency> oldParts, Long2IntOpenHashMap removalCounts) {
    List<Adjacency> parts = new ArrayList<>(oldParts);
    unpackAndRelease(parts.getFirst(), baseVertex);
    applyRemovals(removalCounts);
    LongArrayList distantEdges = extractDistantEdges(baseVertex);
    parts.set(0, writeAdjacency(baseVertex));
    for (int index = 1; index < parts.size() && !removalCounts.isEmpty(); index++) {
      if (hasEdgesInRows(parts.get(index), removalCounts.keySet())) {
        edges.clear();
        unpackAndRelease(parts.get(index), baseVertex);
        applyRemovals(removalCounts);
        parts.set(index, writeAdjacency(baseVertex));
      }
    }
    if (!distantEdges.isEmpty()) {
      edges = distantEdges;
      parts.add(writeAdjacency(baseVertex));
    }
    return parts;
  }

  /** Takes the edges from ok transactions in earlier pages, if there are enough of them. */
  private LongArrayList extractDistantEdges(long baseVertex) {
    if (edges.size() < minDistantEdgeCount) {
      return new LongArrayList();
    }
    RankSet indeterminateRanks = graph.getIndeterminateRanks();
    long[] pending = edges.elements();
    int nearCount = 0;
    for (int index = 0; index < edges.size(); index++) {
      long source = PendingEdge.getSource(pending[index]);
      if (source >= baseVertex || indeterminateRanks.contains(source)) {
        LongArrays.swap(pending, index, nearCount++);
      }
    }
    if (edges.size() - nearCount < minDistantEdgeCount) {
      return new LongArrayList();
    }
    LongArrayList distantEdges = new LongArrayList(pending, nearCount, edges.size() - nearCount);
    edges.size(nearCount);
    return distantEdges;
  }

  private static boolean hasEdgesInRows(Adjacency part, LongSet pendingEdges) {
    return pendingEdges
        .longStream()
        .mapToInt(PendingEdge::getRow)
        .anyMatch(row -> part.getFirstEdge(row) < part.getFirstEdge(row + 1));
  }

  private Adjacency writeAdjacency(long baseVertex) {
    countEdgesByRow();
    accumulateOffsets();
    PackedColumn offsetColumn = columnWriter.writeColumn(values, rowCount + 1);
    int dependencyCount = sortEdgesByRow(baseVertex);
    PackedColumn edgeColumn = columnWriter.writeColumn(values, edges.size());
    IndeterminateSources sources =
        IndeterminateSources.scanRows(
            graph.getIndeterminateRanks(), baseVertex, rowCount, offsets, values);
    int staleReadCount = rootFinder.classifyRows(baseVertex, rowCount, edges, offsets, values);
    PackedColumn rootColumn = columnWriter.writeColumn(values, rootFinder.listRoots(values));
    return new Adjacency(
        offsetColumn, edgeColumn, rootColumn, sources, dependencyCount, staleReadCount);
  }

  private void unpackAndRelease(Adjacency old, long baseVertex) {
    old.requestColumns(graph.getReadAhead());
    int first = edges.size();
    edges.size(first + old.edges().size());
    long[] unpacked = edges.elements();
    old.edges().copyValues(unpacked, first);
    markRowStarts(old);
    int row = 0;
    for (int index = 0; index < old.edges().size(); index++) {
      row = Math.max(row, offsets[index]);
      long edge = unpacked[first + index];
      unpacked[first + index] =
          PendingEdge.pack(
              row, Adjacency.getSource(edge, baseVertex + row), Adjacency.getKind(edge));
    }
    columnWriter.releaseColumn(old.offsets());
    columnWriter.releaseColumn(old.edges());
    columnWriter.releaseColumn(old.roots());
  }

  /** Sets {@link #offsets} to the row at each row's first edge, and to 0 at the other edges. */
  private void markRowStarts(Adjacency adjacency) {
    values = LongArrays.grow(values, adjacency.offsets().size(), 0);
    adjacency.offsets().copyValues(values, 0);
    offsets = IntArrays.grow(offsets, adjacency.edges().size() + 1, 0);
    Arrays.fill(offsets, 0, adjacency.edges().size(), 0);
    for (int row = 0; row < adjacency.offsets().size(); row++) {
      offsets[(int) values[row]] = row;
    }
  }

  /**
   * Removes one copy for each removal, because another key may give the same edge. Only the
   * removals without a match remain in {@code removalCounts}.
   */
  private void applyRemovals(Long2IntOpenHashMap removalCounts) {
    if (!removalCounts.isEmpty()) {
      edges.removeIf(
          (long edge) ->
              removalCounts.containsKey(edge)
                  && (removalCounts.remove(edge, 1) || removalCounts.addTo(edge, -1) > 0));
    }
  }

  private void countEdgesByRow() {
    long[] pending = edges.elements();
    int edgeCount = edges.size();
    rowCount = graph.getPageSize();
    offsets = IntArrays.grow(offsets, rowCount + 1, 0);
    Arrays.fill(offsets, 0, rowCount + 1, 0);
    for (int index = 0; index < edgeCount; index++) {
      offsets[PendingEdge.getRow(pending[index]) + 1]++;
    }
    while (rowCount > 1 && offsets[rowCount] == 0) {
      rowCount--;
    }
    values = LongArrays.grow(values, Math.max(edgeCount, rowCount + 1), 0);
  }

  /** Puts each row's first index in {@code values[row]} and in {@code offsets[row + 1]}. */
  private void accumulateOffsets() {
    int sum = 0;
    for (int row = 0; row <= rowCount; row++) {
      int count = offsets[row];
      offsets[row] = sum;
      sum += count;
      values[row] = sum;
    }
  }

  /**
   * Fills {@link #values} and {@link #offsets} as in {@link Adjacency}; returns the dependency
   * count.
   */
  private int sortEdgesByRow(long baseVertex) {
    long[] pending = edges.elements();
    int edgeCount = edges.size();
    int dependencyCount = 0;
    for (int index = 0; index < edgeCount; index++) {
      long edge = pending[index];
      int row = PendingEdge.getRow(edge);
      int kind = PendingEdge.getKind(edge);
      long distance = PendingEdge.getSource(edge) - baseVertex - row;
      values[offsets[row + 1]++] = distance << EdgeKind.BITS | kind;
      dependencyCount += Math.min(kind ^ EdgeKind.PROCESS, 1);
    }
    return dependencyCount;
  }
}
