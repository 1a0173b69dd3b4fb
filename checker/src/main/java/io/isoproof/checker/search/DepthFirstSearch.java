package io.isoproof.checker.search;

import static io.isoproof.checker.search.CycleAutomaton.UNRESTRICTED;
import static io.isoproof.checker.search.CycleAutomaton.getState;
import static io.isoproof.checker.search.CycleAutomaton.getVertex;
import static io.isoproof.checker.search.CycleAutomaton.packNode;

import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.GraphPage;
import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.storage.Prefetcher;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cycles that some pages own, depth-first over predecessors.
 *
 * <p>A cycle belongs to its lowest-ranked ok transaction. Roots are taken in rank order, and the
 * search from a root ignores all ok transactions below it, so it stays within the root's
 * concurrency window. Indeterminate transactions may commit long after their rank, so only their
 * {@link IndeterminateReach} excludes them. A second pass covers the cycles that consist of them
 * alone.
 *
 * <p>One thread owns an instance.
 */
final class DepthFirstSearch {
  enum Status {
    ACYCLIC,
    CYCLIC,
    OVER_BUDGET
  }

  /**
   * Receives a node on a cycle, and returns whether the search should go on. A search that runs to
   * its end reports a node of every cycle, and no node twice.
   */
  interface CycleListener {
    boolean acceptCycle(long node);
  }

  /** Selects stored edges. During a search it may exclude further ones. */
  interface EdgeFilter {
    boolean includesEdge(long source, long target, int kind);
  }

  static final LongPredicate ALL_VERTICES = _ -> true;

  // A stack entry is a node with one of these actions.
  private static final int VISIT = 0;
  private static final int VISIT_REALTIME_PREDECESSORS = 1;
  private static final int FINISH = 2;
  private static final int ACTION_BITS = 2;
  private static final int ACTION_MASK = (1 << ACTION_BITS) - 1;

  private final DependencyGraph graph;
  private final RankSet indeterminateRanks;
  private final IndeterminateReach reach;
  private final LongPredicate vertexFilter;
  private final Timeline mainTimeline;
  private final NodeMarks marks;
  private final EdgeScanner edgeScanner;
  private final RealtimePredecessors realtimePredecessors;
  private final RootSelector rootSelector;
  private final Prefetcher prefetcher = new Prefetcher();
  private final LongArrayList stack = new LongArrayList();
  private CycleAutomaton automaton = new CycleAutomaton(AnomalyType.G0);
  private CycleListener listener = _ -> false;
  private @Nullable EdgeFilter edgeFilter;
  private boolean indeterminateOnly;
  private boolean usesRealtime;
  private long root;
  private long endVertex;
  private long minExcludedVertex;
  private long remainingVisits;
  private Status status = Status.ACYCLIC;

  DepthFirstSearch(DependencyGraph graph, TimelineUnion timelines, IndeterminateReach reach) {
    this(graph, timelines, reach, ALL_VERTICES);
  }

  /** Creates a search of the subgraph of the vertices that pass {@code vertexFilter}. */
  DepthFirstSearch(
      DependencyGraph graph,
      TimelineUnion timelines,
      IndeterminateReach reach,
      LongPredicate vertexFilter) {
    this.vertexFilter = vertexFilter;
    this.reach = reach;
    this.graph = graph;
    indeterminateRanks = graph.getIndeterminateRanks();
    mainTimeline = timelines.getMainTimeline();
    marks = new NodeMarks(graph);
    edgeScanner = new EdgeScanner(indeterminateRanks);
    realtimePredecessors = new RealtimePredecessors(graph, timelines, marks, vertexFilter);
    rootSelector = new RootSelector(graph, timelines);
  }

  /** Searches ascending {@code pageIndexes}, visiting at most {@code visitBudget} nodes. */
  Status searchPages(
      AnomalyType type, IntList pageIndexes, long visitBudget, CycleListener newListener) {
    return searchPagesBelow(type, pageIndexes, Long.MAX_VALUE, visitBudget, newListener);
  }

