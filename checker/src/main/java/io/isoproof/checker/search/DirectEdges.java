package io.isoproof.checker.search;

import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.EdgeSink;
import io.isoproof.checker.graph.Timeline;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The edges between transactions, without auxiliary vertices, for the counts of one page.
 *
 * @param footprint receives the page of each vertex whose predecessors are read
 * @param hasOmittedEdges is set if a visit leaves out the readers of an auxiliary vertex
 */
record DirectEdges(
    DependencyGraph graph,
    Timeline timeline,
    boolean usesRealtime,
    SearchFootprint footprint,
    AtomicBoolean hasOmittedEdges) {
  /** Each reader of an auxiliary vertex costs a step for each of its writers. */
  private static final int MAX_AUXILIARY_READER_COUNT = 1024;

  /** Passes the stored edges into {@code rank} to {@code sink}, in an unspecified order. */
  void visitStoredEdges(long rank, EdgeSink sink) {
    footprint.includePage(graph.getPageIndex(rank));
    // This loop is too hot for a second sink that would filter DependencyGraph.visitPredecessors.
    List<Adjacency> parts = graph.getPage(graph.getPageIndex(rank)).getParts();
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      Adjacency part = parts.get(partIndex);
      int end = part.getFirstEdge(graph.getRow(rank) + 1);
      for (int index = part.getFirstEdge(graph.getRow(rank)); index < end; index++) {
        long edge = part.edges().get(index);
        long source = Adjacency.getSource(edge, rank);
        if (graph.isAuxiliary(source)) {
          visitReaders(source, rank, Adjacency.getKind(edge), sink);
        } else {
          sink.acceptEdge(source, rank, Adjacency.getKind(edge));
        }
      }
    }
  }

  /** Returns the bit of {@link EdgeKind#REALTIME} if the two are in that order, or else 0. */
  private int getRealtimeBit(long earlier, long later) {
    return usesRealtime
            && timeline.hasEnd(earlier)
            && timeline.getEnd(earlier) < timeline.getStart(later)
        ? 1 << EdgeKind.REALTIME
        : 0;
  }

  /** Returns a bit for each {@link EdgeKind} from {@code source} to {@code target}. */
  int findKinds(long source, long target) {
    int[] kinds = {getRealtimeBit(source, target)};
    visitStoredEdges(target, (other, _, kind) -> kinds[0] |= other == source ? 1 << kind : 0);
    return kinds[0];
  }

  boolean isIndeterminate(long rank) {
    return graph.getIndeterminateRanks().contains(rank);
  }

  /** Returns whether {@code rank} owns a cycle of itself and {@code other}. */
  boolean ownsPair(long rank, long other) {
    return isIndeterminate(rank) == isIndeterminate(other) ? rank < other : isIndeterminate(other);
  }

  private void visitReaders(long auxiliaryVertex, long writer, int kind, EdgeSink sink) {
    footprint.includePage(graph.getPageIndex(auxiliaryVertex));
    if (graph.countPredecessors(auxiliaryVertex) <= MAX_AUXILIARY_READER_COUNT) {
      graph.visitPredecessors(
          auxiliaryVertex, (reader, _, _) -> sink.acceptEdge(reader, writer, kind));
    } else {
      hasOmittedEdges.set(true);
    }
  }
}
