package io.isoproof.checker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KnownAnomalyCheckTest {
  private static final AnomalyPattern MISSED_CONFLICT =
      new AnomalyPattern(AnomalyType.G_SINGLE_ITEM, List.of("rw", "ww"));
  private static final AnomalyPattern READ_SKEW =
      new AnomalyPattern(AnomalyType.G_SINGLE_ITEM, List.of("rw", "wr"));
  private static final AnomalyPattern LONG_FORK =
      new AnomalyPattern(AnomalyType.G_NONADJACENT_ITEM, List.of());

  private final List<RecordedTransaction> transactions = new ArrayList<>();
  private long nextKey = 1000;

  @Test
  void cycleWithoutADeclaredKindIsFoundThroughTheRemovedEdge() {
    // 1 -rw-> 0 -wr-> 2 -wr-> 1 is covered. 1 -rw-> 0 -ww-> 3 -ww-> 1 shares its rw edge.
    addLines("ax1 ay1 az1", "ry av2 rw1", "rz1 aw1", "ax2 av1", "rx12 ry1 rv12");

    assertThat(listUncoveredPatterns(READ_SKEW)).containsExactly("G-single-item [rw, ww]");
  }

  @Test
  void moreSevereCycleIsFoundThroughTheRemovedEdge() {
    // 0 -ww-> 1 -rw-> 0 is covered. 0 -ww-> 1 -wr-> 2 -wr-> 0 shares its ww edge.
    addLines("ax1 ay1 rw1", "ry ax2 az1", "rz1 aw1", "rx12 ry1");

    assertThat(listUncoveredPatterns(MISSED_CONFLICT)).containsExactly("G1c [wr, ww]");
  }

  @Test
  void cycleIsFoundThroughATransactionOfShorterCoveredOnes() {
    // 0 -wr-> 1 -wr-> 2 -rw-> 0 and 0 -wr-> 3 -wr-> 4 -rw-> 0 are covered. 0, 5, 6 and 7 are a
    // fork.
    addLines("ax1 ay1 az1", "rx1 au1", "ru1 rx", "ry1 av1", "rv1 ry", "rz1 rw", "aw1", "rw1 rz");

    assertThat(listUncoveredPatterns(READ_SKEW)).containsExactly("G-nonadjacent-item [rw, wr]");
  }

  @Test
  void oneLongCycleIsFoundAmongManyCoveredPairs() {
    for (int index = 0; index < 600; index++) {
      addMissedConflict();
      if (index == 377) {
        addLongFork();
      }
    }

    assertThat(listUncoveredPatterns(MISSED_CONFLICT))
        .containsExactly("G-nonadjacent-item [rw, wr]");
    assertThat(listUncoveredPatterns(MISSED_CONFLICT, LONG_FORK)).isEmpty();
  }

  /** Without declarations, a budget ends the count of a page's long cycles. */
  @Test
  void everyCoveredLongCycleIsCounted() {
    for (int index = 0; index < 4_000; index++) {
      addLongFork();
    }

    CheckResult result = Checker.check(new InMemoryHistory(transactions), createOptions(LONG_FORK));

    assertThat(result.anomalyCounts().stream().mapToLong(AnomalyCount::count).sum())
        .isEqualTo(4_000);
    assertThat(requireNonNull(result.knownCheck()).unknownReasonsByCluster()).isEmpty();
  }

  @Test
  void searchThatExceedsItsBudgetRulesOutNothing() {
    // One cycle through 2,000 transactions, where a search may hold 512.
    for (long key = 0; key < 2_000; key++) {
      addTransaction(new MicroOperation.Append(key, 1), createRead((key + 1) % 2_000, 1L));
    }

    CheckResult result =
        Histories.checkWithTuning(
            new InMemoryHistory(transactions),
            createOptions(new AnomalyPattern(AnomalyType.G1C, List.of())),
            Histories.MINIMAL_TUNING);

    assertThat(requireNonNull(result.knownCheck()).unknownReasonsByCluster().get(0))
        .contains("exceeded its budget");
  }

  /** Each cycle exceeds the budget of its page, and is within that of a repeated search. */
  @Test
  void searchGivesUpOnceManyPagesExceedTheirBudgetsAndKeepsItsProofs() {
    AnomalyPattern pattern = new AnomalyPattern(AnomalyType.G1C, List.of());
    addWriteReadCycle(30);
    assertThat(requireNonNull(checkWithSmallPages(pattern).knownCheck()).unknownReasonsByCluster())
        .isEmpty();
    for (int index = 0; index < 100; index++) {
      addWriteReadCycle(30);
    }

    CheckResult result = checkWithSmallPages(pattern);

    assertThat(requireNonNull(result.knownCheck()).unknownReasonsByCluster().get(0))
        .contains("exceeded its budget");
    assertThat(result.proofs()).containsKey(AnomalyType.G1C);

    addLines("ax1 ay1", "rx ry1", "rx1");
    assertThat(checkWithSmallPages(pattern).proofs().values().stream().flatMap(List::stream))
        .map(AnomalyPattern::describeProof)
        .contains(READ_SKEW);
  }

  @Test
  void knownAnomalyHidesNeitherAnUnsweptKeyNorAnUnprovenLoss() {
    addLines("ax1 ay1 @0-1", "ry ax2 @0-1", "az1 @0-1", "sweep rx12 ry1 @5-6");

    CheckResult result =
        Checker.check(new InMemoryHistory(transactions), createOptions(MISSED_CONFLICT));

    assertThat(result.clusterVerdicts()).isEqualTo(Map.of(0, Verdict.INVALID));
    assertThat(requireNonNull(result.knownCheck()).unknownReasonsByCluster().get(0))
        .contains("did not read every written key");
  }

  @Test
  void knownLossDoesNotHideAnUnsweptKey() {
    addLines("ax1 @0-1", "az1 @0-1", "sweep rx @5-6");

    CheckResult result =
        Checker.check(
            new InMemoryHistory(transactions),
            createOptions(new AnomalyPattern(AnomalyType.LOST_WRITE, List.of())));

    assertThat(result.proofs()).containsKey(AnomalyType.LOST_WRITE);
    assertThat(requireNonNull(result.knownCheck()).unknownReasonsByCluster().get(0))
        .contains("did not read every written key");
  }

  /** The last read leaves key x without edges. */
  @Test
  void liveCheckKeepsAnUncoveredCycleWhoseKeyLaterLosesItsOrder() {
    addLines("ax1 ay1", "rx ry1", "rx1", "ax2", "rx12");
    for (int index = 0; index < 20; index++) {
      addMissedConflict();
    }
    addLines("rx21");
    List<Proof> announced = new ArrayList<>();

    CheckResult result =
        Histories.checkWithTuning(
            new GrowingHistory(new InMemoryHistory(transactions, 1, List.of())),
            createOptions(
                    MISSED_CONFLICT, new AnomalyPattern(AnomalyType.INCOMPATIBLE_ORDER, List.of()))
                .withAnomalyListener(announced::add),
            Histories.MINIMAL_TUNING);

    assertThat(announced).map(AnomalyPattern::describeProof).contains(READ_SKEW);
    assertThat(result.anomalyCounts()).map(AnomalyCount::describePattern).contains(READ_SKEW);
  }

  /** Returns those of the counts, after verifying that each has a proof and any tuning agrees. */
  private List<String> listUncoveredPatterns(AnomalyPattern... patterns) {
    CheckOptions options = createOptions(patterns);
    CheckResult result = Checker.check(new InMemoryHistory(transactions), options);
    List<AnomalyPattern> uncovered = selectUncovered(result, options);
    assertThat(result.proofs().values().stream().flatMap(List::stream))
        .map(AnomalyPattern::describeProof)
        .containsAll(uncovered);
    CheckResult tuned =
        Histories.checkWithTuning(
            new InMemoryHistory(transactions, 4, List.of()), options, Histories.MINIMAL_TUNING);
    assertThat(selectUncovered(tuned, options)).isEqualTo(uncovered);
    return uncovered.stream().map(AnomalyPattern::formatName).toList();
  }

  private static List<AnomalyPattern> selectUncovered(CheckResult result, CheckOptions options) {
    return result.anomalyCounts().stream()
        .map(AnomalyCount::describePattern)
        .filter(pattern -> !pattern.isIncludedIn(options.knownPatterns()))
        .distinct()
        .toList();
  }

  private static CheckOptions createOptions(AnomalyPattern... patterns) {
    return CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION)
        .withThreadCount(2)
        .withKnownPatterns(List.of(patterns));
  }

  private CheckResult checkWithSmallPages(AnomalyPattern pattern) {
    return Histories.checkWithTuning(
        new InMemoryHistory(transactions),
        createOptions(pattern),
        new Tuning(3, 1024, 1, 0, 0, 0, 1, 1, Duration.ZERO));
  }

  private void addLines(String... lines) {
    transactions.addAll(Histories.parseTransactions(lines));
  }

  private void addMissedConflict() {
    long first = nextKey++;
    long second = nextKey++;
    addTransaction(new MicroOperation.Append(first, 1), new MicroOperation.Append(second, 1));
    addTransaction(createRead(second), new MicroOperation.Append(first, 2));
    addTransaction(createRead(first, 1L, 2L), createRead(second, 1L));
  }

  private void addWriteReadCycle(int length) {
    for (int index = 0; index < length; index++) {
      addTransaction(
          new MicroOperation.Append(nextKey + index, 1),
          createRead(nextKey + (index + 1) % length, 1L));
    }
    nextKey += length;
  }

  private void addLongFork() {
    long first = nextKey++;
    long second = nextKey++;
    addTransaction(new MicroOperation.Append(first, 1));
    addTransaction(new MicroOperation.Append(second, 1));
    addTransaction(createRead(first, 1L), createRead(second));
    addTransaction(createRead(first), createRead(second, 1L));
  }

  private void addTransaction(MicroOperation... operations) {
    int rank = transactions.size();
    transactions.add(
        RecordedTransaction.of(
            "T" + rank, rank, Outcome.OK, List.of(operations), Timing.of(0, 1000)));
  }

  private static MicroOperation createRead(long key, Long... values) {
    return new MicroOperation.Read(key, List.of(values));
  }
}
