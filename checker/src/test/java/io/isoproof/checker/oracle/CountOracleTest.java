package io.isoproof.checker.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.isoproof.checker.AnomalyCount;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.CountUnit;
import io.isoproof.checker.RandomlyTunedChecker;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the counts with brute force. Set {@code -Doracle.histories=1000000} for a long run. */
class CountOracleTest {
  private static final long FIRST_SEED = Long.getLong("oracle.firstSeed", 0);
  private static final long HISTORY_COUNT = Long.getLong("oracle.histories", 4_500);
  private static final List<ConsistencyModel> MODELS =
      ConsistencyModel.listReportedModels(List.of());

  /** The types of which an exact count was compared. */
  private final Set<AnomalyType> exactTypes = ConcurrentHashMap.newKeySet();

  @Test
  void countsEqualThoseOfBruteForce() {
    LongStream.range(FIRST_SEED, FIRST_SEED + HISTORY_COUNT)
        .parallel()
        .forEach(
            seed -> {
              List<RecordedTransaction> history = generateHistory(seed);
              assertThatCode(() -> assertCounts(history, seed))
                  .as(() -> "seed " + seed + "\n" + Shrinker.formatHistory(history))
                  .doesNotThrowAnyException();
            });

    // Two rw edges of a pair are adjacent, and an order edge leaves room for only one.
    assertThat(EnumSet.complementOf(EnumSet.copyOf(exactTypes)))
        .isSubsetOf(
            AnomalyType.G_NONADJACENT_ITEM,
            AnomalyType.G_NONADJACENT_ITEM_PROCESS,
            AnomalyType.G_NONADJACENT_ITEM_REALTIME,
            AnomalyType.G2_ITEM_PROCESS,
            AnomalyType.G2_ITEM_REALTIME,
            AnomalyType.G_NONADJACENT,
            AnomalyType.G_NONADJACENT_PROCESS,
            AnomalyType.G_NONADJACENT_REALTIME,
            AnomalyType.G2_PROCESS,
            AnomalyType.G2_REALTIME);
  }

  /** Gives the transaction at rank r the node "nr" and the wall time of r seconds. */
  private static List<RecordedTransaction> generateHistory(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    List<RecordedTransaction> history = new ArrayList<>(RandomHistory.generateHistory(seed));
    if (random.nextInt(20) == 0) {
      List<MicroOperation> garbage = List.of(new MicroOperation.Read(9, List.of(1L, 2L)));
      history.addAll(
          Stream.of(garbage, garbage)
              .map(
                  operations ->
                      RecordedTransaction.of("", -1, Outcome.OK, operations, Timing.of(0, 99)))
              .toList());
    }
    return IntStream.range(0, history.size())
        .mapToObj(
            rank -> {
              RecordedTransaction each = history.get(rank);
              Timing timing = each.timing();
              return new RecordedTransaction(
                  "T" + rank,
                  each.process(),
                  each.outcome(),
                  each.sweepKind(),
                  each.microOperations(),
                  new Timing(0, timing.startStamp(), timing.endStamp(), rank * 1_000_000L, 1),
                  "n" + rank,
                  null,
                  null);
            })
        .toList();
  }

  private void assertCounts(List<RecordedTransaction> history, long seed) {
    SplittableRandom random = new SplittableRandom(seed).split();
    ConsistencyModel model = MODELS.get(random.nextInt(MODELS.size()));
    Set<AnomalyType> types = model.getForbiddenAnomalies();
    types.add(AnomalyType.LOST_WRITE);
    CheckResult result =
        RandomlyTunedChecker.checkHistory(
            new InMemoryHistory(history, 1 << random.nextInt(4), List.of()),
            CheckOptions.forModels(model)
                .withAllModels(random.nextBoolean())
                .withThreadCount(random.nextInt(1, 3)),
            seed);
    List<AnomalyCount> counts = result.anomalyCounts();
    assertThat(counts).extracting(AnomalyCount::type).containsAll(result.proofs().keySet());
    for (AnomalyCount count : counts) {
      assertThat(count.countsBySecond())
          .containsOnlyKeys(Long.parseLong(count.node().substring(1)))
          .containsValue(count.count());
      if (count.exact()) {
        exactTypes.add(count.type());
      }
    }
    CountOracle oracle = new CountOracle(history, !types.contains(AnomalyType.G1A));
    for (AnomalyType type : result.proofs().keySet()) {
      if (!type.isCycle()) {
        assertDirectCounts(oracle, type, counts.stream().filter(it -> it.type() == type).toList());
      }
    }
    assertCycleCounts(new DirectGraph(history).listCycles(types), counts);
  }

