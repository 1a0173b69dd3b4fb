package io.isoproof.checker.evidence;

import io.isoproof.checker.evidence.InducedSubgraph.Endpoint;
import io.isoproof.checker.evidence.LoadedTransaction.ObservedRead;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.inference.KeyView;
import io.isoproof.checker.search.BreadthFirstSearch;
import io.isoproof.checker.search.CycleAutomaton;
import io.isoproof.checker.search.CycleTypes;
import io.isoproof.history.ClockEvidence.MessageChain;
import io.isoproof.history.ClockSample;
import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.Edge;
import io.isoproof.proof.ReadReference;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;

/** Reduces closed walks to minimal cycles. One thread owns an instance. */
final class CycleMinimizer {
  private final TransactionCache history;
  private final DependencyGraph dependencyGraph;
  private final TimelineUnion timelines;
  private final LongFunction<KeyView> keyLoader;

  CycleMinimizer(
      TransactionCache history,
      DependencyGraph dependencyGraph,
      TimelineUnion timelines,
      LongFunction<KeyView> keyLoader) {
    this.dependencyGraph = dependencyGraph;
    this.history = history;
    this.timelines = timelines;
    this.keyLoader = keyLoader;
  }

  /**
   * Returns a minimal cycle within {@code walk}, with the narrowest type that its transactions
   * allow. The message chain of one edge can order members that have no times, and a verifier
   * counts those edges too.
   */
  MinimalCycle minimizeWalk(List<LoadedTransaction> walk, AnomalyType widestType) {
    Set<MessageChain> chains = new LinkedHashSet<>();
    MinimalCycle cycle = minimizeWalk(walk, widestType, chains);
    while (chains.addAll(listChains(cycle))) {
      cycle = minimizeWalk(cycle.members(), widestType, chains);
    }
    return cycle;
  }

  private static List<MessageChain> listChains(MinimalCycle cycle) {
    return cycle.listClockWitnesses().stream()
        .map(ClockWitness::evidence)
        .filter(MessageChain.class::isInstance)
        .map(MessageChain.class::cast)
        .toList();
  }

  private MinimalCycle minimizeWalk(
      List<LoadedTransaction> walk, AnomalyType widestType, Set<MessageChain> chains) {
    List<LoadedTransaction> members = walk.stream().distinct().toList();
    List<ReadReference> conflictingReads = new ArrayList<>();
    InducedSubgraph graph = buildGraph(members, chains, conflictingReads);
    LongList cycle = findCycle(graph, members, widestType);
    if (cycle.isEmpty()) {
      throw new UnprovableClaimException(
          "transactions "
              + members.stream().map(LoadedTransaction::getRank).toList()
              + " form no cycle of type "
              + widestType,
          null);
    }
    if (cycle.size() < members.size()) {
      return minimizeWalk(
          cycle.longStream().mapToObj(vertex -> members.get((int) vertex)).toList(),
          widestType,
          chains);
    }
    for (AnomalyType type : CycleTypes.listIncludedTypes(widestType)) {
      LongList narrowerCycle = type == widestType ? LongList.of() : findCycle(graph, members, type);
      if (!narrowerCycle.isEmpty()) {
        return new MinimalCycle(members, graph.createEdges(type, narrowerCycle), conflictingReads);
      }
    }
    return new MinimalCycle(members, graph.createEdges(widestType, cycle), conflictingReads);
  }

  /**
   * Returns a subsequence of {@code path} with the same ends, which may replace it in a walk of
   * {@code type}.
   */
  List<LoadedTransaction> shortenPath(List<LoadedTransaction> path, AnomalyType type) {
    InducedSubgraph graph = buildGraph(path, Set.of(), new ArrayList<>());
    BreadthFirstSearch.PredecessorSource source = graph.createSource(0, _ -> true);
    CycleAutomaton automaton = new CycleAutomaton(type);
    List<LoadedTransaction> remaining = new ArrayList<>();
    for (int vertex = path.size() - 1; vertex >= 0; ) {
      LoadedTransaction target = path.get(vertex);
      remaining.add(target);
      // A shortcut other than rw cannot make the class of a walk less severe.
      LongList nodes = new LongArrayList();
      source.listPredecessors(
          automaton, CycleAutomaton.packNode(vertex, CycleAutomaton.RESTRICTED), nodes);
      vertex =
          nodes
              .longStream()
              .mapToInt(node -> (int) CycleAutomaton.getVertex(node))
              .filter(earlier -> path.get(earlier).getRank() != target.getRank())
              .reduce(vertex - 1, Math::min);
    }
    return remaining.reversed();
  }

  private InducedSubgraph buildGraph(
      List<LoadedTransaction> members,
      Set<MessageChain> chains,
      List<ReadReference> conflictingReads) {
    InducedSubgraph graph = new InducedSubgraph(members.size());
    chains.forEach(chain -> addChainEdges(graph, members, chain));
    addOrderEdges(graph, members);
    forEachSharedKey(members, (key, users) -> addDataEdges(graph, key, users, conflictingReads));
    return graph;
  }

  private LongList findCycle(
      InducedSubgraph graph, List<LoadedTransaction> members, AnomalyType type) {
    BitSet eligible = new BitSet();
    for (int vertex = 0; vertex < members.size(); vertex++) {
      eligible.set(vertex, !type.isWriteCycle() || hasCertainlyCommitted(members.get(vertex)));
    }
    return graph.findMinimalCycle(type, eligible::get);
  }

