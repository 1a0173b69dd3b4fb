package io.isoproof.checker.search;

import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds two transactions whose unread appends to one key close a cycle in either order. Deciding
 * all orders is NP-complete, so this tries only pairs, and only short paths of stored edges. Any
 * thread may use an instance.
 */
public final class AppendOrderSearch {
  /** A path may pass through ok transactions this far below the rank of its first writer. */
  private static final int RANK_MARGIN = 64;

  /** The most edges that the search from one writer reads. */
  private static final int EDGE_BUDGET = 1024;

  /** The most later writers from which a path back to one writer is searched. */
  private static final int MAX_PAIR_COUNT = 8;

  private final DependencyGraph graph;
  private final CycleAutomaton automaton;

  /** Includes the vertices of each short cycle, such as the two paths of a conflict. */
  private final RankSet cycleMembers = new RankSet();

  /** The ranks of two transactions that each have a path to the other. */
  public record Conflict(long key, long firstWriter, long secondWriter) {}

  /** Creates a search for cycles of {@code type}, which is G-single or G-nonadjacent. */
  public AppendOrderSearch(
      DependencyGraph graph, Timeline timeline, WorkerPool pool, AnomalyType type) {
    this.graph = graph;
    automaton = new CycleAutomaton(type);
    cycleMembers.ensureCapacity((long) graph.getPageCount() << graph.getPageShift());
    CycleAutomaton anyCycle =
        new CycleAutomaton(AnomalyType.ofCycle(CycleClass.G2, type.getOrderScope()));
    RootSelector roots = new RootSelector(graph, new TimelineUnion(timeline));
    pool.mapInputs(
        IntStream.range(0, (int) Math.ceilDiv(graph.getTransactionCount(), graph.getPageSize()))
            .boxed()
            .toList(),
        (_, pageIndex) ->
            roots.visitRoots(pageIndex, anyCycle, root -> markCycleMembers(anyCycle, root)));
  }

  private boolean markCycleMembers(CycleAutomaton anyCycle, long root) {
    LongSet ancestors = findAncestors(anyCycle, root, root);
    if (ancestors.contains(root)) {
      ancestors.forEach(cycleMembers::add);
    }
    return true;
  }

  /** Returns false if no key can have a conflict. */
  public boolean hasCycle() {
    return cycleMembers.countRanks() > 0;
  }

  /** Returns the first conflict among the ascending, distinct ranks {@code unreadWriters}. */
  public Optional<Conflict> findConflict(long key, long[] unreadWriters) {
    long[] writers = LongStream.of(unreadWriters).filter(cycleMembers::contains).toArray();
    for (int index = 0; index < writers.length - 1; index++) {
      long first = writers[index];
      long minRank = first - RANK_MARGIN;
      Optional<Conflict> conflict =
          findAncestors(automaton, first, minRank)
              .longStream()
              .filter(rank -> rank > first && LongArrays.binarySearch(writers, rank) >= 0)
              .sorted()
              .limit(MAX_PAIR_COUNT)
              .filter(second -> findAncestors(automaton, second, minRank).contains(first))
              .mapToObj(second -> new Conflict(key, first, second))
              .findFirst();
      if (conflict.isPresent()) {
        return conflict;
      }
    }
    return Optional.empty();
  }

  /**
   * Returns vertices to which a ww edge from {@code writer} would close a cycle. The result does
   * not depend on the order of the stored edges.
   */
  private LongSet findAncestors(CycleAutomaton automaton, long writer, long minRank) {
    LongSet ancestors = new LongOpenHashSet();
    LongArrayList queue =
        LongArrayList.of(CycleAutomaton.packNode(writer, CycleAutomaton.UNRESTRICTED));
    LongSet queuedNodes = new LongOpenHashSet(queue);
    int remainingEdges = EDGE_BUDGET;
    for (int head = 0; head < queue.size(); head++) {
      long node = queue.getLong(head);
      int edgeCount = countEdges(CycleAutomaton.getVertex(node));
      if (edgeCount <= remainingEdges) {
        remainingEdges -= edgeCount;
        LongArrayList predecessors = new LongArrayList();
        RankedSubgraph.listStoredPredecessors(graph, minRank, automaton, node, predecessors);
        predecessors.unstableSort(null);
        for (int index = 0; index < predecessors.size(); index++) {
          ancestors.add(CycleAutomaton.getVertex(predecessors.getLong(index)));
          if (queuedNodes.add(predecessors.getLong(index))) {
            queue.add(predecessors.getLong(index));
          }
        }
      }
    }
    return ancestors;
  }

  private int countEdges(long vertex) {
    List<Adjacency> parts = graph.getPage(graph.getPageIndex(vertex)).getParts();
    int row = graph.getRow(vertex);
    int edgeCount = 0;
    for (Adjacency part : parts) {
      edgeCount += part.getFirstEdge(row + 1) - part.getFirstEdge(row);
    }
    return edgeCount;
  }
}
