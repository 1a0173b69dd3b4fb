package io.isoproof.checker.evidence;

import io.isoproof.checker.evidence.InducedSubgraph.Endpoint;
import io.isoproof.checker.evidence.LoadedTransaction.ObservedRead;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.inference.KeyView;
import io.isoproof.proof.Edge;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntToLongFunction;

/**
 * The dependencies among some transactions that one order of a key gives. One thread owns an
 * instance.
 */
final class KeyDependencies {
  private static final int UNREAD = Integer.MAX_VALUE;

  private final TransactionCache history;
  private final long key;
  private final IntToLongFunction witnessFinder;
  private final Map<Integer, Access> accessesByVertex = new TreeMap<>();

  /**
   * A transaction's first and last append in the order, and its shortest and longest read other
   * than a missing row.
   */
  private static final class Access {
    final int vertex;
    final LoadedTransaction transaction;
    long firstValue;
    long firstIndex = InducedSubgraph.NO_SOURCE;
    long lastValue;
    long lastIndex = InducedSubgraph.NO_TARGET;
    long minReadLength = InducedSubgraph.NO_SOURCE;
    long maxReadLength = InducedSubgraph.NO_TARGET;
    boolean hasMissingRow;

    Access(int vertex, LoadedTransaction transaction) {
      this.vertex = vertex;
      this.transaction = transaction;
    }

    void addAppend(long value, int index) {
      if (index < firstIndex) {
        firstIndex = index;
        firstValue = value;
      }
      if (index > lastIndex) {
        lastIndex = index;
        lastValue = value;
      }
    }

    void addRead(ObservedRead read) {
      if (read.hasMissingRow()) {
        hasMissingRow = true;
        return;
      }
      minReadLength = Math.min(minReadLength, read.values().size());
      maxReadLength = Math.max(maxReadLength, read.values().size());
    }

    long getMinReadLength(boolean isPredicate) {
      if (isPredicate) {
        return hasMissingRow ? 0 : InducedSubgraph.NO_SOURCE;
      }
      return minReadLength;
    }

    long getRank() {
      return transaction.getRank();
    }
  }

  /** Locates the operations of {@code transactionsByVertex} in {@code order}. */
  KeyDependencies(
      TransactionCache history,
      long key,
      Map<Integer, LoadedTransaction> transactionsByVertex,
      KeyView.ObservedOrder order) {
    this.history = history;
    this.key = key;
    witnessFinder = order.witnessFinder();
    transactionsByVertex.forEach(
        (vertex, transaction) -> {
          Access access = new Access(vertex, transaction);
          transaction
              .getAppends(key)
              .forEach(
                  (long value) -> {
                    int index = order.indexFinder().applyAsInt(value);
                    access.addAppend(value, index < 0 ? UNREAD : index);
                  });
          transaction.getReads(key).forEach(access::addRead);
          accessesByVertex.put(vertex, access);
        });
  }

  void addWriteEdges(InducedSubgraph graph) {
    addRelation(
        graph,
        EdgeKind.WRITE_WRITE,
        access -> new Endpoint(access.vertex, access.firstIndex, access.lastIndex),
        this::createWriteWrite);
  }

  /** Adds the edges that hold only if every read is a prefix of the order. */
  void addReadEdges(InducedSubgraph graph) {
    addRelation(
        graph,
        EdgeKind.WRITE_READ,
        access -> new Endpoint(access.vertex, access.firstIndex, access.maxReadLength),
        (from, to) -> EdgeDraft.fromEdge(createWriteRead(from, to)));
    addAntiDependencies(graph, /* isPredicate= */ false);
    if (accessesByVertex.values().stream().anyMatch(access -> access.hasMissingRow)) {
      addAntiDependencies(graph, /* isPredicate= */ true);
    }
  }