  private static void assertDirectCounts(
      CountOracle oracle, AnomalyType type, List<AnomalyCount> counts) {
    List<String> expected =
        oracle.listAnomalies(type).stream().map(RecordedTransaction::node).toList();
    List<String> actual =
        counts.stream()
            .flatMap(count -> Collections.nCopies((int) count.count(), count.node()).stream())
            .toList();
    if (!counts.stream().allMatch(AnomalyCount::exact)) {
      assertThat(actual).as("lower bound of %s", type).hasSizeBetween(1, expected.size());
      Stream<RecordedTransaction> causes =
          type == AnomalyType.LOST_WRITE
              ? oracle.history().stream()
                  .filter(
                      each ->
                          each.sweep()
                              && Oracle.streamReads(each)
                                  .anyMatch(MicroOperation.Read::hasMissingRow))
              : Stream.of(AnomalyType.INCOMPATIBLE_ORDER, AnomalyType.DUPLICATE_ELEMENTS)
                  .flatMap(cause -> oracle.listAnomalies(cause).stream());
      assertThat(causes).as("the cause of the lower bound of %s", type).isNotEmpty();
    } else if (CountOracle.hasDefinedTransaction(type)) {
      assertThat(actual).as("%s", type).containsExactlyInAnyOrderElementsOf(expected);
    } else {
      assertThat(actual).as("%s", type).hasSameSizeAs(expected);
    }
  }

  private static void assertCycleCounts(List<DirectGraph.Cycle> cycles, List<AnomalyCount> counts) {
    assertThat(listCountedCycles(counts, CountUnit.TWO_TRANSACTION_CYCLE))
        .as("cycles of two transactions")
        .containsExactlyInAnyOrderElementsOf(describeCycles(cycles, /* isPair= */ true));
    List<String> remainingCycles = describeCycles(cycles, /* isPair= */ false);
    for (AnomalyCount count : counts) {
      // A proof, whose edges need not be direct, is the count of a type that has no other.
      boolean mayBeProof =
          count.count() == 1
              && counts.stream().filter(it -> it.type() == count.type()).count() == 1;
      for (String cycle : listCountedCycles(List.of(count), CountUnit.OTHER_CYCLE)) {
        assertThat(remainingCycles.remove(cycle) || mayBeProof).as("longer %s", cycle).isTrue();
        assertThat(count.exact()).isFalse();
      }
    }
  }

  private static List<String> listCountedCycles(List<AnomalyCount> counts, CountUnit unit) {
    return counts.stream()
        .filter(count -> count.unit() == unit)
        .flatMap(
            count ->
                Collections.nCopies(
                    (int) count.count(),
                    count.type() + " " + count.edgeKinds() + " " + count.node())
                    .stream())
        .toList();
  }

  private static List<String> describeCycles(List<DirectGraph.Cycle> cycles, boolean isPair) {
    return new ArrayList<>(
        cycles.stream()
            .filter(cycle -> (cycle.ranks().size() == 2) == isPair)
            .map(
                cycle ->
                    "%s %s n%d"
                        .formatted(
                            cycle.type(),
                            cycle.edgeKinds().stream().distinct().sorted().toList(),
                            cycle.selectWriter()))
            .toList());
  }
}
