package io.isoproof.checker.oracle;

import static io.isoproof.checker.oracle.Oracle.streamAppends;
import static io.isoproof.checker.oracle.Oracle.streamReads;

import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.OrderScope;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tries every simple cycle of a small history's ok transactions. It covers the cycle types that no
 * operational model decides alone, such as G-single-item-realtime.
 */
final class CycleEnumeration {
  private final List<RecordedTransaction> transactions;
  private final List<Read> orderedReads;

  CycleEnumeration(List<RecordedTransaction> history) {
    transactions = history.stream().filter(each -> each.outcome() == Outcome.OK).toList();
    List<Read> reads = history.stream().flatMap(Oracle::streamReads).toList();
    orderedReads = reads.stream().filter(read -> hasOneOrder(read.key(), reads)).toList();
  }

  /** Returns whether a cycle has {@code type} or a type that it includes. */
  boolean hasCycle(AnomalyType type) {
    return IntStream.range(0, transactions.size())
        .anyMatch(first -> canClosePath(type, List.of(first), ""));
  }

  /** {@code edges} has a character for each edge of {@code path}: r for rw, and d for any other. */
  private boolean canClosePath(AnomalyType type, List<Integer> path, String edges) {
    for (int next = path.getFirst(); next < transactions.size(); next++) {
      boolean isDependency = hasDependency(type, path.getLast(), next);
      if (next == path.getLast()
          || !(isDependency || hasAntiDependency(type, path.getLast(), next))) {
        continue;
      }
      String extendedEdges = edges + (isDependency ? "d" : "r");
      List<Integer> extendedPath = Stream.concat(path.stream(), Stream.of(next)).toList();
      if (next == path.getFirst()
          ? matchesClass(type.getCycleClass(), extendedEdges)
          : !path.contains(next) && canClosePath(type, extendedPath, extendedEdges)) {
        return true;
      }
    }
    return false;
  }

  private static boolean matchesClass(CycleClass cycleClass, String edges) {
    return switch (cycleClass) {
      case G0, G1C -> !edges.contains("r");
      case G_SINGLE -> edges.indexOf('r') == edges.lastIndexOf('r');
      case G_NONADJACENT -> !edges.repeat(2).contains("rr");
      case G2 -> true;
    };
  }

  private boolean hasDependency(AnomalyType type, int sourceIndex, int targetIndex) {
    RecordedTransaction source = transactions.get(sourceIndex);
    RecordedTransaction target = transactions.get(targetIndex);
    return orderedReads.stream()
            .anyMatch(read -> findFirstIndex(read, source) < findLastIndex(read, target))
        || (!type.isWriteCycle()
            && streamOrderedReads(target)
                .anyMatch(read -> findFirstIndex(read, source) < read.values().size()))
        || (type.getOrderScope() != OrderScope.NONE
            && source.process() == target.process()
            && sourceIndex < targetIndex)
        || (type.getOrderScope() == OrderScope.REALTIME && Oracle.endsBefore(source, target));
  }

  private boolean hasAntiDependency(AnomalyType type, int sourceIndex, int targetIndex) {
    return streamOrderedReads(transactions.get(sourceIndex))
        .filter(read -> type.hasPredicateEdges() || !read.hasMissingRow())
        .anyMatch(
            read -> findLastIndex(read, transactions.get(targetIndex)) == read.values().size());
  }

  private Stream<Read> streamOrderedReads(RecordedTransaction reader) {
    return streamReads(reader).filter(orderedReads::contains);
  }

  private static int findFirstIndex(Read read, RecordedTransaction writer) {
    return streamIndexes(read, writer).min().orElse(Integer.MAX_VALUE);
  }

  private static int findLastIndex(Read read, RecordedTransaction writer) {
    return streamIndexes(read, writer).max().orElse(-1);
  }

  /** The index of an element that {@code read} lacks is its length. */
  private static IntStream streamIndexes(Read read, RecordedTransaction writer) {
    return streamAppends(writer)
        .filter(append -> append.key() == read.key())
        .mapToInt(append -> read.values().indexOf(append.value()))
        .map(index -> index < 0 ? read.values().size() : index);
  }

  private static boolean hasOneOrder(long key, List<Read> reads) {
    List<Long> longest = List.of();
    for (Read read : reads.stream().filter(each -> each.key() == key).toList()) {
      int length = Math.min(longest.size(), read.values().size());
      if (!longest.subList(0, length).equals(read.values().subList(0, length))) {
        return false;
      }
      longest = length < read.values().size() ? read.values() : longest;
    }
    return longest.stream().distinct().count() == longest.size();
  }
}
