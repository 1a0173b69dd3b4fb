package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.OrderScope;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Finds short cycles in a page that is known to own some. Every cycle contains a node at which the
 * depth-first search reports one, so those nodes start the breadth-first searches. One thread owns
 * an instance.
 */
final class ExampleFinder {
  private static final int VISITS_PER_START = 2048;
  private static final int VISITS_PER_PAGE = 16 * VISITS_PER_START;

  /** What preparing the real-time edges for one start costs, in visits. */
  static final int REALTIME_SETUP_VISITS = 512;

  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private final DepthFirstSearch depthFirst;
  private final BreadthFirstSearch breadthFirst = new BreadthFirstSearch();
  private long remainingVisits;

  // The bounds of the vertices whose edges or times the breadth-first searches have read.
  private long minVisitedVertex = Long.MAX_VALUE;
  private long maxVisitedVertex = Long.MIN_VALUE;

  private boolean hasClassifiedIndeterminate;

  ExampleFinder(DependencyGraph graph, TimelineUnion timelines, DepthFirstSearch depthFirst) {
    this.graph = graph;
    this.timelines = timelines;
    this.depthFirst = depthFirst;
  }

  /**
   * Returns a cycle that needs {@code type} from each of {@code count} parts of a page, with
   * bounded effort.
   */
  List<CycleCandidate> findShortCycles(
      AnomalyType type, int pageIndex, int count, long depthFirstBudget) {
    Map<Integer, CycleCandidate> cycles = new TreeMap<>();
    long rowCount =
        Math.clamp(
            graph.getTransactionCount() - graph.getPage(pageIndex).getBaseVertex(),
            1,
            graph.getPageSize());
    remainingVisits = VISITS_PER_PAGE;
    SlidingSubgraph subgraphs = new SlidingSubgraph(graph, timelines);
    depthFirst.searchPages(
        CycleTypes.getSearchedType(type),
        IntList.of(pageIndex),
        depthFirstBudget,
        node -> {
          int part = (int) ((long) graph.getRow(depthFirst.getRoot()) * count / rowCount);
          if (!cycles.containsKey(part)) {
            boolean usesRealtime = type.getOrderScope() == OrderScope.REALTIME;
            RankedSubgraph subgraph = subgraphs.createSubgraph(depthFirst.getRoot(), usesRealtime);
            noteVisit(depthFirst.getRoot() + (usesRealtime ? SlidingSubgraph.WINDOW_RANKS : 0));
            findCycleThrough(type, subgraph, node, VISITS_PER_START)
                .filter(vertices -> !hasNarrowerCycle(type, subgraph, vertices))
                .map(vertices -> CycleCandidate.fromVertices(type, vertices, graph))
                .ifPresent(cycle -> cycles.put(part, cycle));
          }
          return remainingVisits > 0 && cycles.size() < count;
        });
    return List.copyOf(cycles.values());
  }

  /** Returns whether a cycle's class may have depended on which commits are certain. */
  boolean hasClassifiedIndeterminate() {
    return hasClassifiedIndeterminate;
  }

  /** Adds to {@code footprint} the pages that the breadth-first searches have read. */
  void includeVisitedPages(SearchFootprint footprint) {
    if (minVisitedVertex <= maxVisitedVertex) {
      int lastPage = graph.getPageCount() - 1;
      footprint.includePage(Math.min(graph.getPageIndex(minVisitedVertex), lastPage));
      footprint.includePage(Math.min(graph.getPageIndex(maxVisitedVertex), lastPage));
    }
  }

  /**
   * Returns a short cycle of a page whose last transaction has the lowest rank, if that is below
   * {@code endVertex}. The effort is bounded.
   */
  Optional<CycleCandidate> findEarliestCycle(
      AnomalyType type, int pageIndex, long endVertex, long depthFirstBudget) {
    AnomalyType searchedType = CycleTypes.getSearchedType(type);
    IntList pages = IntList.of(pageIndex);
    LongPredicate isCyclicBelow =
        end ->
            depthFirst.searchPagesBelow(searchedType, pages, end, depthFirstBudget, _ -> false)
                == DepthFirstSearch.Status.CYCLIC;
    if (!isCyclicBelow.test(endVertex)) {
      return Optional.empty();
    }
    long acyclicEnd = graph.getPage(pageIndex).getBaseVertex();
    long cyclicEnd = endVertex;
    while (acyclicEnd + 1 < cyclicEnd) {
      long middle = (acyclicEnd + cyclicEnd) / 2;
      if (isCyclicBelow.test(middle)) {
        cyclicEnd = middle;
      } else {
        acyclicEnd = middle;
      }
    }
    long end = cyclicEnd;
    LongList vertices = new LongArrayList();
    depthFirst.searchPagesBelow(
        searchedType,
        pages,
        end,
        depthFirstBudget,
        node -> {
          CycleAutomaton automaton = new CycleAutomaton(type);
          RankedSubgraph subgraph =
              RankedSubgraph.create(
                  graph, timelines, depthFirst.getRoot(), automaton.usesRealtime() ? end - 1 : -1);
          vertices.addAll(
              breadthFirst.findCycle(
                  createInducedSource(
                      subgraph, vertex -> vertex < end && depthFirst.isIncluded(vertex)),
                  automaton,
                  getStartNode(type, node),
                  2 * (int) (end - graph.getPage(pageIndex).getBaseVertex())));
          return false;
        });
    return vertices.isEmpty()
        ? Optional.empty()
        : Optional.of(CycleCandidate.fromVertices(type, vertices, graph));
  }

