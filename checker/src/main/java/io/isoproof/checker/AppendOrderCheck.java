package io.isoproof.checker;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.search.AppendOrderSearch;
import io.isoproof.checker.search.AppendOrderSearch.Conflict;
import io.isoproof.checker.search.AppendOrderSearch.GraphIsCyclic;
import io.isoproof.checker.search.AppendOrderSearch.OrderExists;
import io.isoproof.checker.search.AppendOrderSearch.Result;
import io.isoproof.checker.search.AppendOrderSearch.Undecided;
import io.isoproof.checker.search.CycleSearch;
import io.isoproof.checker.search.CycleTypes;
import io.isoproof.checker.storage.RankMultimap;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.OrderScope;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Rules out the verdict valid unless some order of the unread appends gives no forbidden cycle. No
 * proof can state that every order gives one. The pipeline's thread owns an instance.
 */
final class AppendOrderCheck {
  /** For the other classes, every acyclic graph has such an order. */
  private static final Set<CycleClass> ORDER_DEPENDENT_CLASSES =
      Set.of(CycleClass.G_SINGLE, CycleClass.G_NONADJACENT);

  private final HistorySource history;
  private final Inference inference;
  private final DependencyGraph graph;
  private final CycleSearch cycleSearch;
  private final Storage storage;
  private final Map<AnomalyType, Optional<String>> reasonsByType = new EnumMap<>(AnomalyType.class);

  /** Creates the check of a finished history. */
  AppendOrderCheck(
      HistorySource history,
      Inference inference,
      DependencyGraph graph,
      CycleSearch cycleSearch,
      Storage storage) {
    this.history = history;
    this.inference = inference;
    this.graph = graph;
    this.cycleSearch = cycleSearch;
    this.storage = storage;
  }

  /** Returns why one of {@code types} may occur in every order of the unread appends. */
  Optional<String> explainConflict(Set<AnomalyType> types) {
    return listOrderDependentTypes(types).stream()
        .flatMap(type -> reasonsByType.computeIfAbsent(type, this::explainType).stream())
        .findFirst();
  }

  /** Returns those of {@code types} that the order of the unread appends can decide. */
  List<AnomalyType> listOrderDependentTypes(Set<AnomalyType> types) {
    // With a sweep, an unread append rules out valid unless it follows the sweep.
    if (inference.hasSweepBegun() || AnomalyPolicy.permitsDirtyReads(types)) {
      return List.of();
    }
    return CycleTypes.listWidestTypes(types).stream()
        .filter(type -> ORDER_DEPENDENT_CLASSES.contains(type.getCycleClass()))
        .map(cycleSearch::narrowType)
        .toList();
  }

  /** Writers in different strongly connected components can take the order of those. */
  private Optional<String> explainType(AnomalyType type) {
    OrderScope scope = type.getOrderScope();
    return inference.applyToTimelines(
        scope == OrderScope.REALTIME ? history.listSupplementaryTimelines() : List.of(),
        timelines ->
            cycleSearch
                .findCycleMembers(timelines, type.withCycleClass(CycleClass.G2))
                .flatMap(isMember -> searchOrders(timelines, isMember, type)));
  }

  private Optional<String> searchOrders(
      TimelineUnion timelines, LongPredicate isMember, AnomalyType type) {
    RankMultimap keysByWriter = loadKeysByWriter(isMember);
    if (keysByWriter.isEmpty()) {
      return Optional.empty();
    }
    Function<AnomalyType, Result> orderFinder =
        searchedType -> {
          try (AppendOrderSearch search =
              new AppendOrderSearch(
                  graph, timelines, isMember, keysByWriter, searchedType, storage)) {
            return search.findOrder();
          }
        };
    // An order without G-nonadjacent has no G-single, and is faster to find.
    Result result = orderFinder.apply(type.withCycleClass(CycleClass.G_NONADJACENT));
    if (type.getCycleClass() == CycleClass.G_SINGLE && !(result instanceof OrderExists)) {
      result = orderFinder.apply(type);
    }
    return describeResult(result, type, keysByWriter);
  }

  private RankMultimap loadKeysByWriter(LongPredicate isMember) {
    RankMultimap keysByWriter = new RankMultimap(storage);
    inference.visitUnreadWriters(
        (key, writers) -> {
          long[] members = LongStream.of(writers).filter(isMember).toArray();
          if (members.length > 1) {
            synchronized (keysByWriter) {
              LongStream.of(members).forEach(writer -> keysByWriter.addValue(writer, key));
            }
          }
        });
    return keysByWriter;
  }

  private Optional<String> describeResult(
      Result result, AnomalyType type, RankMultimap keysByWriter) {
    return switch (result) {
      case OrderExists() -> Optional.empty();
      case GraphIsCyclic() ->
          Optional.of("The history has %s or a more severe cycle without a proof.".formatted(type));
      case Conflict(long first, long second) ->
          Optional.of(
              ("Transactions %s and %s append to key %s, and no read returned those appends."
                      + " Either order of them gives %s or a more severe cycle in every order of the other unread appends,"
                      + " which only reads of their keys could prove.")
                  .formatted(
                      history.getTransaction(first).id(),
                      history.getTransaction(second).id(),
                      history.formatKey(findSharedKey(keysByWriter, first, second)),
                      type));
      case Undecided(long rank) ->
          Optional.of(
              ("The search for an order of the unread appends without %s exceeded its budget at transaction %s."
                      + " Read each key at the end of the history, and keep its operations in time order.")
                  .formatted(type, history.getTransaction(rank).id()));
    };
  }

  private static long findSharedKey(
      RankMultimap keysByWriter, long firstWriter, long secondWriter) {
    long[] firstKeys = keysByWriter.listValues(firstWriter);
    return LongStream.of(keysByWriter.listValues(secondWriter))
        .filter(key -> Arrays.binarySearch(firstKeys, key) >= 0)
        .findFirst()
        .orElseThrow();
  }
}
