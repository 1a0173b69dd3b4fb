package io.isoproof.checker;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.search.AppendOrderSearch;
import io.isoproof.checker.search.AppendOrderSearch.Conflict;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.OrderScope;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Rules out the verdict valid where both orders of two unread appends give a forbidden cycle. No
 * proof can state that case distinction. The pipeline's thread owns an instance.
 */
final class AppendOrderCheck {
  private static final List<AnomalyType> TYPES =
      List.of(
          AnomalyType.ofCycle(CycleClass.G_SINGLE, OrderScope.NONE),
          AnomalyType.ofCycle(CycleClass.G_NONADJACENT, OrderScope.NONE),
          AnomalyType.ofCycle(CycleClass.G_SINGLE, OrderScope.PROCESS),
          AnomalyType.ofCycle(CycleClass.G_NONADJACENT, OrderScope.PROCESS));

  private final HistorySource history;
  private final Inference inference;
  private final DependencyGraph graph;
  private final Timeline timeline;
  private final WorkerPool pool;
  private final Map<AnomalyType, Optional<Conflict>> conflictsByType =
      new EnumMap<>(AnomalyType.class);

  /** Creates the check of a finished history. */
  AppendOrderCheck(
      HistorySource history,
      Inference inference,
      DependencyGraph graph,
      Timeline timeline,
      WorkerPool pool) {
    this.history = history;
    this.inference = inference;
    this.graph = graph;
    this.timeline = timeline;
    this.pool = pool;
  }

  /** Returns why one of {@code types} occurs in every order of the unread appends. */
  Optional<String> explainConflict(Set<AnomalyType> types) {
    // With a sweep, an unread append rules out valid unless it follows the sweep.
    if (inference.hasSweepBegun() || AnomalyPolicy.permitsDirtyReads(types)) {
      return Optional.empty();
    }
    return TYPES.stream()
        .filter(types::contains)
        .flatMap(
            type ->
                conflictsByType.computeIfAbsent(type, this::findConflict).stream()
                    .map(conflict -> describeConflict(conflict, type)))
        .findFirst();
  }

  private Optional<Conflict> findConflict(AnomalyType type) {
    AppendOrderSearch search = new AppendOrderSearch(graph, timeline, pool, type);
    if (!search.hasCycle()) {
      return Optional.empty();
    }
    Queue<Conflict> conflicts = new ConcurrentLinkedQueue<>();
    inference.visitUnreadWriters(
        (key, writers) -> search.findConflict(key, writers).ifPresent(conflicts::add));
    return conflicts.stream().min(Comparator.comparingLong(Conflict::key));
  }

  private String describeConflict(Conflict conflict, AnomalyType type) {
    return ("Transactions %s and %s append to key %s, and no read returned those appends."
            + " Either order of them gives %s or a more severe cycle, which only a read of that key could prove.")
        .formatted(
            history.getTransaction(conflict.firstWriter()).id(),
            history.getTransaction(conflict.secondWriter()).id(),
            history.formatKey(conflict.key()),
            type);
  }
}
