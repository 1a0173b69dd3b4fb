package io.isoproof.checker.search;

import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.GraphPage;
import io.isoproof.checker.graph.RootLevel;
import io.isoproof.checker.graph.TimePage;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.storage.PackedColumn;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Lists the vertices of a page that can own a cycle: those with a predecessor that is indeterminate
 * or has a higher rank. Any thread may use an instance.
 */
final class RootSelector {
  private final DependencyGraph graph;
  private final TimelineUnion timelines;

  RootSelector(DependencyGraph graph, TimelineUnion timelines) {
    this.graph = graph;
    this.timelines = timelines;
  }

  /**
   * Passes a superset of the roots to {@code visitor} in ascending order, while it returns true.
   */
  boolean visitRoots(int pageIndex, CycleAutomaton automaton, LongPredicate visitor) {
    GraphPage page = graph.getPage(pageIndex);
    List<Timeline> pageTimelines =
        automaton.usesRealtime() ? timelines.listTimelines(pageIndex) : List.of();
    boolean proceed = true;
    if (pageTimelines.stream().anyMatch(timeline -> hasLaterPredecessor(timeline, pageIndex))) {
      int rowCount = timelines.getMainTimeline().getPage(pageIndex).starts().size();
      for (int row = 0; proceed && row < rowCount; row++) {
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
          || (usesRealtimeReaders && mayHaveRealtimePath(pageTimelines, pageIndex, row))) {
        proceed = visitor.test(page.getBaseVertex() + row);
      }
    }
    return proceed;
  }

  /** Returns whether a row of a page may follow a transaction with a higher rank. */
  private static boolean hasLaterPredecessor(Timeline timeline, int pageIndex) {
    TimePage times = timeline.getPage(pageIndex);
    return times.hasInversion() || timeline.getMinEndFrom(pageIndex + 1) < times.maxStart();
  }

  /** Returns false if no predecessor of {@code row} starts after the end of it or a later row. */
  private boolean mayHaveRealtimePath(List<Timeline> pageTimelines, int pageIndex, int row) {
    GraphPage page = graph.getPage(pageIndex);
    Adjacency adjacency = page.getAdjacency();
    long vertex = page.getBaseVertex() + row;
    int end = adjacency.getFirstEdge(row + 1);
    for (int index = adjacency.getFirstEdge(row); index < end; index++) {
      long source = Adjacency.getSource(adjacency.edges().get(index), vertex);
      // A result is kept until a page that it visited changes, so no other page may decide it.
      if ((source > vertex || graph.getIndeterminateRanks().contains(source))
          && (graph.getPageIndex(source) != pageIndex
              || mayPrecede(pageTimelines, vertex, source))) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if no transaction from {@code minRank} on ends before {@code target} starts. */
  private static boolean mayPrecede(List<Timeline> pageTimelines, long minRank, long target) {
    for (Timeline timeline : pageTimelines) {
      if (timeline.getMinEndFromGroup(minRank) < timeline.getStart(target)) {
        return true;
      }
    }
    return false;
  }
}
