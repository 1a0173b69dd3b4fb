package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimelineUnion;
import org.jspecify.annotations.Nullable;

/**
 * Creates the {@link RankedSubgraph}s of ascending roots. Nearby roots share one sort of their
 * real-time sources. One thread uses an instance, while the timelines do not change.
 */
final class SlidingSubgraph {
  /** How many ranks after a root give real-time edges. */
  static final int WINDOW_RANKS = 1024;

  private final DependencyGraph graph;
  private final TimelineUnion timelines;

  /** Has two windows of real-time sources. */
  private @Nullable RankedSubgraph superset;

  SlidingSubgraph(DependencyGraph graph, TimelineUnion timelines) {
    this.graph = graph;
    this.timelines = timelines;
  }

  RankedSubgraph createSubgraph(long root, boolean usesRealtime) {
    if (!usesRealtime) {
      return RankedSubgraph.create(graph, timelines, root, -1);
    }
    if (superset == null || root < superset.minRank() || root > superset.minRank() + WINDOW_RANKS) {
      superset = RankedSubgraph.create(graph, timelines, root, root + 2 * WINDOW_RANKS);
    }
    return superset.selectRange(root, root + WINDOW_RANKS);
  }
}
