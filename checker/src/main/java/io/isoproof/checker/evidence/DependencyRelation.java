package io.isoproof.checker.evidence;

import io.isoproof.checker.evidence.LoadedTransaction.ObservedRead;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.inference.KeyView;
import io.isoproof.checker.search.CycleAutomaton;
import io.isoproof.proof.Edge;
import io.isoproof.proof.ReadReference;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * The transitive dependencies among a few transactions: the order of a key, of a process and of
 * real time is one step however far it reaches. One thread owns an instance.
 */
final class DependencyRelation {
  /** The kind of a real-time edge, which the stored graph does not have. */
  static final int REALTIME = EdgeKind.MASK;

  private static final int UNREAD = Integer.MAX_VALUE;

  private final TransactionCache history;
  private final Timeline timeline;
  private final LongFunction<KeyView> keyLoader;
  private final Map<Long, List<VersionOrder>> orders = new HashMap<>();

  /**
   * One reason why a transaction precedes another.
   *
   * @param kind an {@link EdgeKind} or {@link #REALTIME}
   * @param edgeFactory creates the proof's edge, which may load a witness
   */
  record Dependency(int kind, Supplier<Edge> edgeFactory) {
    int getNextState(CycleAutomaton automaton, int state) {
      return kind == REALTIME
          ? automaton.getStateAfterRealtime(state)
          : automaton.getNextState(state, kind);
    }
  }

  /** The index of each element in the longest read. */
  private record VersionOrder(
      boolean isUnique, Long2IntMap indexes, IntFunction<ReadReference> witnessFinder) {
    static VersionOrder fromRead(
        boolean isUnique, LongList values, IntFunction<ReadReference> witnessFinder) {
      Long2IntMap indexes = new Long2IntOpenHashMap();
      indexes.defaultReturnValue(UNREAD);
      values.forEach((long value) -> indexes.putIfAbsent(value, indexes.size()));
      return new VersionOrder(isUnique, indexes, witnessFinder);
    }

    long findFirst(LongList appends) {
      return appends
          .longStream()
          .reduce((left, right) -> indexes.get(right) < indexes.get(left) ? right : left)
          .orElseThrow();
    }

    long findLast(LongList appends) {
      return appends
          .longStream()
          .reduce((left, right) -> indexes.get(right) > indexes.get(left) ? right : left)
          .orElseThrow();
    }
  }

  DependencyRelation(TransactionCache history, Timeline timeline, LongFunction<KeyView> keyLoader) {
    this.history = history;
    this.timeline = timeline;
    this.keyLoader = keyLoader;
  }

  /** Returns the reasons why {@code from} precedes {@code to}, which must be different. */
  List<Dependency> listDependencies(LoadedTransaction from, LoadedTransaction to) {
    List<Dependency> dependencies = new ArrayList<>();
    for (long key : from.getKeys()) {
      if (to.getKeys().contains(key)) {
        orders
            .computeIfAbsent(key, this::loadOrder)
            .forEach(order -> addDataDependencies(from, to, key, order, dependencies));
      }
    }
    long source = from.getRank();
    long target = to.getRank();
    if (from.isOk()
        && source < target
        && from.getRecorded().process() == to.getRecorded().process()) {
      dependencies.add(
          new Dependency(EdgeKind.PROCESS, () -> new Edge.ProcessOrder(source, target)));
    }
    if (from.isOk() && timeline.isUsed() && timeline.getEnd(source) < timeline.getStart(target)) {
      dependencies.add(new Dependency(REALTIME, () -> new Edge.RealtimeOrder(source, target)));
    }
    return dependencies;
  }

  /** Returns whether {@code transaction} committed even if reads are dirty. */
  boolean hasCertainlyCommitted(LoadedTransaction transaction) {
    return transaction.isOk()
        || transaction.getKeys().stream()
            .anyMatch(key -> keyLoader.apply(key).isAnySwept(transaction.getAppends(key)));
  }