  /** As {@link #searchPages}, without the roots and stored edges from {@code newEndVertex} on. */
  Status searchPagesBelow(
      AnomalyType type,
      IntList pageIndexes,
      long newEndVertex,
      long visitBudget,
      CycleListener newListener) {
    return searchRoots(type, pageIndexes, _ -> true, newEndVertex, visitBudget, newListener);
  }

  /**
   * Passes to {@code visitor} a superset of the vertices on the cycles that a page owns. Returns
   * false if {@code visitBudget} does not suffice.
   */
  boolean visitCycleMembers(
      AnomalyType type, int pageIndex, long visitBudget, LongConsumer visitor) {
    IntList pages = IntList.of(pageIndex);
    LongSet cyclicRoots = new LongOpenHashSet();
    searchPages(
        type,
        pages,
        visitBudget,
        _ -> {
          cyclicRoots.add(root);
          return true;
        });
    if (remainingVisits < 0) {
      return false;
    }
    searchRoots(type, pages, cyclicRoots::contains, Long.MAX_VALUE, Long.MAX_VALUE, _ -> true);
    marks.visitMarkedVertices(visitor);
    return true;
  }

  private Status searchRoots(
      AnomalyType type,
      IntList pageIndexes,
      LongPredicate rootFilter,
      long newEndVertex,
      long visitBudget,
      CycleListener newListener) {
    endVertex = newEndVertex;
    automaton = new CycleAutomaton(type);
    listener = newListener;
    remainingVisits = visitBudget;
    status = Status.ACYCLIC;
    minExcludedVertex = graph.getPage(pageIndexes.getInt(0)).getBaseVertex();
    stack.clear();
    marks.clear();
    realtimePredecessors.reset();
    indeterminateOnly = false;
    usesRealtime = automaton.usesRealtime();
    LongList indeterminateRoots = new LongArrayList();
    LongPredicate okPass =
        vertex ->
            !rootFilter.test(vertex)
                || !isIncluded(vertex)
                || (indeterminateRanks.contains(vertex)
                    ? indeterminateRoots.add(vertex)
                    : searchFrom(vertex));
    if (pageIndexes
        .intStream()
        .allMatch(page -> rootSelector.visitRoots(page, automaton, okPass))) {
      indeterminateOnly = true;
      usesRealtime = false;
      boolean _ = indeterminateRoots.longStream().allMatch(this::searchFrom);
    }
    return status;
  }

  /**
   * Prefetches the edges and times of a page and of the next one, which a search from its end
   * enters.
   */
  void prefetchPage(int pageIndex) {
    for (int page = pageIndex; page < Math.min(pageIndex + 2, graph.getPageCount()); page++) {
      Adjacency adjacency = graph.getPage(page).getAdjacency();
      prefetcher.prefetchColumn(adjacency.offsets());
      prefetcher.prefetchColumn(adjacency.edges());
      mainTimeline.getPage(page).listColumns().forEach(prefetcher::prefetchColumn);
    }
  }

  /** Returns the pages with nodes that the last search visited. */
  IntList getTouchedPages() {
    return marks.getTouchedPages();
  }

  /**
   * Returns the first page whose {@link IndeterminateReach} excluded a vertex from the last search.
   */
  int getMinExcludedPage() {
    return graph.getPageIndex(minExcludedVertex);
  }

  void setEdgeFilter(EdgeFilter filter) {
    edgeFilter = filter;
  }

  /** Returns whether the listener has received a node of each cycle through {@code node}. */
  boolean isFinished(long node) {
    return marks.getMark(node) == NodeMarks.FINISHED;
  }

  /** Returns whether the last search ran out of visits, even if it had found a cycle. */
  boolean hasExceededBudget() {
    return remainingVisits < 0;
  }

  boolean isIncluded(long vertex) {
    return vertexFilter.test(vertex);
  }

  /** Returns the current root, during a call of the listener. */
  long getRoot() {
    return root;
  }

  /** Returns the vertices of the cycle through {@code node} in edge order, during that call. */
  LongList extractCycle(long node) {
    LongList vertices = new LongArrayList();
    for (int index = stack.size() - 1; ; index--) {
      long entry = stack.getLong(index);
      if ((entry & ACTION_MASK) == FINISH) {
        vertices.add(getVertex(entry >>> ACTION_BITS));
        if (entry >>> ACTION_BITS == node) {
          return vertices;
        }
      }
    }
  }

