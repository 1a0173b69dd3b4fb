package io.isoproof.checker.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Collects the edges into the final sweep, and packs them as distant parts of their page. All
 * threads add to that one page, so a single builder would limit them. One thread owns an instance.
 */
public final class DistantEdgeBuffer {
  /** The ratio of the sizes of the largest and the smallest part. */
  private static final int PART_SIZE_RATIO = 64;

  private final DependencyGraph graph;
  private final EdgeBuffer otherEdges;
  private final PageBuilder builder;
  private final int maxEdgeCount;
  private final LongArrayList edges = new LongArrayList();
  private int pageIndex;

  /**
   * Creates a buffer that passes the edges that are not distant, or too few, to {@code otherEdges}.
   */
  public DistantEdgeBuffer(
      DependencyGraph graph, EdgeBuffer otherEdges, PageBuilder builder, int maxEdgeCount) {
    this.graph = graph;
    this.otherEdges = otherEdges;
    this.builder = builder;
    this.maxEdgeCount = maxEdgeCount;
  }

  public void addEdge(long source, long target, int kind) {
    int targetPage = graph.getPageIndex(target);
    if (graph.getPageIndex(source) >= targetPage
        || graph.getIndeterminateRanks().contains(source)) {
      otherEdges.addEdge(source, target, kind);
      return;
    }
    if (targetPage != pageIndex || edges.size() >= maxEdgeCount) {
      flush();
      pageIndex = targetPage;
    }
    edges.add(PendingEdge.pack(graph.getRow(target), source, kind));
  }

  /** Empties the buffer. {@code otherEdges} must be flushed afterwards. */
  public void flush() {
    if (edges.size() > maxEdgeCount / PART_SIZE_RATIO) {
      builder.addDistantPart(graph.getPage(pageIndex), edges);
    } else {
      long baseVertex = (long) pageIndex << graph.getPageShift();
      edges.forEach(
          (long edge) ->
              otherEdges.addEdge(
                  PendingEdge.getSource(edge),
                  baseVertex + PendingEdge.getRow(edge),
                  PendingEdge.getKind(edge)));
    }
    edges.clear();
  }
}