  /** The graph knows the writers that the sweep read only if a verdict needs them. */
  private boolean hasCertainlyCommitted(LoadedTransaction transaction) {
    return !dependencyGraph.mayHaveAborted(transaction.getRank())
        || transaction
            .getKeys()
            .longStream()
            .anyMatch(key -> keyLoader.apply(key).isAnySwept(transaction.getAppends(key)));
  }

  private void addOrderEdges(InducedSubgraph graph, List<LoadedTransaction> members) {
    Map<Long, List<Endpoint>> ranksByProcess = new HashMap<>();
    Map<Integer, List<Endpoint>> intervalsByTimeline = new TreeMap<>();
    for (int vertex = 0; vertex < members.size(); vertex++) {
      LoadedTransaction member = members.get(vertex);
      long rank = member.getRank();
      ranksByProcess
          .computeIfAbsent(member.getRecorded().process(), _ -> new ArrayList<>())
          .add(new Endpoint(vertex, member.isOk() ? rank : InducedSubgraph.NO_SOURCE, rank));
      for (int index : timelines.getTimelineIndexes(dependencyGraph.getPageIndex(rank))) {
        Timeline timeline = timelines.getTimelines().get(index);
        intervalsByTimeline
            .computeIfAbsent(index, _ -> new ArrayList<>())
            .add(
                new Endpoint(
                    vertex,
                    timeline.hasEnd(rank) ? timeline.getEnd(rank) : InducedSubgraph.NO_SOURCE,
                    timeline.getStart(rank)));
      }
    }
    for (List<Endpoint> ranks : ranksByProcess.values()) {
      graph.addRelation(
          EdgeKind.PROCESS,
          ranks,
          (from, to) ->
              EdgeDraft.fromEdge(
                  new Edge.ProcessOrder(members.get(from).getRank(), members.get(to).getRank())));
    }
    for (List<Endpoint> intervals : intervalsByTimeline.values()) {
      graph.addRelation(
          EdgeKind.REALTIME,
          intervals,
          (from, to) -> {
            long source = members.get(from).getRank();
            long target = members.get(to).getRank();
            return EdgeDraft.fromClockEvidence(
                source, target, history.findClockEvidence(source, target));
          });
    }
  }

  /** Adds the edges from the members that end before {@code chain} to those that start after it. */
  private static void addChainEdges(
      InducedSubgraph graph, List<LoadedTransaction> members, MessageChain chain) {
    ClockSample first = chain.samples().getFirst();
    ClockSample last = chain.samples().getLast();
    List<Endpoint> endpoints = new ArrayList<>();
    for (int vertex = 0; vertex < members.size(); vertex++) {
      Timing timing = members.get(vertex).getRecorded().timing();
      boolean isSource =
          members.get(vertex).isOk()
              && timing.stream() == first.stream()
              && timing.endStamp() < first.sendStamp();
      boolean isTarget =
          timing.stream() == last.stream() && last.receiveStamp() < timing.startStamp();
      if (isSource || isTarget) {
        endpoints.add(new Endpoint(vertex, isSource ? 0 : 1, isTarget ? 1 : 0));
      }
    }
    graph.addRelation(
        EdgeKind.REALTIME,
        endpoints,
        (from, to) ->
            EdgeDraft.fromClockEvidence(
                members.get(from).getRank(), members.get(to).getRank(), Optional.of(chain)));
  }

  /** Passes each key on which two members can conflict, in order, with its users by vertex. */
  private static void forEachSharedKey(
      List<LoadedTransaction> members, BiConsumer<Long, Map<Integer, LoadedTransaction>> consumer) {
    record KeyUse(long key, int vertex) {}
    List<KeyUse> uses = new ArrayList<>();
    for (int vertex = 0; vertex < members.size(); vertex++) {
      for (long key : members.get(vertex).getKeys()) {
        uses.add(new KeyUse(key, vertex));
      }
    }
    uses.sort(Comparator.comparingLong(KeyUse::key));
    for (int index = 0; index < uses.size(); ) {
      long key = uses.get(index).key();
      Map<Integer, LoadedTransaction> users = new TreeMap<>();
      for (; index < uses.size() && uses.get(index).key() == key; index++) {
        users.put(uses.get(index).vertex(), members.get(uses.get(index).vertex()));
      }
      if (users.size() > 1
          && users.values().stream().anyMatch(user -> !user.getAppends(key).isEmpty())) {
        consumer.accept(key, users);
      }
    }
  }

  /**
   * Adds the edges of one key. If it has no single order, also adds the reads that show this to
   * {@code conflictingReads}, without which a verifier would derive shortcuts from it.
   */
  private void addDataEdges(
      InducedSubgraph graph,
      long key,
      Map<Integer, LoadedTransaction> users,
      List<ReadReference> conflictingReads) {
    KeyView view = keyLoader.apply(key);
    KeyDependencies dependencies = new KeyDependencies(history, key, users, view.getOrder());
    dependencies.addWriteEdges(graph);
    if (view.isOrdered()) {
      dependencies.addReadEdges(graph);
    }
    listReads(view.listConflictingReaders(), key)
        .forEach(read -> conflictingReads.add(read.reference()));
  }

  private List<ObservedRead> listReads(LongList readers, long key) {
    return readers
        .longStream()
        .mapToObj(history::loadTransaction)
        .flatMap(reader -> reader.getReads(key).stream())
        .toList();
  }
}
