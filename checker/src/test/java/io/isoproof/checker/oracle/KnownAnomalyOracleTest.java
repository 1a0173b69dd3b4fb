package io.isoproof.checker.oracle;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.isoproof.checker.AnomalyCount;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.RandomlyTunedChecker;
import io.isoproof.checker.Verdict;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.checker.oracle.DirectGraph.Cycle;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares checks with known patterns with a list of every simple cycle. Set {@code
 * -Doracle.histories=1000000} for a long run.
 */
class KnownAnomalyOracleTest {
  private static final long FIRST_SEED = Long.getLong("oracle.firstSeed", 0);
  private static final long HISTORY_COUNT = Long.getLong("oracle.histories", 6_000);
  private static final List<ConsistencyModel> MODELS =
      Stream.of(ConsistencyModel.values()).filter(model -> model.forbids(AnomalyType.G1A)).toList();

  /** The histories in which every cycle is covered, and those that also have an uncovered one. */
  private final LongAdder coveredHistoryCount = new LongAdder();

  private final LongAdder mixedHistoryCount = new LongAdder();

  @Test
  void noPatternHidesACycleThatItDoesNotCover() {
    LongStream.range(FIRST_SEED, FIRST_SEED + HISTORY_COUNT)
        .parallel()
        .forEach(
            seed -> {
              List<RecordedTransaction> history = RandomHistory.generateHistory(seed);
              assertThatCode(() -> compareWithOracle(history, seed))
                  .as(() -> "seed " + seed + "\n" + Shrinker.formatHistory(history))
                  .doesNotThrowAnyException();
            });

    assertThat(coveredHistoryCount.sum()).isGreaterThan(HISTORY_COUNT / 100);
    assertThat(mixedHistoryCount.sum()).isGreaterThan(HISTORY_COUNT / 100);
  }

  private void compareWithOracle(List<RecordedTransaction> history, long seed) {
    SplittableRandom random = new SplittableRandom(seed).split();
    ConsistencyModel model = MODELS.get(random.nextInt(MODELS.size()));
    CheckOptions options =
        CheckOptions.forModels(model)
            .withAllModels(random.nextBoolean())
            .withThreadCount(random.nextInt(1, 3));
    DirectGraph graph = new DirectGraph(history);
    List<Cycle> cycles = graph.listCycles(model.getForbiddenAnomalies());
    // A check takes far longer than the oracle, and one cycle can hide nothing.
    if (cycles.size() < 2 && random.nextInt(16) != 0) {
      return;
    }
    CheckResult plain = Checker.check(new InMemoryHistory(history), options);
    List<AnomalyPattern> patterns = drawPatterns(cycles, plain, random);

    CheckResult result =
        RandomlyTunedChecker.checkHistory(
            new InMemoryHistory(history, 1 << random.nextInt(4), List.of()),
            options.withKnownPatterns(patterns),
            seed);

    String context = model + " with " + patterns;
    assertThat(result.verdict()).as(context).isEqualTo(plain.verdict());
    List<AnomalyCount> uncoveredCounts =
        result.anomalyCounts().stream()
            .filter(count -> !isCovered(count.type(), count.edgeKinds(), patterns))
            .toList();
    for (AnomalyType type : plain.proofs().keySet()) {
      if (!type.isCycle() && !isCovered(type, List.of(), patterns)) {
        assertThat(uncoveredCounts).as(context).extracting(AnomalyCount::type).contains(type);
      }
    }
    List<AnomalyType> uncoveredProofTypes =
        result.proofs().values().stream()
            .flatMap(List::stream)
            .filter(proof -> !AnomalyPattern.describeProof(proof).isIncludedIn(patterns))
            .map(proof -> proof.type())
            .toList();
    assertThat(uncoveredCounts)
        .as(context)
        .extracting(AnomalyCount::type)
        .containsAll(uncoveredProofTypes);

    List<Cycle> covered = cycles.stream().filter(cycle -> isCovered(cycle, patterns)).toList();
    List<Cycle> uncovered = cycles.stream().filter(cycle -> !isCovered(cycle, patterns)).toList();
    if (!covered.isEmpty()) {
      (uncovered.isEmpty() ? coveredHistoryCount : mixedHistoryCount).increment();
    }
    // No false alarm: a proof's edges need not be direct, and a count's are.
    for (AnomalyCount count : uncoveredCounts) {
      if (count.type().isCycle() && !uncoveredProofTypes.contains(count.type())) {
        assertThat(uncovered).as(context).extracting(Cycle::type).contains(count.type());
      }
    }
    List<String> reasons =
        List.copyOf(requireNonNull(result.knownCheck()).unknownReasonsByCluster().values());
    if (uncoveredCounts.stream().noneMatch(count -> count.type().isCycle())) {
      assertThat(reasons).as(context).noneMatch(reason -> reason.contains("exceeded its budget"));
      for (Cycle cycle : uncovered) {
        assertThat(cycle.ranks()).as("%s: missed pair %s", context, cycle).hasSizeGreaterThan(2);
        assertThat(covered)
            .as("%s: hidden %s", context, cycle)
            .anyMatch(other -> mayFollowFrom(cycle, other, patterns, graph));
      }
    }
    if (uncoveredCounts.isEmpty() && reasons.isEmpty() && cycles.isEmpty()) {
      assertThat(plain.verdict() == Verdict.VALID || !plain.proofs().isEmpty() || isEmpty(plain))
          .as("%s: %s", context, plain.reason())
          .isTrue();
    }
  }

