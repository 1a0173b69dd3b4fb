package io.isoproof.checker.search;

import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.DependencyGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * Finds strongly connected components of the stored edges, with the path-based algorithm. It needs
 * 4 bytes of heap for each vertex, and fewer than 2^31 of them. One thread owns an instance.
 */
final class ComponentFinder {
  private static final int UNVISITED = 0;
  private static final int ASSIGNED = Integer.MAX_VALUE;

  private final DependencyGraph graph;

  /** For a vertex in {@link #openVertices}, its index there plus one. */
  private final int[] positions;

  private final IntArrayList openVertices = new IntArrayList();
  private final IntArrayList boundaries = new IntArrayList();

  /** Vertices to visit, and the complements of vertices to finish. */
  private final IntArrayList stack = new IntArrayList();

  private final BitSet cyclicVertices = new BitSet();

  ComponentFinder(DependencyGraph graph) {
    this.graph = graph;
    positions = new int[Math.multiplyExact(graph.getPageCount(), graph.getPageSize())];
  }

  /** Returns the vertices whose component has more than one. */
  BitSet findCyclicVertices() {
    for (int root = 0; root < positions.length; root++) {
      stack.add(root);
      while (!stack.isEmpty()) {
        int entry = stack.popInt();
        if (entry < 0) {
          finishVertex(~entry);
        } else {
          visitVertex(entry);
        }
      }
    }
    return cyclicVertices;
  }

  private void visitVertex(int vertex) {
    if (positions[vertex] != UNVISITED) {
      while (!boundaries.isEmpty() && boundaries.topInt() > positions[vertex]) {
        boundaries.popInt();
      }
      return;
    }
    openVertices.add(vertex);
    positions[vertex] = openVertices.size();
    boundaries.add(openVertices.size());
    stack.add(~vertex);
    int row = graph.getRow(vertex);
    for (Adjacency part : graph.getPage(graph.getPageIndex(vertex)).getParts()) {
      for (int index = part.getFirstEdge(row), end = part.getFirstEdge(row + 1);
          index < end;
          index++) {
        int source = (int) Adjacency.getSource(part.edges().get(index), vertex);
        if (positions[source] != ASSIGNED) {
          stack.add(source);
        }
      }
    }
  }

  private void finishVertex(int vertex) {
    if (boundaries.topInt() == positions[vertex]) {
      int position = boundaries.popInt();
      boolean isCyclic = openVertices.size() > position;
      while (openVertices.size() >= position) {
        int member = openVertices.popInt();
        positions[member] = ASSIGNED;
        if (isCyclic) {
          cyclicVertices.set(member);
        }
      }
    }
  }
}
