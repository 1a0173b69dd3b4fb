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
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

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
  private final Map<AnomalyType, Result> resultsByType = new EnumMap<>(AnomalyType.class);
  private @Nullable RankMultimap keysByWriter;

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
    // With a sweep, an unread append rules out valid unless it follows the sweep.
    if (inference.hasSweepBegun() || AnomalyPolicy.permitsDirtyReads(types)) {
      return Optional.empty();
    }
    return types.stream()
        .filter(type -> type.isCycle() && ORDER_DEPENDENT_CLASSES.contains(type.getCycleClass()))
        .filter(type -> AnomalyPolicy.isWidestType(type, types))
        .flatMap(
            type ->
                describeResult(resultsByType.computeIfAbsent(type, this::findOrder), type).stream())
        .findFirst();
  }

  private Result findOrder(AnomalyType type) {
    OrderScope scope = type.getOrderScope();
    return inference.applyToTimelines(
        scope == OrderScope.REALTIME ? history.listSupplementaryTimelines() : List.of(),
        timelines -> {
          if (cycleSearch.rulesOutCycles(timelines, AnomalyType.ofCycle(CycleClass.G2, scope))
              || loadKeysByWriter().isEmpty()) {
            return new OrderExists();
          }
          // An order without G-nonadjacent has no G-single, and is faster to find.
          Result result =
              runSearch(timelines, AnomalyType.ofCycle(CycleClass.G_NONADJACENT, scope));
          return result instanceof OrderExists || type.getCycleClass() != CycleClass.G_SINGLE
              ? result
              : runSearch(timelines, type);
        });
  }

  private Result runSearch(TimelineUnion timelines, AnomalyType type) {
    try (AppendOrderSearch search =
        new AppendOrderSearch(graph, timelines, loadKeysByWriter(), type, storage)) {
      return search.findOrder();
    }
  }

  private RankMultimap loadKeysByWriter() {
    if (keysByWriter == null) {
      RankMultimap loaded = new RankMultimap(storage);
      inference.visitUnreadWriters(
          (key, writers) -> {
            synchronized (loaded) {
              LongStream.of(writers).forEach(writer -> loaded.addValue(writer, key));
            }
          });
      keysByWriter = loaded;
    }
    return keysByWriter;
  }

  private Optional<String> describeResult(Result result, AnomalyType type) {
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
                      history.formatKey(findSharedKey(first, second)),
                      type));
      case Undecided(long rank) ->
          Optional.of(
              ("The search for an order of the unread appends without %s exceeded its budget at transaction %s."
                      + " Read each key at the end of the history.")
                  .formatted(type, history.getTransaction(rank).id()));
    };
  }

  private long findSharedKey(long firstWriter, long secondWriter) {
    long[] firstKeys = loadKeysByWriter().listValues(firstWriter);
    return LongStream.of(loadKeysByWriter().listValues(secondWriter))
        .filter(key -> Arrays.binarySearch(firstKeys, key) >= 0)
        .findFirst()
        .orElseThrow();
  }
}
