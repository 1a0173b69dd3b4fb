package io.isoproof.benchmarks.check;

import static io.isoproof.benchmarks.check.GeneratedHistories.TRANSACTION_COUNT;
import static io.isoproof.benchmarks.check.GeneratedHistories.listProofs;
import static io.isoproof.benchmarks.check.GeneratedHistories.parseTrial;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.benchmarks.generator.HistoryGenerator;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.CheckStatistics;
import io.isoproof.checker.Checker;
import io.isoproof.checker.Verdict;
import io.isoproof.history.HistorySource;
import io.isoproof.history.run.RunHistory;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelGenerationTest {
  private static final int EPOCH_COUNT = 4;

  /** Simulations that disagreed on a key would give incompatible reads or duplicate appends. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "-c strong-snapshot-isolation",
        "-c strong-snapshot-isolation --plant G-single-item,G1c --plant-spacing 50000",
        "-c strict-serializable --isolation serializable --timeout-fraction 0.2",
        "-c read-committed --isolation broken"
      })
  void joinsEpochsIntoOneConsistentHistory(String arguments, @TempDir Path runDirectory)
      throws IOException {
    ExpectedAnswer expected = parseTrial(Scenario.FEW_KEYS, arguments).getExpectedAnswer();
    HistoryGenerator.generateRun(expected.options(), TRANSACTION_COUNT / EPOCH_COUNT, runDirectory);

    try (HistorySource history = RunHistory.open(runDirectory)) {
      CheckResult result =
          Checker.check(history, CheckOptions.forModels(expected.model()).withThreadCount(2));

      assertThat(history.getBlockCount()).isEqualTo(2 * EPOCH_COUNT);
      assertThat(expected.findMismatches(listProofs(result))).isEmpty();
      assertThat(result.verdict()).isEqualTo(expected.isValid() ? Verdict.VALID : Verdict.INVALID);
      CheckStatistics statistics = result.statistics();
      assertThat(statistics.transactionCount() - statistics.sweepTransactionCount())
          .isBetween(
              (long) TRANSACTION_COUNT,
              TRANSACTION_COUNT + 2L * expected.options().planting().types().size());
      assertThat(statistics.unreadAppendCount()).isZero();
    }
  }
}