  private List<VersionOrder> loadOrder(long key) {
    KeyView view = keyLoader.apply(key);
    if (view.isOrdered()) {
      return List.of(
          VersionOrder.fromRead(
              true,
              view.getVersionOrder(),
              length ->
                  history
                      .loadTransaction(view.findWitness(length))
                      .findRead(key, read -> read.values().size() >= length)
                      .reference()));
    }
    return view.listWriteOrderReaders()
        .longStream()
        .mapToObj(history::loadTransaction)
        .flatMap(reader -> reader.getReads(key).stream())
        .map(read -> VersionOrder.fromRead(false, read.values(), _ -> read.reference()))
        .toList();
  }

  private void addDataDependencies(
      LoadedTransaction from,
      LoadedTransaction to,
      long key,
      VersionOrder order,
      List<Dependency> dependencies) {
    if (!from.getAppends(key).isEmpty()) {
      findWriteWrite(from, to, key, order).ifPresent(dependencies::add);
    }
    if (!order.isUnique()) {
      return;
    }
    if (!from.getAppends(key).isEmpty()) {
      findWriteRead(from, to, key, order).ifPresent(dependencies::add);
    }
    if (!to.getAppends(key).isEmpty()) {
      addAntiDependencies(from, to, key, order, dependencies);
    }
  }

  private Optional<Dependency> findWriteWrite(
      LoadedTransaction from, LoadedTransaction to, long key, VersionOrder order) {
    if (to.getAppends(key).isEmpty()) {
      return Optional.empty();
    }
    long earlier = order.findFirst(from.getAppends(key));
    long later = order.findLast(to.getAppends(key));
    int earlierIndex = order.indexes().get(earlier);
    int laterIndex = order.indexes().get(later);
    int witnessLength = (laterIndex == UNREAD ? earlierIndex : laterIndex) + 1;
    Supplier<Edge> factory =
        () ->
            new Edge.WriteWrite(
                from.getRank(),
                to.getRank(),
                history.formatKey(key),
                history.formatElement(earlier),
                history.formatElement(later),
                order.witnessFinder().apply(witnessLength));
    return earlierIndex < laterIndex
        ? Optional.of(new Dependency(EdgeKind.WRITE_WRITE, factory))
        : Optional.empty();
  }

  private Optional<Dependency> findWriteRead(
      LoadedTransaction from, LoadedTransaction to, long key, VersionOrder order) {
    long value = order.findFirst(from.getAppends(key));
    return to.getReads(key).stream()
        .filter(read -> order.indexes().get(value) < read.values().size())
        .findFirst()
        .map(
            read ->
                new Dependency(
                    EdgeKind.WRITE_READ,
                    () ->
                        new Edge.WriteRead(
                            from.getRank(),
                            to.getRank(),
                            history.formatKey(key),
                            history.formatElement(value),
                            read.reference().operation())));
  }

  private void addAntiDependencies(
      LoadedTransaction from,
      LoadedTransaction to,
      long key,
      VersionOrder order,
      List<Dependency> dependencies) {
    long value = order.findLast(to.getAppends(key));
    Optional<ObservedRead> staleRead =
        from.getReads(key).stream()
            .filter(read -> read.values().size() <= order.indexes().get(value))
            .findFirst();
    if (staleRead.isEmpty()) {
      return;
    }
    int operation = staleRead.get().reference().operation();
    String keyName = history.formatKey(key);
    String element = history.formatElement(value);
    dependencies.add(
        new Dependency(
            EdgeKind.READ_WRITE,
            () -> new Edge.ReadWrite(from.getRank(), to.getRank(), keyName, element, operation)));
    if (!from.getAppends(key).isEmpty()) {
      String ownElement = history.formatElement(from.getAppends(key).getLong(0));
      dependencies.add(
          new Dependency(
              EdgeKind.SNAPSHOT_WRITE_WRITE,
              () ->
                  new Edge.SnapshotWriteWrite(
                      from.getRank(), to.getRank(), keyName, ownElement, element, operation)));
    }
  }
}
