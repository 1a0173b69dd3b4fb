package io.isoproof.checker.search;

import static io.isoproof.checker.search.CycleAutomaton.RESTRICTED;
import static io.isoproof.checker.search.CycleAutomaton.UNRESTRICTED;
import static io.isoproof.checker.search.CycleAutomaton.getState;
import static io.isoproof.checker.search.CycleAutomaton.getVertex;
import static io.isoproof.checker.search.CycleAutomaton.packNode;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.EdgeSink;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * The graph of one {@link SearchPass} without the edges that were removed from it, in which it
 * finds shortest cycles. Auxiliary vertices are replaced by direct edges. One thread owns an
 * instance.
 */
final class ResidualGraph implements DepthFirstSearch.EdgeFilter {
  /** Above this length, a simple cycle is not searched for chords. */
  private static final int MAX_MINIMIZED_LENGTH = 64;

  private static final int REALTIME_TESTS_PER_VISIT = 64;

  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private final DepthFirstSearch depthFirst;
  private final BreadthFirstSearch breadthFirst = new BreadthFirstSearch();

  /** By automaton state, the real-time predecessors that the current search has listed. */
  private final List<NodeMarks> listedMarks;

  private final List<RealtimePredecessors> cursors;
  private Long2ObjectOpenHashMap<LongSet> removedSourcesByTarget = new Long2ObjectOpenHashMap<>();
  private SearchPass pass;
  private CycleAutomaton automaton;
  private SearchFootprint footprint;
  private long startVertex;
  private final BitSet enteredPages = new BitSet();
  private IntConsumer pageListener = _ -> {};

  /** {@code depthFirst} gives the root and the vertices of each search. */
  ResidualGraph(
      DependencyGraph graph,
      TimelineUnion timelines,
      DepthFirstSearch depthFirst,
      SearchPass firstPass) {
    this.graph = graph;
    this.timelines = timelines;
    this.depthFirst = depthFirst;
    pass = firstPass;
    listedMarks = Stream.generate(() -> new NodeMarks(graph)).limit(2).toList();
    cursors =
        listedMarks.stream()
            .map(
                marks ->
                    new RealtimePredecessors(
                        graph,
                        timelines,
                        marks,
                        rank -> mayBeOnCycle(packNode(rank, UNRESTRICTED))))
            .toList();
    automaton = new CycleAutomaton(firstPass.type());
    footprint = new SearchFootprint(timelines.getMainTimeline(), 0, 0);
  }

  /**
   * Restores all removed edges.
   *
   * @param newFootprint receives the pages that are read
   * @param newListener receives each page before the first edge into it is tested
   */
  void startPass(SearchPass newPass, SearchFootprint newFootprint, IntConsumer newListener) {
    pageListener = newListener;
    enteredPages.clear();
    pass = newPass;
    automaton = new CycleAutomaton(newPass.type());
    footprint = newFootprint;
    removedSourcesByTarget = new Long2ObjectOpenHashMap<>();
  }

  /** Removes the stored edges of every kind from {@code source} to {@code target}. */
  void removeEdges(long source, long target) {
    removedSourcesByTarget.computeIfAbsent(target, _ -> new LongOpenHashSet(2)).add(source);
  }

  @Override
  public boolean includesEdge(long source, long target, int kind) {
    if (!pass.allowsKind(kind)) {
      return false;
    }
    int pageIndex = graph.getPageIndex(target);
    if (!enteredPages.get(pageIndex)) {
      enteredPages.set(pageIndex);
      pageListener.accept(pageIndex);
    }
    LongSet removedSources = removedSourcesByTarget.get(target);
    return removedSources == null || !removedSources.contains(source);
  }

  /**
   * Returns a bit for each {@link EdgeKind} from {@code source} to {@code target} in the whole
   * graph.
   */
  int findKinds(long source, long target) {
    int[] kinds = {precedesInRealTime(source, target) ? 1 << EdgeKind.REALTIME : 0};
    visitStoredEdges(target, (other, _, kind) -> kinds[0] |= other == source ? 1 << kind : 0);
    return kinds[0];
  }