  /**
   * Returns a cycle of {@code type} or of a type that it includes, if the page owns one. This can
   * take quadratic time.
   */
  Optional<CycleCandidate> findSingleCycleExhaustively(AnomalyType type, int pageIndex) {
    List<CycleCandidate> cycles = new ArrayList<>();
    depthFirst.searchPages(
        CycleTypes.getSearchedType(type),
        IntList.of(pageIndex),
        Long.MAX_VALUE,
        node -> {
          findCycleThrough(type, createUnboundedSubgraph(type), node, Integer.MAX_VALUE)
              .map(vertices -> CycleCandidate.fromVertices(type, vertices, graph))
              .ifPresent(cycles::add);
          return cycles.isEmpty();
        });
    return cycles.stream().findFirst();
  }

  private RankedSubgraph createUnboundedSubgraph(AnomalyType type) {
    long root = depthFirst.getRoot();
    return RankedSubgraph.create(
        graph,
        timelines,
        root,
        new CycleAutomaton(type).usesRealtime() ? root + Long.MAX_VALUE / 2 : -1);
  }

  private Optional<LongList> findCycleThrough(
      AnomalyType type, RankedSubgraph subgraph, long node, int visitBudget) {
    CycleAutomaton automaton = new CycleAutomaton(type);
    LongList vertices =
        breadthFirst.findCycle(
            createInducedSource(subgraph, depthFirst::isIncluded),
            automaton,
            getStartNode(type, node),
            visitBudget);
    remainingVisits -=
        breadthFirst.getVisitCount() + (automaton.usesRealtime() ? REALTIME_SETUP_VISITS : 0);
    return vertices.isEmpty() ? Optional.empty() : Optional.of(vertices);
  }

  static long getStartNode(AnomalyType type, long node) {
    return type.getCycleClass() == CycleClass.G_SINGLE ? node | CycleAutomaton.UNRESTRICTED : node;
  }

  private void noteVisit(long vertex) {
    minVisitedVertex = Math.min(minVisitedVertex, vertex);
    maxVisitedVertex = Math.max(maxVisitedVertex, vertex);
  }

  private BreadthFirstSearch.PredecessorSource createInducedSource(
      RankedSubgraph subgraph, LongPredicate isMember) {
    BreadthFirstSearch.PredecessorSource source = subgraph.createSource();
    return (automaton, node, predecessors) -> {
      noteVisit(CycleAutomaton.getVertex(node));
      source.listPredecessors(automaton, node, predecessors);
      predecessors.removeIf(
          (long predecessor) -> !isMember.test(CycleAutomaton.getVertex(predecessor)));
    };
  }

  private boolean hasNarrowerCycle(AnomalyType type, RankedSubgraph subgraph, LongList vertices) {
    LongSet members = new LongOpenHashSet(vertices);
    hasClassifiedIndeterminate |=
        vertices.longStream().anyMatch(graph.getIndeterminateRanks()::contains);
    long firstNode = CycleAutomaton.packNode(vertices.getLong(0), CycleAutomaton.RESTRICTED);
    return CycleTypes.listIncludedTypes(type).stream()
        .filter(narrower -> narrower != type)
        .map(CycleAutomaton::new)
        .anyMatch(
            automaton ->
                LongStream.of(firstNode, firstNode | CycleAutomaton.UNRESTRICTED)
                    .anyMatch(
                        node ->
                            !breadthFirst
                                .findCycle(
                                    createInducedSource(subgraph, members::contains),
                                    automaton,
                                    node,
                                    Integer.MAX_VALUE)
                                .isEmpty()));
  }
}
