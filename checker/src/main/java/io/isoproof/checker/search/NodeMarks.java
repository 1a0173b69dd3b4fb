package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.LongConsumer;

/** Two bits for each node in the pages that a search touched. One thread owns an instance. */
final class NodeMarks {
  static final int UNVISITED = 0;
  static final int ON_PATH = 1;
  static final int FINISHED = 3;

  private final DependencyGraph graph;
  private final int byteCount;
  private final IntArrayList touchedPages = new IntArrayList();
  private final Deque<byte[]> spareArrays = new ArrayDeque<>();
  private byte[][] pages = new byte[0][];

  NodeMarks(DependencyGraph graph) {
    this.graph = graph;
    byteCount = Math.ceilDiv(graph.getPageSize(), 2);
  }

  IntList getTouchedPages() {
    return touchedPages;
  }

  void clear() {
    for (int index = 0; index < touchedPages.size(); index++) {
      int pageIndex = touchedPages.getInt(index);
      Arrays.fill(pages[pageIndex], (byte) UNVISITED);
      spareArrays.add(pages[pageIndex]);
      pages[pageIndex] = null;
    }
    touchedPages.clear();
    if (pages.length < graph.getPageCount()) {
      pages = new byte[graph.getPageCount() * 2][];
    }
  }

  int getMark(long node) {
    byte[] page = pages[graph.getPageIndex(CycleAutomaton.getVertex(node))];
    return page == null ? UNVISITED : (page[getByteIndex(node)] >>> getShift(node)) & FINISHED;
  }

  /** Advances a node's mark. */
  void setMark(long node, int mark) {
    int pageIndex = graph.getPageIndex(CycleAutomaton.getVertex(node));
    if (pages[pageIndex] == null) {
      pages[pageIndex] = spareArrays.isEmpty() ? new byte[byteCount] : spareArrays.removeLast();
      touchedPages.add(pageIndex);
      graph.limitMappedPages();
    }
    pages[pageIndex][getByteIndex(node)] |= (byte) (mark << getShift(node));
  }

  /** Makes a node that has a mark unvisited. */
  void clearMark(long node) {
    pages[graph.getPageIndex(CycleAutomaton.getVertex(node))][getByteIndex(node)] &=
        (byte) ~(FINISHED << getShift(node));
  }

  /** Passes each vertex with a marked node to {@code visitor}. */
  void visitMarkedVertices(LongConsumer visitor) {
    for (int pageIndex : touchedPages) {
      long baseNode = (long) pageIndex << (graph.getPageShift() + 1);
      for (long node = baseNode; node < baseNode + 2L * graph.getPageSize(); node++) {
        if (getMark(node) != UNVISITED) {
          visitor.accept(CycleAutomaton.getVertex(node));
        }
      }
    }
  }

  private int getByteIndex(long node) {
    return (int) (node >>> 2) & (byteCount - 1);
  }

  private static int getShift(long node) {
    return ((int) node & 3) * 2;
  }
}