  private void addAntiDependencies(InducedSubgraph graph, boolean isPredicate) {
    addRelation(
        graph,
        EdgeKind.selectAntiDependency(isPredicate),
        access ->
            new Endpoint(access.vertex, access.getMinReadLength(isPredicate), access.lastIndex + 1),
        (from, to) -> EdgeDraft.fromEdge(createReadWrite(from, to, isPredicate)));
    addRelation(
        graph,
        isPredicate ? EdgeKind.PREDICATE_SNAPSHOT_WRITE_WRITE : EdgeKind.SNAPSHOT_WRITE_WRITE,
        access ->
            new Endpoint(
                access.vertex,
                access.lastIndex >= 0
                    ? access.getMinReadLength(isPredicate)
                    : InducedSubgraph.NO_SOURCE,
                access.lastIndex + 1),
        (from, to) -> EdgeDraft.fromEdge(createSnapshotWriteWrite(from, to, isPredicate)));
  }

  private void addRelation(
      InducedSubgraph graph,
      int kind,
      Function<Access, Endpoint> locator,
      BiFunction<Access, Access, EdgeDraft> factory) {
    graph.addRelation(
        kind,
        accessesByVertex.values().stream().map(locator).toList(),
        (from, to) -> factory.apply(getAccess(from), getAccess(to)));
  }

  private Access getAccess(int vertex) {
    return Objects.requireNonNull(accessesByVertex.get(vertex));
  }

  private EdgeDraft createWriteWrite(Access from, Access to) {
    int length = (int) (to.lastIndex == UNREAD ? from.firstIndex : to.lastIndex) + 1;
    long witness = witnessFinder.applyAsLong(length);
    return new EdgeDraft(
        witness,
        () ->
            new Edge.WriteWrite(
                from.getRank(),
                to.getRank(),
                history.formatKey(key),
                history.formatElement(from.firstValue),
                history.formatElement(to.lastValue),
                history
                    .loadTransaction(witness)
                    .findRead(
                        key,
                        read ->
                            read.values().size() >= length
                                && showsOrder(read.values(), from.firstValue, to.lastValue))
                    .reference()));
  }

  private static boolean showsOrder(LongList values, long earlier, long later) {
    int index = values.indexOf(earlier);
    return index >= 0 && !values.subList(0, index).contains(later);
  }

  private Edge createWriteRead(Access from, Access to) {
    ObservedRead read =
        to.transaction.findRead(key, each -> from.firstIndex < each.values().size());
    return new Edge.WriteRead(
        from.getRank(),
        to.getRank(),
        history.formatKey(key),
        history.formatElement(from.firstValue),
        read.reference().operation());
  }

  private Edge createReadWrite(Access from, Access to, boolean isPredicate) {
    String keyName = history.formatKey(key);
    String element = history.formatElement(to.lastValue);
    int operation = findEarlierRead(from, to, isPredicate);
    return isPredicate
        ? new Edge.PredicateReadWrite(from.getRank(), to.getRank(), keyName, element, operation)
        : new Edge.ReadWrite(from.getRank(), to.getRank(), keyName, element, operation);
  }

  private Edge createSnapshotWriteWrite(Access from, Access to, boolean isPredicate) {
    String keyName = history.formatKey(key);
    String fromElement = history.formatElement(from.firstValue);
    String toElement = history.formatElement(to.lastValue);
    int operation = findEarlierRead(from, to, isPredicate);
    return isPredicate
        ? new Edge.PredicateSnapshotWriteWrite(
            from.getRank(), to.getRank(), keyName, fromElement, toElement, operation)
        : new Edge.SnapshotWriteWrite(
            from.getRank(), to.getRank(), keyName, fromElement, toElement, operation);
  }

  /** Returns the index of a read of {@code from} that lacks the last append of {@code to}. */
  private int findEarlierRead(Access from, Access to, boolean isPredicate) {
    return from.transaction
        .findRead(
            key,
            read -> read.hasMissingRow() == isPredicate && read.values().size() <= to.lastIndex)
        .reference()
        .operation();
  }
}