  /** Returns whether the search should go on. So do the methods that it calls. */
  private boolean searchFrom(long vertex) {
    root = vertex;
    boolean proceed = vertex >= endVertex || visitNode(packNode(vertex, UNRESTRICTED));
    while (proceed && !stack.isEmpty()) {
      long entry = stack.popLong();
      long node = entry >>> ACTION_BITS;
      switch ((int) entry & ACTION_MASK) {
        case VISIT -> proceed = visitNode(node);
        case FINISH -> marks.setMark(node, NodeMarks.FINISHED);
        default -> proceed = visitRealtimePredecessor(node);
      }
    }
    return proceed;
  }

  private boolean visitNode(long node) {
    int mark = marks.getMark(node);
    if (mark != NodeMarks.UNVISITED) {
      return mark == NodeMarks.FINISHED || reportCycle(node);
    }
    if (--remainingVisits < 0) {
      status = status == Status.CYCLIC ? Status.CYCLIC : Status.OVER_BUDGET;
      return false;
    }
    marks.setMark(node, NodeMarks.ON_PATH);
    stack.add(node << ACTION_BITS | FINISH);
    pushPredecessors(getVertex(node), getState(node));
    if (usesRealtime) {
      stack.add(node << ACTION_BITS | VISIT_REALTIME_PREDECESSORS);
    }
    return true;
  }

  private boolean visitRealtimePredecessor(long node) {
    long predecessor = realtimePredecessors.findPredecessor(getVertex(node), root);
    if (predecessor == RealtimeCursor.NONE) {
      return true;
    }
    stack.add(node << ACTION_BITS | VISIT_REALTIME_PREDECESSORS);
    return visitNode(predecessor);
  }

  /** Removes {@code node} from the graph, so that the cursor moves on to other predecessors. */
  private boolean reportCycle(long node) {
    marks.setMark(node, NodeMarks.FINISHED);
    status = Status.CYCLIC;
    return listener.acceptCycle(node);
  }

  private void pushPredecessors(long vertex, int state) {
    GraphPage page = graph.getPage(graph.getPageIndex(vertex));
    int firstPushed = stack.size();
    pushEdges(page.getAdjacency(), vertex, state);
    for (int part = 1; root < page.getBaseVertex() && part < page.getParts().size(); part++) {
      pushEdges(page.getParts().get(part), vertex, state);
    }
    // Lowest rank first makes the search deterministic, and heads toward the root in long steps.
    if (stack.size() - firstPushed > 1) {
      Arrays.sort(stack.elements(), firstPushed, stack.size());
      LongArrays.reverse(stack.elements(), firstPushed, stack.size());
    }
  }

  private void pushEdges(Adjacency adjacency, long vertex, int state) {
    edgeScanner.startRow(adjacency, graph.getRow(vertex), vertex, root);
    while (edgeScanner.hasNextEdge()) {
      long edge = edgeScanner.takeEdge();
      long source = Adjacency.getSource(edge, vertex);
      if (isInSubgraph(source)) {
        int nextState = automaton.getNextState(state, Adjacency.getKind(edge));
        if (nextState != CycleAutomaton.REJECTED
            && (edgeFilter == null
                || edgeFilter.includesEdge(source, vertex, Adjacency.getKind(edge)))) {
          stack.add(packNode(source, nextState) << ACTION_BITS | VISIT);
        }
      }
    }
  }

  /** Returns whether the search from the current root may visit {@code vertex}. */
  boolean isInSubgraph(long vertex) {
    if (automaton.requiresCertainCommits() && graph.mayHaveAborted(vertex)) {
      return false;
    }
    if (vertex >= root) {
      return vertex < endVertex
          && (!indeterminateOnly || indeterminateRanks.contains(vertex))
          && isIncluded(vertex);
    }
    if (indeterminateOnly || !indeterminateRanks.contains(vertex) || !isIncluded(vertex)) {
      return false;
    }
    if (reach.mayShareCycle(vertex, root)) {
      return true;
    }
    minExcludedVertex = Math.min(minExcludedVertex, vertex);
    return false;
  }
}