  private static boolean isEmpty(CheckResult result) {
    return result.statistics().okCount() == 0 || result.statistics().keyCount() == 0;
  }

  /**
   * Returns whether {@code cycle} passes through an edge of the {@code covered} one, which is more
   * severe and whose declared kinds it has. With parallel edges, a cycle has several types.
   */
  private static boolean mayFollowFrom(
      Cycle cycle, Cycle covered, List<AnomalyPattern> patterns, DirectGraph graph) {
    boolean hasParallelEdges =
        listEdges(covered).stream()
            .anyMatch(edge -> graph.streamKinds(edge.getFirst(), edge.getLast()).count() > 1);
    return !Collections.disjoint(listEdges(cycle), listEdges(covered))
        && (hasParallelEdges
            || (cycle.type().includesCycles(covered.type())
                && isCovered(covered.type(), cycle.edgeKinds(), patterns)));
  }

  private static List<List<Integer>> listEdges(Cycle cycle) {
    List<Integer> ranks = cycle.ranks();
    return IntStream.range(0, ranks.size())
        .mapToObj(index -> List.of(ranks.get(index), ranks.get((index + 1) % ranks.size())))
        .toList();
  }

  /** Declares most of what occurs, so that an uncovered cycle is often the only one. */
  private static List<AnomalyPattern> drawPatterns(
      List<Cycle> cycles, CheckResult plain, SplittableRandom random) {
    List<AnomalyPattern> shapes =
        new ArrayList<>(
            Stream.concat(
                    cycles.stream()
                        .map(
                            cycle ->
                                new AnomalyPattern(
                                    cycle.type(), normalizeKinds(cycle.edgeKinds()))),
                    plain.proofs().values().stream()
                        .flatMap(List::stream)
                        .map(AnomalyPattern::describeProof))
                .distinct()
                .toList());
    for (int count = random.nextInt(3); count > 0 && shapes.size() > 1; count--) {
      shapes.remove(random.nextInt(shapes.size()));
    }
    shapes.add(new AnomalyPattern(AnomalyType.FUTURE_READ, List.of()));
    return shapes.stream()
        .map(
            shape ->
                new AnomalyPattern(
                    shape.type(),
                    shape.edgeKinds().stream().filter(_ -> random.nextInt(6) != 0).toList()))
        .distinct()
        .limit(AnomalyPattern.MAX_COUNT)
        .toList();
  }

  private static boolean isCovered(Cycle cycle, List<AnomalyPattern> patterns) {
    return isCovered(cycle.type(), cycle.edgeKinds(), patterns);
  }

  private static boolean isCovered(
      AnomalyType type, List<String> edgeKinds, List<AnomalyPattern> patterns) {
    Set<String> kinds = Set.copyOf(normalizeKinds(edgeKinds));
    return patterns.stream()
        .anyMatch(pattern -> pattern.type() == type && kinds.containsAll(pattern.edgeKinds()));
  }

  private static List<String> normalizeKinds(List<String> edgeKinds) {
    return edgeKinds.stream()
        .flatMap(
            kind ->
                kind.startsWith("snapshot-ww")
                    ? Stream.of("rw", "ww")
                    : Stream.of(kind.replace("rwp", "rw")))
        .toList();
  }
}
