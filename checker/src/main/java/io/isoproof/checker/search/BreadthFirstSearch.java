package io.isoproof.checker.search;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/** Finds a shortest cycle through one node of any graph. One thread owns an instance. */
public final class BreadthFirstSearch {
  private static final long NONE = -1;
  private static final int EDGES_PER_VISIT = 16;

  /** The graph to search. */
  public interface PredecessorSource {
    /** Adds each node that {@code automaton} reaches from {@code node} to {@code predecessors}. */
    void listPredecessors(CycleAutomaton automaton, long node, LongList predecessors);
  }

  private final LongArrayList queue = new LongArrayList();
  private final LongArrayList predecessors = new LongArrayList();
  private long edgeCount;

  /**
   * Returns the vertices of a shortest cycle through {@code startNode} in edge order, or an empty
   * list if there is none or if it would reach more than {@code visitBudget} nodes.
   */
  public LongList findCycle(
      PredecessorSource graph, CycleAutomaton automaton, long startNode, int visitBudget) {
    Long2LongOpenHashMap successors = new Long2LongOpenHashMap();
    successors.put(startNode, NONE);
    queue.clear();
    edgeCount = 0;
    queue.add(startNode);
    LongList cycle = new LongArrayList();
    for (int head = 0; head < queue.size(); head++) {
      long node = queue.getLong(head);
      predecessors.clear();
      graph.listPredecessors(automaton, node, predecessors);
      edgeCount += predecessors.size();
      Arrays.sort(predecessors.elements(), 0, predecessors.size());
      for (int index = 0; index < predecessors.size(); index++) {
        long predecessor = predecessors.getLong(index);
        if (automaton.closesCycle(startNode, predecessor)) {
          for (long step = node; step != NONE; step = successors.get(step)) {
            cycle.add(CycleAutomaton.getVertex(step));
          }
          return cycle;
        }
        if (queue.size() < visitBudget && !successors.containsKey(predecessor)) {
          successors.put(predecessor, node);
          queue.add(predecessor);
        }
      }
    }
    return cycle;
  }

  /** Returns the cost of the last search in visits. A node with many edges counts as several. */
  long getVisitCount() {
    return Math.max(queue.size(), edgeCount / EDGES_PER_VISIT);
  }
}
