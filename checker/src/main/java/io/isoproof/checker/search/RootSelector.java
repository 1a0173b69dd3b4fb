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
 * or has a higher rank. One thread owns an instance.
 */
final class RootSelector {
  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private final EdgeScanner edgeScanner;

  RootSelector(DependencyGraph graph, TimelineUnion timelines) {
    this.graph = graph;
    this.timelines = timelines;
    edgeScanner = new EdgeScanner(graph.getIndeterminateRanks());
  }

  /**
   * Passes a superset of the roots to {@code visitor} in ascending order, while it returns true.
   */
  boolean visitRoots(int pageIndex, CycleAutomaton automaton, LongPredicate visitor) {
    GraphPage page = graph.getPage(pageIndex);
    List<Timeline> pageTimelines =
        automaton.usesRealtime() ? timelines.listTimelines(pageIndex) : List.of();
    List<Timeline> invertedTimelines =
        pageTimelines.stream().filter(each -> hasLaterPredecessor(each, pageIndex)).toList();
    int minLevel = automaton.getMinRootLevel();
    boolean usesRealtimeReaders =
        automaton.usesRealtime() && automaton.allowsKind(EdgeKind.READ_WRITE);
    PackedColumn roots = page.getAdjacency().roots();
    int rootIndex = 0;
    long[] minEnds = new long[pageTimelines.size()];
    for (int firstRow = 0; firstRow < graph.getPageSize(); firstRow += TimePage.GROUP_SIZE) {
      long firstRank = page.getBaseVertex() + firstRow;
      long rows = 0;
      for (int index = 0; index < invertedTimelines.size(); index++) {
        rows |= invertedTimelines.get(index).selectInvertedRows(firstRank);
      }
      for (int index = 0; usesRealtimeReaders && index < minEnds.length; index++) {
        minEnds[index] = pageTimelines.get(index).getMinEndFromGroup(firstRank);
      }
      for (; rootIndex < roots.size(); rootIndex++) {
        long root = roots.get(rootIndex);
        int row = RootLevel.getRow(root);
        if (row >= firstRow + TimePage.GROUP_SIZE) {
          break;
        }
        if (RootLevel.getLevel(root) >= minLevel
            || (usesRealtimeReaders
                && (rows >>> row & 1) == 0
                && mayHaveRealtimePath(pageTimelines, minEnds, pageIndex, row))) {
          rows |= 1L << row;
        }
      }
      for (; rows != 0; rows &= rows - 1) {
        if (!visitor.test(firstRank + Long.numberOfTrailingZeros(rows))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns whether a row of a page may follow a transaction with a higher rank. */
  private static boolean hasLaterPredecessor(Timeline timeline, int pageIndex) {
    TimePage times = timeline.getPage(pageIndex);
    return times.hasInversion() || timeline.getMinEndFrom(pageIndex + 1) < times.maxStart();
  }

  /** Returns false if no predecessor of {@code row} starts after the end of it or a later row. */
  private boolean mayHaveRealtimePath(
      List<Timeline> pageTimelines, long[] minEnds, int pageIndex, int row) {
    GraphPage page = graph.getPage(pageIndex);
    long vertex = page.getBaseVertex() + row;
    edgeScanner.startRow(page.getAdjacency(), row, vertex, vertex + 1);
    while (edgeScanner.hasNextEdge()) {
      long source = Adjacency.getSource(edgeScanner.takeEdge(), vertex);
      // A result is kept until a page that it visited changes, so no other page may decide it.
      if (graph.getPageIndex(source) != pageIndex || mayPrecede(pageTimelines, minEnds, source)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code target} starts after the end in {@code minEnds} on some timeline. */
  private static boolean mayPrecede(List<Timeline> pageTimelines, long[] minEnds, long target) {
    for (int index = 0; index < minEnds.length; index++) {
      if (minEnds[index] < pageTimelines.get(index).getStart(target)) {
        return true;
      }
    }
    return false;
  }
}
