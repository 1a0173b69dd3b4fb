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

  /** A transaction's first and last append in the order, and its shortest and longest read. */
  private static final class Access {
    final int vertex;
    final LoadedTransaction transaction;
    long firstValue;
    long firstIndex = InducedSubgraph.NO_SOURCE;
    long lastValue;
    long lastIndex = InducedSubgraph.NO_TARGET;
    long minReadLength = InducedSubgraph.NO_SOURCE;
    long maxReadLength = InducedSubgraph.NO_TARGET;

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
      minReadLength = Math.min(minReadLength, read.values().size());
      maxReadLength = Math.max(maxReadLength, read.values().size());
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
    addRelation(
        graph,
        EdgeKind.READ_WRITE,
        access -> new Endpoint(access.vertex, access.minReadLength, access.lastIndex + 1),
        (from, to) -> EdgeDraft.fromEdge(createReadWrite(from, to)));
    addRelation(
        graph,
        EdgeKind.SNAPSHOT_WRITE_WRITE,
        access ->
            new Endpoint(
                access.vertex,
                access.lastIndex >= 0 ? access.minReadLength : InducedSubgraph.NO_SOURCE,
                access.lastIndex + 1),
        (from, to) -> EdgeDraft.fromEdge(createSnapshotWriteWrite(from, to)));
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

  private Edge.ReadWrite createReadWrite(Access from, Access to) {
    ObservedRead read =
        from.transaction.findRead(key, each -> each.values().size() <= to.lastIndex);
    return new Edge.ReadWrite(
        from.getRank(),
        to.getRank(),
        history.formatKey(key),
        history.formatElement(to.lastValue),
        read.reference().operation());
  }

  private Edge createSnapshotWriteWrite(Access from, Access to) {
    Edge.ReadWrite edge = createReadWrite(from, to);
    return new Edge.SnapshotWriteWrite(
        edge.from(),
        edge.to(),
        edge.key(),
        history.formatElement(from.firstValue),
        edge.element(),
        edge.operation());
  }
}