  /**
   * Returns a simple cycle in edge order, or an empty list if none passes through {@code node}. The
   * cycle itself need not do so. Call this from the listener of the depth-first search.
   */
  LongList findCycle(long node, SearchBudget budget) {
    startVertex = getVertex(node);
    listedMarks.forEach(NodeMarks::clear);
    cursors.forEach(RealtimePredecessors::reset);
    int maxNodeCount = budget.getMaxNodeCount();
    LongList walk =
        breadthFirst.findCycle(
            (_, target, predecessors) -> listPredecessors(target, predecessors),
            automaton,
            ExampleFinder.getStartNode(pass.type(), node),
            maxNodeCount);
    long visitCount = breadthFirst.getVisitCount();
    budget.addVisits(visitCount);
    if (walk.isEmpty() && visitCount >= maxNodeCount) {
      budget.markExceeded();
    }
    return walk.isEmpty() ? walk : minimizeWalk(walk, budget);
  }

  private void listPredecessors(long node, LongList predecessors) {
    listStoredPredecessors(node, predecessors);
    predecessors.removeIf(
        (long other) -> !depthFirst.isInSubgraph(getVertex(other)) || !mayBeOnCycle(other));
    int state = automaton.getStateAfterRealtime(getState(node));
    while (state != CycleAutomaton.REJECTED) {
      long other = cursors.get(state).findPredecessor(getVertex(node), depthFirst.getRoot());
      if (other == RealtimeCursor.NONE) {
        break;
      }
      listedMarks.get(state).setMark(other, NodeMarks.FINISHED);
      footprint.includePage(graph.getPageIndex(getVertex(other)));
      predecessors.add(packNode(getVertex(other), state));
    }
  }

  /**
   * The cycles through a finished node were removed when the depth-first search reported them. For
   * G-single, the states of the two searches differ, and the unrestricted one includes the other.
   */
  private boolean mayBeOnCycle(long node) {
    return getVertex(node) == startVertex
        || !depthFirst.isFinished(ExampleFinder.getStartNode(pass.type(), node));
  }

  private void listStoredPredecessors(long node, LongList predecessors) {
    visitStoredEdges(
        getVertex(node),
        (source, target, kind) -> {
          int state = automaton.getNextState(getState(node), kind);
          if (state != CycleAutomaton.REJECTED && includesEdge(source, target, kind)) {
            predecessors.add(packNode(source, state));
          }
        });
  }

  private void visitStoredEdges(long rank, EdgeSink sink) {
    footprint.includePage(graph.getPageIndex(rank));
    graph.visitPredecessors(
        rank,
        (source, _, kind) -> {
          if (graph.isAuxiliary(source)) {
            footprint.includePage(graph.getPageIndex(source));
            graph.visitPredecessors(source, (reader, _, _) -> sink.acceptEdge(reader, rank, kind));
          } else {
            sink.acceptEdge(source, rank, kind);
          }
        });
  }

  private boolean precedesInRealTime(long source, long target) {
    for (Timeline timeline : timelines.listTimelines(graph.getPageIndex(target))) {
      if (timeline.isUsed()
          && timeline.hasEnd(source)
          && timeline.getEnd(source) < timeline.getStart(target)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a shortest cycle among the vertices of the closed {@code walk}, or an empty list if
   * {@code budget} does not suffice.
   */
  private LongList minimizeWalk(LongList walk, SearchBudget budget) {
    LongSet members = new LongOpenHashSet();
    LongList starts = new LongArrayList();
    for (long vertex : walk) {
      if (!members.add(vertex) || walk.size() <= MAX_MINIMIZED_LENGTH) {
        starts.add(vertex);
      }
    }
    for (int index = 0; walk.size() > 2 && index < starts.size(); index++) {
      for (int state = RESTRICTED; state <= UNRESTRICTED; state++) {
        LongList other =
            breadthFirst.findCycle(
                (_, node, predecessors) ->
                    listInducedPredecessors(members, node, predecessors, budget),
                automaton,
                packNode(starts.getLong(index), state),
                Integer.MAX_VALUE);
        budget.addVisits(breadthFirst.getVisitCount());
        if (budget.isExceeded()) {
          return LongList.of();
        }
        if (!other.isEmpty() && other.size() < walk.size()) {
          return minimizeWalk(other, budget);
        }
      }
    }
    return walk;
  }

  private void listInducedPredecessors(
      LongSet members, long node, LongList predecessors, SearchBudget budget) {
    if (budget.isExceeded()) {
      return;
    }
    listStoredPredecessors(node, predecessors);
    predecessors.removeIf((long other) -> !members.contains(getVertex(other)));
    int state = automaton.getStateAfterRealtime(getState(node));
    if (state != CycleAutomaton.REJECTED) {
      budget.addVisits(members.size() / REALTIME_TESTS_PER_VISIT);
      members.forEach(
          (long member) -> {
            if (precedesInRealTime(member, getVertex(node))) {
              predecessors.add(packNode(member, state));
            }
          });
    }
  }
}
