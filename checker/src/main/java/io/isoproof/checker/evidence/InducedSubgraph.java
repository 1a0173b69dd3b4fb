package io.isoproof.checker.evidence;

import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.search.BreadthFirstSearch;
import io.isoproof.checker.search.CycleAutomaton;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * All dependencies among some transactions, in linear space. The order of a key, of a process and
 * of real time is one edge however far it reaches, so each is stored as a sorted list of sources,
 * of which a target has a prefix as predecessors. Vertices are list indexes. One thread owns an
 * instance.
 */
final class InducedSubgraph {
  static final long NO_SOURCE = Long.MAX_VALUE;
  static final long NO_TARGET = Long.MIN_VALUE;

  private static final int NONE = -1;

  private final List<List<Prefix>> prefixesByVertex;

  /**
   * Each relation's kind, and then its targets and the complements of its sources in their order.
   * Large transactions have the same edges on many keys, and only the first key's are kept.
   */
  private final Set<IntList> signatures = new HashSet<>();

  private final BreadthFirstSearch search = new BreadthFirstSearch();

  /** A vertex precedes each other one whose {@code targetValue} exceeds its {@code sourceValue}. */
  record Endpoint(int vertex, long sourceValue, long targetValue) {}

  /** Creates the proof's edge between two vertices. */
  interface EdgeFactory {
    EdgeDraft createEdge(int from, int to);
  }

  /** The edges of one kind on one key, in one process or in real time. */
  private static final class Relation {
    final int kind;
    final IntList sources;
    final EdgeFactory factory;

    Relation(int kind, IntList sources, EdgeFactory factory) {
      this.kind = kind;
      this.sources = sources;
      this.factory = factory;
    }

    int getNextState(CycleAutomaton automaton, int state) {
      return kind == EdgeKind.REALTIME
          ? automaton.getStateAfterRealtime(state)
          : automaton.getNextState(state, kind);
    }
  }

  private record Prefix(Relation relation, int length) {}

  /** How many sources of a relation one search has listed in one state. */
  private static final class Cursor {
    int listedCount;

    /** The one index below {@link #listedCount} that was omitted as its own predecessor. */
    int omittedIndex = NONE;

    void listNewSources(Prefix prefix, int target, IntConsumer consumer) {
      IntList sources = prefix.relation().sources;
      if (omittedIndex != NONE
          && omittedIndex < prefix.length()
          && sources.getInt(omittedIndex) != target) {
        consumer.accept(sources.getInt(omittedIndex));
        omittedIndex = NONE;
      }
      for (; listedCount < prefix.length(); listedCount++) {
        if (sources.getInt(listedCount) == target) {
          omittedIndex = listedCount;
        } else {
          consumer.accept(sources.getInt(listedCount));
        }
      }
    }
  }

  InducedSubgraph(int vertexCount) {
    prefixesByVertex = Stream.<List<Prefix>>generate(ArrayList::new).limit(vertexCount).toList();
  }

  /** Adds edges of an {@link EdgeKind} among distinct vertices. */
  void addRelation(int kind, List<Endpoint> endpoints, EdgeFactory factory) {
    List<Endpoint> sorted = new ArrayList<>(endpoints);
    sorted.sort(Comparator.comparingLong(Endpoint::sourceValue));
    List<Endpoint> targets = new ArrayList<>(endpoints);
    targets.sort(Comparator.comparingLong(Endpoint::targetValue));
    IntList sources = new IntArrayList(0);
    Relation relation = new Relation(kind, sources, factory);
    IntList prefixLengths = new IntArrayList(targets.size());
    IntList signature = IntArrayList.of(kind);
    for (Endpoint target : targets) {
      while (sources.size() < sorted.size()
          && sorted.get(sources.size()).sourceValue() < target.targetValue()) {
        signature.add(~sorted.get(sources.size()).vertex());
        sources.add(sorted.get(sources.size()).vertex());
      }
      signature.add(target.vertex());
      prefixLengths.add(sources.size());
    }
    if (sources.isEmpty() || !signatures.add(signature)) {
      return;
    }
    for (int index = 0; index < targets.size(); index++) {
      if (prefixLengths.getInt(index) > 0) {
        prefixesByVertex
            .get(targets.get(index).vertex())
            .add(new Prefix(relation, prefixLengths.getInt(index)));
      }
    }
  }

  /**
   * Returns the vertices of a cycle that {@code type} allows, of which no proper subset forms
   * another, or an empty list. That is the shortest cycle through the highest vertex that is the
   * lowest of any cycle. If the vertices are in the order of a walk, few others have a higher
   * predecessor.
   */
  LongList findMinimalCycle(AnomalyType type, IntPredicate isEligible) {
    CycleAutomaton automaton = new CycleAutomaton(type);
    LongList shortest = LongList.of();
    for (int root = prefixesByVertex.size() - 1; root >= 0 && shortest.isEmpty(); root--) {
      for (int state = CycleAutomaton.RESTRICTED; state <= CycleAutomaton.UNRESTRICTED; state++) {
        LongList cycle =
            search.findCycle(
                createSource(root, isEligible),
                automaton,
                CycleAutomaton.packNode(root, state),
                Integer.MAX_VALUE);
        if (shortest.isEmpty() || (!cycle.isEmpty() && cycle.size() < shortest.size())) {
          shortest = cycle;
        }
      }
    }
    return shortest;
  }

  /** Returns the edges of a cycle of {@code type}. */
  List<EdgeDraft> createEdges(AnomalyType type, LongList cycle) {
    CycleAutomaton automaton = new CycleAutomaton(type);
    List<EdgeDraft> edges = new ArrayList<>();
    for (int index = 0; index < cycle.size(); index++) {
      int source = (int) cycle.getLong(index);
      int target = (int) cycle.getLong((index + 1) % cycle.size());
      edges.add(
          prefixesByVertex.get(target).stream()
              .filter(
                  prefix ->
                      prefix.relation().getNextState(automaton, CycleAutomaton.UNRESTRICTED)
                          != CycleAutomaton.REJECTED)
              .filter(
                  prefix -> prefix.relation().sources.subList(0, prefix.length()).contains(source))
              .map(Prefix::relation)
              .min(
                  Comparator.comparingInt(
                      relation -> EdgeKind.PREFERENCE_ORDER.indexOf(relation.kind)))
              .orElseThrow()
              .factory
              .createEdge(source, target));
    }
    return edges;
  }

  /** Returns the edges for one search, which omit the predecessors that it has already seen. */
  BreadthFirstSearch.PredecessorSource createSource(int minVertex, IntPredicate isEligible) {
    List<Map<Relation, Cursor>> cursorsByState = List.of(new HashMap<>(), new HashMap<>());
    return (automaton, node, predecessors) -> {
      int target = (int) CycleAutomaton.getVertex(node);
      for (Prefix prefix : prefixesByVertex.get(target)) {
        int state = prefix.relation().getNextState(automaton, CycleAutomaton.getState(node));
        if (state != CycleAutomaton.REJECTED) {
          Cursor cursor =
              cursorsByState.get(state).computeIfAbsent(prefix.relation(), _ -> new Cursor());
          cursor.listNewSources(
              prefix,
              target,
              source -> {
                if (source >= minVertex && isEligible.test(source)) {
                  predecessors.add(CycleAutomaton.packNode(source, state));
                }
              });
        }
      }
    };
  }
}
