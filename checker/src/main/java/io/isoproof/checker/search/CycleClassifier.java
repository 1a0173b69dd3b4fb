package io.isoproof.checker.search;

import io.isoproof.checker.count.Category;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Names a cycle by the narrowest of some types that its edges allow. Instances are immutable. */
final class CycleClassifier {
  private static final int NO_KIND = -1;

  /**
   * A cycle's category, and the transactions that may stand for it.
   *
   * @param writerIndexes the indexes in the cycle of the targets of its rw edges, whose appends
   *     were missed; or else of the sources of its other data edges; or else all
   */
  record Classification(Category category, IntList writerIndexes) {
    /** Returns the lowest rank of those transactions. {@code ranks} maps an index to its rank. */
    long selectWriter(IntToLongFunction ranks) {
      long writer = Long.MAX_VALUE;
      for (int index = 0; index < writerIndexes.size(); index++) {
        writer = Math.min(writer, ranks.applyAsLong(writerIndexes.getInt(index)));
      }
      return writer;
    }
  }

  private final List<AnomalyType> types;

  CycleClassifier(Set<AnomalyType> types) {
    this.types = types.stream().filter(AnomalyType::isCycle).sorted().toList();
  }

  /**
   * Returns empty if no type allows the cycle.
   *
   * @param kindSets for each transaction, a bit for each {@link EdgeKind} that leads to the next
   * @param isCertain whether every outcome is ok. Otherwise a write cycle is G1c
   */
  Optional<Classification> classifyCycle(IntList kindSets, boolean isCertain) {
    for (AnomalyType type : types) {
      CycleAutomaton automaton = new CycleAutomaton(type);
      int[] kinds = kindSets.intStream().map(kindSet -> selectKind(kindSet, automaton)).toArray();
      if ((isCertain || !type.isWriteCycle()) && matchesClass(kinds, type.getCycleClass())) {
        int usedKinds = IntStream.of(kinds).reduce(0, (bits, kind) -> bits | 1 << kind);
        return Optional.of(
            new Classification(
                new Category(type, usedKinds, kinds.length > 2), listWriterIndexes(kinds)));
      }
    }
    return Optional.empty();
  }

  private static int selectKind(int kindSet, CycleAutomaton automaton) {
    return EdgeKind.PREFERENCE_ORDER
        .intStream()
        .filter(kind -> (kindSet >>> kind & 1) != 0)
        .filter(
            kind ->
                kind == EdgeKind.REALTIME ? automaton.usesRealtime() : automaton.allowsKind(kind))
        .findFirst()
        .orElse(NO_KIND);
  }

  private static boolean matchesClass(int[] kinds, CycleClass cycleClass) {
    int readWriteCount = 0;
    boolean hasAdjacentReadWrites = false;
    for (int index = 0; index < kinds.length; index++) {
      if (kinds[index] == NO_KIND) {
        return false;
      }
      if (EdgeKind.isAntiDependency(kinds[index])) {
        readWriteCount++;
        hasAdjacentReadWrites |= EdgeKind.isAntiDependency(kinds[(index + 1) % kinds.length]);
      }
    }
    return switch (cycleClass) {
      case G_SINGLE -> readWriteCount <= 1;
      case G_NONADJACENT -> !hasAdjacentReadWrites;
      case G0, G1C, G2 -> true;
    };
  }

  private static IntList listWriterIndexes(int[] kinds) {
    IntList missedWriters = new IntArrayList();
    IntList otherWriters = new IntArrayList();
    for (int index = 0; index < kinds.length; index++) {
      switch (kinds[index]) {
        case EdgeKind.READ_WRITE, EdgeKind.PREDICATE_READ_WRITE ->
            missedWriters.add((index + 1) % kinds.length);
        case EdgeKind.PROCESS, EdgeKind.REALTIME -> {}
        default -> otherWriters.add(index);
      }
    }
    if (!missedWriters.isEmpty()) {
      return missedWriters;
    }
    return otherWriters.isEmpty()
        ? IntArrayList.toList(IntStream.range(0, kinds.length))
        : otherWriters;
  }
}
