package io.isoproof.checker;

import static io.isoproof.checker.Histories.ALL_MODELS;
import static io.isoproof.checker.Histories.MINIMAL_TUNING;
import static io.isoproof.checker.Histories.checkWithTuning;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares checks of random histories that differ only in what must not matter. */
class InvarianceTest {
  private static final int SEED_COUNT = Integer.getInteger("isoproof.invariance.seeds", 400);

  private static HistorySource splitIntoBlocks(List<RecordedTransaction> transactions, long seed) {
    return new InMemoryHistory(transactions, 1 + (int) (seed % 7), List.of());
  }

  private static Tuning createTuning(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return new Tuning(
        1 + random.nextInt(4),
        random.nextInt(40),
        8,
        random.nextInt(12),
        random.nextInt(12),
        random.nextInt(2),
        random.nextInt(1, 16),
        random.nextInt(1, 5),
        Duration.ZERO);
  }

  private static List<AnomalyType> listDirectTypes(CheckResult result) {
    return result.proofs().keySet().stream().filter(type -> !type.isCycle()).toList();
  }

  private static List<AnomalyCount> listExactCounts(CheckResult result) {
    return result.anomalyCounts().stream()
        .filter(count -> count.unit() != CountUnit.OTHER_CYCLE)
        .toList();
  }

  @Test
  void verdictsStatisticsAndCountsDoNotDependOnBlockSizeOrTuning() {
    Set<AnomalyType> seenTypes = EnumSet.noneOf(AnomalyType.class);
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      List<RecordedTransaction> transactions = FaultyDatabase.generateHistory(seed, 60);
      CheckResult expected = Checker.check(new InMemoryHistory(transactions), ALL_MODELS);
      CheckResult actual =
          checkWithTuning(splitIntoBlocks(transactions, seed), ALL_MODELS, createTuning(seed));

      assertThat(actual.modelVerdicts()).as("seed %d", seed).isEqualTo(expected.modelVerdicts());
      assertThat(listDirectTypes(actual)).as("seed %d", seed).isEqualTo(listDirectTypes(expected));
      assertThat(actual.statistics())
          .as("seed %d", seed)
          .usingRecursiveComparison()
          .ignoringFields("dependencyCount", "staleReadCount")
          .isEqualTo(expected.statistics());
      assertThat(listExactCounts(actual)).as("seed %d", seed).isEqualTo(listExactCounts(expected));
      seenTypes.addAll(expected.proofs().keySet());
    }
    assertThat(seenTypes).hasSizeGreaterThan(15);
  }

  /** Key x is archived with the edge to its observed writer, and then again without it. */
  @Test
  void restoredKeyKeepsTheEdgesOfAnUnreadIndeterminateAppend() {
    List<RecordedTransaction> transactions =
        Histories.parseTransactions("ry1", "info ay1 ax1", "ry1 rx", "info ax2");
    Tuning onePartition = new Tuning(1, 2, transactions.size(), 0, 0, 8, 1, 1, Duration.ZERO);

    CheckResult result =
        checkWithTuning(new InMemoryHistory(transactions, 1, List.of()), ALL_MODELS, onePartition);

    assertThat(result.proofs()).containsKey(AnomalyType.G_SINGLE_ITEM);
  }

  @Test
  void verdictsDoNotDependOnRanks() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      List<RecordedTransaction> transactions = FaultyDatabase.generateHistory(seed, 60);
      List<RecordedTransaction> byProcess =
          transactions.stream()
              .sorted(Comparator.comparingLong(RecordedTransaction::process))
              .toList();

      assertThat(
              checkWithTuning(splitIntoBlocks(byProcess, seed), ALL_MODELS, createTuning(seed))
                  .modelVerdicts())
          .as("seed %d", seed)
          .isEqualTo(Checker.check(new InMemoryHistory(transactions), ALL_MODELS).modelVerdicts());
    }
  }

  @Test
  void liveResultEqualsColdResult() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      HistorySource history = splitIntoBlocks(FaultyDatabase.generateHistory(seed, 60), seed);

      assertThat(checkWithTuning(new GrowingHistory(history), ALL_MODELS, createTuning(seed)))
          .as("seed %d", seed)
          .isEqualTo(checkWithTuning(history, ALL_MODELS, createTuning(seed)));
    }
  }

  /** An interim result caches the examples of all types. */
  @Test
  void interimResultsLeaveTheFinalResultUnchanged() throws InterruptedException {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      HistorySource history = splitIntoBlocks(FaultyDatabase.generateHistory(seed, 60), seed);
      HistorySource growing = new GrowingHistory(history);
      try (LiveCheck check = new LiveCheck(growing, ALL_MODELS, createTuning(seed))) {
        for (growing.refresh(); !growing.isComplete(); growing.refresh()) {
          CheckResult _ = check.computeInterimResult();
        }

        assertThat(check.awaitResult())
            .as("seed %d", seed)
            .isEqualTo(checkWithTuning(history, ALL_MODELS, createTuning(seed)));
      }
    }
  }

  @Test
  void verdictForOneModelEqualsItsVerdictAmongAllModels() {
    for (long seed = 0; seed < SEED_COUNT / 4; seed++) {
      HistorySource history = new InMemoryHistory(FaultyDatabase.generateHistory(seed, 60));
      Map<ConsistencyModel, Verdict> verdicts = Checker.check(history, ALL_MODELS).modelVerdicts();
      for (ConsistencyModel model : ConsistencyModel.listReportedModels(List.of())) {
        assertThat(Checker.check(history, CheckOptions.forModels(model)).modelVerdicts())
            .as("seed %d", seed)
            .containsExactly(Map.entry(model, verdicts.get(model)));
      }
    }
  }

  @Test
  void resultDoesNotDependOnThreadCountOrMemoryLimit(@TempDir Path scratchDirectory) {
    CheckOptions spilling =
        ALL_MODELS.withMemoryLimitBytes(1).withScratchDirectory(scratchDirectory);
    for (long seed = 0; seed < SEED_COUNT / 20; seed++) {
      HistorySource history =
          new InMemoryHistory(FaultyDatabase.generateHistory(seed, 2000), 50, List.of());
      Tuning tuning = seed == 0 ? MINIMAL_TUNING : createTuning(seed);
      CheckResult expected = checkWithTuning(history, ALL_MODELS, tuning);

      assertThat(checkWithTuning(history, ALL_MODELS.withThreadCount(5), tuning))
          .as("seed %d", seed)
          .isEqualTo(expected);
      assertThat(checkWithTuning(history, spilling, tuning))
          .as("seed %d", seed)
          .isEqualTo(expected);
    }
    assertThat(scratchDirectory).isEmptyDirectory();
  }
}
