package io.isoproof.checker.search;

import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.GraphPage;
import io.isoproof.checker.graph.RootLevel;
import io.isoproof.checker.graph.TimePage;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.storage.PackedColumn;
import java.util.function.LongPredicate;

/**
 * Lists the vertices of a page that can own a cycle: those with a predecessor that is indeterminate
 * or has a higher rank. Any thread may use an instance.
 */
final class RootSelector {
  private final DependencyGraph graph;
  private final Timeline timeline;

  RootSelector(DependencyGraph graph, Timeline timeline) {
    this.graph = graph;
    this.timeline = timeline;
  }

  /**
   * Passes a superset of the roots to {@code visitor} in ascending order, while it returns true.
   */
  boolean visitRoots(int pageIndex, CycleAutomaton automaton, LongPredicate visitor) {
    GraphPage page = graph.getPage(pageIndex);
    TimePage times = timeline.getPage(pageIndex);
    boolean proceed = true;
    if (automaton.usesRealtime()
        && (times.hasInversion() || timeline.getMinEndFrom(pageIndex + 1) < times.maxStart())) {
      for (int row = 0; proceed && row < times.starts().size(); row++) {
        proceed = visitor.test(page.getBaseVertex() + row);
      }
      return proceed;
    }
    int minLevel = automaton.getMinRootLevel();
    boolean usesRealtimeReaders =
        automaton.usesRealtime() && automaton.allowsKind(EdgeKind.READ_WRITE);
    PackedColumn roots = page.getAdjacency().roots();
    for (int index = 0; proceed && index < roots.size(); index++) {
      long root = roots.get(index);
      int row = RootLevel.getRow(root);
      if (RootLevel.getLevel(root) >= minLevel
          || (usesRealtimeReaders && mayHaveRealtimePath(pageIndex, row))) {
        proceed = visitor.test(page.getBaseVertex() + row);
      }
    }
    return proceed;
  }

  /** Returns false if no predecessor of {@code row} starts after the end of it or a later row. */
  private boolean mayHaveRealtimePath(int pageIndex, int row) {
    GraphPage page = graph.getPage(pageIndex);
    Adjacency adjacency = page.getAdjacency();
    long vertex = page.getBaseVertex() + row;
    long minEnd = timeline.getMinEndFromGroup(vertex);
    int end = adjacency.getFirstEdge(row + 1);
    for (int index = adjacency.getFirstEdge(row); index < end; index++) {
      long source = Adjacency.getSource(adjacency.edges().get(index), vertex);
      // A result is kept until a page that it visited changes, so no other page may decide it.
      if ((source > vertex || graph.getIndeterminateRanks().contains(source))
          && (graph.getPageIndex(source) != pageIndex || minEnd < timeline.getStart(source))) {
        return true;
      }
    }
    return false;
  }
}
