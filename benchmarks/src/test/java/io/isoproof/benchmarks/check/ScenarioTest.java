package io.isoproof.benchmarks.check;

import static io.isoproof.benchmarks.check.GeneratedHistories.TRANSACTION_COUNT;
import static io.isoproof.benchmarks.check.GeneratedHistories.listProofs;
import static io.isoproof.benchmarks.check.GeneratedHistories.parseOptions;
import static io.isoproof.benchmarks.check.GeneratedHistories.parseTrial;
import static io.isoproof.proof.ConsistencyModel.SNAPSHOT_ISOLATION;
import static io.isoproof.proof.ConsistencyModel.STRICT_SERIALIZABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.benchmarks.generator.GeneratorOptions;
import io.isoproof.benchmarks.generator.ProcessIds;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.CheckStatistics;
import io.isoproof.checker.Verdict;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ScenarioTest {
  private final GeneratedHistories histories;

  ScenarioTest(@TempDir Path directory) {
    histories = new GeneratedHistories(directory);
  }

  @ParameterizedTest
  @EnumSource
  void getsTheExpectedAnswer(Scenario scenario) throws IOException {
    ExpectedAnswer expected = parseTrial(scenario, "").getExpectedAnswer();

    CheckResult result = histories.checkHistory(expected.options(), expected.model());

    assertThat(expected.findMismatches(listProofs(result))).isEmpty();
    assertThat(result.verdict()).isEqualTo(expected.isValid() ? Verdict.VALID : Verdict.INVALID);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      --isolation serializable | []
      --isolation snapshot     | [repeatable-read]
      --stale-fraction 0.1     | [repeatable-read, strong-session-snapshot-isolation]
      --isolation broken       | [repeatable-read, snapshot-isolation]
      """)
  void simulatesExactlyTheStatedIsolation(String arguments, String expectedModels)
      throws IOException {
    CheckResult result =
        histories.checkHistory(parseOptions(Scenario.TIMEOUTS, arguments), STRICT_SERIALIZABLE);

    assertThat(result.violatedModels().not()).hasToString(expectedModels);
  }

  @Test
  void hasTheProportionsOfTheStandardWorkload() throws IOException {
    CheckStatistics statistics =
        histories
            .checkHistory(parseOptions(Scenario.STANDARD, ""), SNAPSHOT_ISOLATION)
            .statistics();

    assertThat(statistics.transactionCount() - statistics.sweepTransactionCount())
        .isEqualTo(TRANSACTION_COUNT);
    assertThat((double) statistics.failCount() / TRANSACTION_COUNT).isBetween(0.18, 0.25);
    assertThat((double) statistics.indeterminateCount() / TRANSACTION_COUNT)
        .isBetween(0.0007, 0.0013);
    assertThat(statistics.indeterminateCommittedCount()).isPositive();
    assertThat(statistics.unreadAppendCount()).isZero();
  }

  @Test
  void dependsOnlyOnTheSeed() throws IOException {
    List<RecordedTransaction> transactions =
        histories.listTransactions(parseOptions(Scenario.STANDARD, "--seed 7"));

    assertThat(
            transactions.equals(
                histories.listTransactions(parseOptions(Scenario.STANDARD, "--seed 7"))))
        .isTrue();
    assertThat(
            transactions.equals(
                histories.listTransactions(parseOptions(Scenario.STANDARD, "--seed 8"))))
        .isFalse();
  }

  @Test
  void plantsACycleOfOneHundredTransactions() throws IOException {
    assertThat(findOnlyProof(Scenario.LONG_CYCLE).transactions()).hasSize(100);
  }

  @Test
  void plantsACycleThatSpansTheHistory() throws IOException {
    List<ProofTransaction> pair = findOnlyProof(Scenario.DISTANT_CYCLE).transactions();

    assertThat(
            (double) Math.abs(pair.getFirst().rank() - pair.getLast().rank()) / TRANSACTION_COUNT)
        .isBetween(0.93, 0.97);
  }

  @ParameterizedTest
  @CsvSource({"WRITE_SKEW, 0.2", "BROKEN_DATABASE, 0.5"})
  void plantsTheAnomalyInsideAGiantComponent(Scenario scenario, double minFraction)
      throws IOException {
    List<RecordedTransaction> transactions = histories.listTransactions(parseOptions(scenario, ""));
    int plantedRank =
        (int)
            transactions.stream().takeWhile(each -> !ProcessIds.isPlanted(each.process())).count();

    assertThat(
            (double) new DependencyGraph(transactions).countComponent(plantedRank)
                / TRANSACTION_COUNT)
        .isGreaterThan(minFraction);
  }

  @Test
  void detectsMissedAndFalseAnomalies() throws IOException {
    GeneratorOptions planted = parseOptions(Scenario.STANDARD, "--plant G0");
    List<Proof> proofs =
        listProofs(
            histories.checkHistory(
                parseOptions(Scenario.STANDARD, "--isolation broken"), SNAPSHOT_ISOLATION));

    assertThat(new ExpectedAnswer(planted, SNAPSHOT_ISOLATION).findMismatches(proofs))
        .contains(
            "G0 was not reported",
            "lost-update was reported among transactions that were not planted");
  }

  private Proof findOnlyProof(Scenario scenario) throws IOException {
    List<Proof> proofs =
        listProofs(histories.checkHistory(parseOptions(scenario, ""), SNAPSHOT_ISOLATION));
    assertThat(proofs).hasSize(1);
    return proofs.getFirst();
  }
}
