package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimelineUnion;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.LongPredicate;

/** A {@link RealtimeCursor} for each timeline of a union. One thread owns an instance. */
final class RealtimePredecessors {
  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private final List<RealtimeCursor> cursors;

  RealtimePredecessors(
      DependencyGraph graph, TimelineUnion timelines, NodeMarks marks, LongPredicate vertexFilter) {
    this.graph = graph;
    this.timelines = timelines;
    cursors =
        timelines.getTimelines().stream()
            .map(timeline -> new RealtimeCursor(graph, timeline, marks, vertexFilter))
            .toList();
  }

  void reset() {
    cursors.forEach(RealtimeCursor::reset);
  }

  /** As {@link RealtimeCursor#findPredecessor}, on any timeline. */
  long findPredecessor(long vertex, long minRank) {
    IntList indexes = timelines.getTimelineIndexes(graph.getPageIndex(vertex));
    long node = RealtimeCursor.NONE;
    for (int index = 0; node == RealtimeCursor.NONE && index < indexes.size(); index++) {
      node = cursors.get(indexes.getInt(index)).findPredecessor(vertex, minRank);
    }
    return node;
  }
}
