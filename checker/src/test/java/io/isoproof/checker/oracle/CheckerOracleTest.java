package io.isoproof.checker.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import io.isoproof.checker.Checker;
import io.isoproof.checker.RandomlyTunedChecker;
import io.isoproof.checker.Verdict;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.proof.ConsistencyModel;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the checker with the oracle. Set {@code -Doracle.histories=1000000} for a long run. */
class CheckerOracleTest {
  private static final int MAX_COUNTEREXAMPLE_COUNT = 5;
  private static final long FIRST_SEED = Long.getLong("oracle.firstSeed", 0);
  private static final long HISTORY_COUNT = Long.getLong("oracle.histories", 4_500);

  @Test
  void agreesWithTheOracle() {
    OracleComparison comparison = new OracleComparison(RandomlyTunedChecker::checkHistory);

    List<String> counterexamples =
        findCounterexamples(
            comparison, LongStream.range(FIRST_SEED, FIRST_SEED + HISTORY_COUNT).parallel());

    assertThat(counterexamples).isEmpty();
    comparison.getCounts().forEach((name, count) -> System.out.printf("%,10d %s%n", count, name));
    for (ConsistencyModel model : ConsistencyModel.listReportedModels(List.of())) {
      assertThat(comparison.getCounts()).containsKeys(model + " valid", model + " invalid");
    }
    for (ConsistencyModel model : ConsistencyModel.values()) {
      assertThat(comparison.getCounts())
          .containsKeys(
              model + " with extra types " + Verdict.VALID,
              model + " with extra types " + Verdict.INVALID);
    }
  }

  /** Each defect is a misreading of the input, applied before the real checker runs. */
  static Stream<Arguments> listDefects() {
    return Stream.of(
        createDefect(
            "timeouts count as failures",
            "false anomaly",
            each -> replaceIndeterminate(each, Outcome.FAIL)),
        createDefect(
            "timeouts count as commits",
            "false anomaly",
            each -> replaceIndeterminate(each, Outcome.OK)),
        createDefect(
            "a missing row counts as a read by key",
            "false anomaly",
            CheckerOracleTest::removeQueries),
        createDefect(
            "process order is ignored",
            "missed violation",
            each -> copyWith(each, each.id().hashCode(), each.outcome(), each.timing().endStamp())),
        createDefect(
            "real time is ignored",
            "missed violation",
            each -> copyWith(each, each.process(), each.outcome(), Timing.NO_END)),
        createDefect(
            "transactions end when they start",
            "false anomaly",
            each ->
                copyWith(
                    each,
                    each.process(),
                    each.outcome(),
                    Math.max(0, each.timing().startStamp()))));
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void detectsADefectiveChecker(String expectedMessage, UnaryOperator<RecordedTransaction> defect) {
    OracleComparison comparison =
        new OracleComparison(
            (source, options, _) ->
                Checker.check(
                    new InMemoryHistory(
                        LongStream.range(0, source.getTransactionCount())
                            .mapToObj(source::getTransaction)
                            .map(defect)
                            .toList()),
                    options));

    assertThat(
            LongStream.range(0, 3_000)
                .mapToObj(
                    seed -> findFailure(comparison, RandomHistory.generateHistory(seed), seed))
                .anyMatch(
                    failure ->
                        failure instanceof AssertionError
                            && failure.getMessage().contains(expectedMessage)))
        .isTrue();
  }

  private static List<String> findCounterexamples(OracleComparison comparison, LongStream seeds) {
    return seeds
        .filter(seed -> findFailure(comparison, RandomHistory.generateHistory(seed), seed) != null)
        .unordered()
        .limit(MAX_COUNTEREXAMPLE_COUNT)
        .mapToObj(seed -> describeCounterexample(comparison, seed))
        .toList();
  }

  private static String describeCounterexample(OracleComparison comparison, long seed) {
    List<RecordedTransaction> history =
        Shrinker.shrinkHistory(
            RandomHistory.generateHistory(seed),
            smaller -> findFailure(comparison, smaller, seed) != null);
    return "%nseed %d, shrunk to%n%s%n%s"
        .formatted(seed, Shrinker.formatHistory(history), findFailure(comparison, history, seed));
  }

  private static Throwable findFailure(
      OracleComparison comparison, List<RecordedTransaction> history, long seed) {
    return catchThrowable(() -> comparison.assertProperties(history, seed));
  }

  private static Arguments createDefect(
      String name, String expectedMessage, UnaryOperator<RecordedTransaction> defect) {
    return argumentSet(name, expectedMessage, defect);
  }

  private static RecordedTransaction replaceIndeterminate(
      RecordedTransaction transaction, Outcome outcome) {
    return transaction.outcome() == Outcome.INDETERMINATE
        ? copyWith(transaction, transaction.process(), outcome, transaction.timing().endStamp())
        : transaction;
  }

  private static RecordedTransaction removeQueries(RecordedTransaction transaction) {
    return new RecordedTransaction(
        transaction.id(),
        transaction.process(),
        transaction.outcome(),
        transaction.sweep(),
        transaction.microOperations().stream()
            .map(
                each ->
                    each instanceof MicroOperation.Read read
                        ? new MicroOperation.Read(read.key(), read.values())
                        : each)
            .toList(),
        transaction.timing(),
        null,
        null,
        null);
  }

  private static RecordedTransaction copyWith(
      RecordedTransaction transaction, long process, Outcome outcome, long endStamp) {
    return new RecordedTransaction(
        transaction.id(),
        process,
        outcome,
        transaction.sweep(),
        transaction.microOperations(),
        Timing.of(transaction.timing().startStamp(), endStamp),
        null,
        null,
        null);
  }
}
