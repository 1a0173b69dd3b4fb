package io.isoproof.checker.search;

import static io.isoproof.checker.search.CycleAutomaton.getVertex;
import static io.isoproof.checker.search.EventSchedule.packStart;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.storage.OffHeapLongArray;
import io.isoproof.checker.storage.RankMultimap;
import io.isoproof.checker.storage.Storage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/**
 * Finds the G-single cycles of a schedule that follows all edges but rw. Such a cycle is a path to
 * a reader from an earlier writer whose append it missed. One thread owns an instance.
 */
final class SingleCycleFinder implements AutoCloseable {
  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private final CycleAutomaton automaton;
  private final EventSchedule schedule;
  private final BreadthFirstSearch search = new BreadthFirstSearch();
  private final RankMultimap writersByReader;

  /** For each started transaction, the index of that event. */
  private final OffHeapLongArray startIndexes;

  private long visitCount;

  SingleCycleFinder(
      DependencyGraph graph,
      TimelineUnion timelines,
      CycleAutomaton automaton,
      EventSchedule schedule,
      Storage storage) {
    this.graph = graph;
    this.timelines = timelines;
    this.automaton = automaton;
    this.schedule = schedule;
    startIndexes = new OffHeapLongArray(storage, storage.bulkPool(), graph.getTransactionCount());
    writersByReader = new RankMultimap(storage);
    for (long vertex = 0; graph.getPageIndex(vertex) < graph.getPageCount(); vertex++) {
      graph.visitPredecessors(
          vertex,
          (source, target, kind) -> {
            if (kind == EdgeKind.READ_WRITE || kind == EdgeKind.READ_AUXILIARY) {
              writersByReader.addValue(source, target);
            }
          });
    }
  }

  /**
   * Returns the vertices of a cycle that begins with an rw edge from {@code reader}, in edge order,
   * or an empty list. Call this just before the start of {@code reader} is scheduled.
   */
  LongList findCycle(long reader) {
    startIndexes.set(reader, schedule.getSize());
    LongSet missedWriters = listMissedWriters(reader);
    if (missedWriters.isEmpty()) {
      return LongList.of();
    }
    long minIndex = missedWriters.longStream().map(startIndexes::get).min().orElseThrow();
    BreadthFirstSearch.PredecessorSource edges = createSubgraph(minIndex).createSource();
    LongList cycle =
        search.findCycle(
            (_, node, predecessors) -> {
              if (missedWriters.contains(getVertex(node))) {
                predecessors.add(packStart(reader));
                return;
              }
              edges.listPredecessors(automaton, node, predecessors);
              for (long writer : schedule.listPreviousWriters(getVertex(node))) {
                predecessors.add(packStart(writer));
              }
              predecessors.removeIf((long each) -> startIndexes.get(getVertex(each)) < minIndex);
            },
            automaton,
            packStart(reader),
            Integer.MAX_VALUE);
    visitCount += search.getVisitCount();
    return cycle;
  }

  /** Returns the cost of all searches so far. */
  long getVisitCount() {
    return visitCount;
  }

  @Override
  public void close() {
    startIndexes.releaseMemory();
  }

  private LongSet listMissedWriters(long reader) {
    LongList writers = new LongArrayList();
    for (long target : writersByReader.listValues(reader)) {
      writers.addElements(
          writers.size(),
          graph.isAuxiliary(target) ? writersByReader.listValues(target) : new long[] {target});
    }
    visitCount += writers.size();
    return LongOpenHashSet.toSet(
        writers.longStream().filter(writer -> schedule.contains(packStart(writer))));
  }

  /** Returns a subgraph with the real-time edges of the events from {@code minIndex} on. */
  private RankedSubgraph createSubgraph(long minIndex) {
    if (!automaton.usesRealtime()) {
      return RankedSubgraph.create(graph, timelines, 0, -1);
    }
    LongSummaryStatistics ranks =
        LongStream.range(minIndex, schedule.getSize())
            .map(index -> getVertex(schedule.getEvent(index)))
            .filter(rank -> !graph.getIndeterminateRanks().contains(rank))
            .summaryStatistics();
    visitCount += ranks.getCount() == 0 ? 0 : ranks.getMax() - ranks.getMin();
    return RankedSubgraph.create(graph, timelines, ranks.getMin(), ranks.getMax());
  }
}
