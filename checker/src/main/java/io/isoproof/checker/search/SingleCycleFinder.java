package io.isoproof.checker.search;

import static io.isoproof.checker.search.CycleAutomaton.getVertex;
import static io.isoproof.checker.search.EventSchedule.packStart;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.search.WriterOrders.Order;
import io.isoproof.checker.storage.OffHeapLongArray;
import io.isoproof.checker.storage.RankMultimap;
import io.isoproof.checker.storage.Storage;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the G-single cycles of a schedule that follows all edges but rw. Such a cycle is a path to
 * a reader from an earlier writer whose append it missed. One thread owns an instance.
 */
final class SingleCycleFinder implements AutoCloseable {
  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private final LongPredicate isMember;
  private final CycleAutomaton automaton;
  private final EventSchedule schedule;
  private final WriterOrders orders;
  private final RankMultimap writersByReader;

  /** For each started transaction, the index of that event. */
  private final OffHeapLongArray startIndexes;

  private long visitCount;

  SingleCycleFinder(
      DependencyGraph graph,
      TimelineUnion timelines,
      LongPredicate isMember,
      CycleAutomaton automaton,
      EventSchedule schedule,
      WriterOrders orders,
      Storage storage) {
    this.graph = graph;
    this.isMember = isMember;
    this.timelines = timelines;
    this.automaton = automaton;
    this.schedule = schedule;
    this.orders = orders;
    startIndexes = new OffHeapLongArray(storage, storage.bulkPool(), graph.getTransactionCount());
    writersByReader = new RankMultimap(storage);
    for (long vertex = 0; graph.getPageIndex(vertex) < graph.getPageCount(); vertex++) {
      graph.visitPredecessors(
          vertex,
          (source, target, kind) -> {
            if ((EdgeKind.isAntiDependency(kind) || kind == EdgeKind.READ_AUXILIARY)
                && automaton.allowsKind(kind)
                && isMember.test(source)
                && isMember.test(target)) {
              writersByReader.addValue(source, target);
            }
          });
    }
  }

  /**
   * Returns the orders of a cycle with an rw edge from {@code reader}, which are as few as
   * possible. Call this just before the start of {@code reader} is scheduled.
   */
  Optional<List<Order>> findCycle(long reader) {
    startIndexes.set(reader, schedule.getSize());
    LongSet missedWriters = listMissedWriters(reader);
    return missedWriters.isEmpty()
        ? Optional.empty()
        : new PathSearch(missedWriters).findPathTo(reader);
  }

  /** A search backward from one reader, in levels that each take one more order. */
  private final class PathSearch {
    private final LongSet missedWriters;
    private final long minIndex;
    private final BreadthFirstSearch.PredecessorSource edges;
    private final LongSet visited = new LongOpenHashSet();

    /** For each key, the start index below which all its writers have been listed. */
    private final Long2LongMap listedIndexesByKey = new Long2LongOpenHashMap();

    private final List<Path> nextLevel = new ArrayList<>();

    /**
     * The reader, or an order from {@code source} to {@code target}, which reaches the source of
     * {@code rest}.
     */
    private record Path(long source, long target, @Nullable Path rest) {}

    PathSearch(LongSet missedWriters) {
      this.missedWriters = missedWriters;
      minIndex = missedWriters.longStream().map(startIndexes::get).min().orElseThrow();
      edges = createSubgraph(minIndex).createSource();
      listedIndexesByKey.defaultReturnValue(minIndex);
    }

    Optional<List<Order>> findPathTo(long reader) {
      nextLevel.add(new Path(reader, reader, null));
      while (!nextLevel.isEmpty()) {
        // The reversal of the earliest writer's order moves the later one furthest.
        List<Path> level =
            nextLevel.stream()
                .sorted(Comparator.comparingLong(path -> startIndexes.get(path.source())))
                .toList();
        nextLevel.clear();
        for (Path path : level) {
          if (reachesMissedWriter(path)) {
            return Optional.of(listOrders(path));
          }
        }
      }
      return Optional.empty();
    }

    private boolean reachesMissedWriter(Path path) {
      LongArrayList nodes = LongArrayList.of(packStart(path.source()));
      while (!nodes.isEmpty()) {
        long node = nodes.popLong();
        long vertex = getVertex(node);
        if (isMember.test(vertex) && startIndexes.get(vertex) >= minIndex && visited.add(vertex)) {
          if (missedWriters.contains(vertex)) {
            return true;
          }
          visitCount++;
          int firstListed = nodes.size();
          edges.listPredecessors(automaton, node, nodes);
          LongArrays.unstableSort(nodes.elements(), firstListed, nodes.size());
          listEarlierWriters(vertex, path);
        }
      }
      return false;
    }

    private void listEarlierWriters(long writer, Path rest) {
      for (long key : schedule.listKeys(writer)) {
        long listedIndex = listedIndexesByKey.get(key);
        listedIndexesByKey.put(key, Math.max(listedIndex, startIndexes.get(writer)));
        for (long earlier = schedule.getPreviousWriter(writer, key);
            earlier != EventSchedule.NO_WRITER && startIndexes.get(earlier) >= listedIndex;
            earlier = schedule.getPreviousWriter(earlier, key)) {
          nextLevel.add(new Path(earlier, writer, rest));
        }
      }
    }

    /** Writers that never overlapped have no order yet, so theirs becomes a decision. */
    private List<Order> listOrders(Path path) {
      List<Order> pathOrders = new ArrayList<>();
      for (Path step = path; step.rest() != null; step = step.rest()) {
        pathOrders.add(orders.findOrDecideOrder(step.source(), step.target()));
      }
      return pathOrders;
    }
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
