package io.isoproof.checker.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.Histories;
import io.isoproof.checker.RandomlyTunedChecker;
import io.isoproof.checker.Verdict;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares the checker with the oracle on histories whose verdict depends on the order of unread
 * appends.
 */
class UnreadAppendOracleTest {
  private static final int HISTORY_COUNT = Integer.getInteger("oracle.histories", 400);
  private static final List<Character> SHARED_KEYS = List.of('x', 'y', 'z');

  @ParameterizedTest
  @EnumSource(names = ".*SNAPSHOT_ISOLATION", mode = EnumSource.Mode.MATCH_ALL)
  void historyIsValidExactlyIfSomeExecutionSatisfiesTheModel(ConsistencyModel model) {
    compareVerdicts(
        CheckOptions.forModels(model),
        /* hasTimeouts= */ true,
        history -> new Oracle(history).satisfiesModel(model));
  }

  @ParameterizedTest
  @EnumSource(names = "G_SINGLE.*", mode = EnumSource.Mode.MATCH_ALL)
  void historyIsValidExactlyIfSomeOrderHasNoSingleCycle(AnomalyType type) {
    compareVerdicts(
        CheckOptions.forModels(ConsistencyModel.READ_COMMITTED).withExtraAnomalyTypes(Set.of(type)),
        /* hasTimeouts= */ false,
        history -> hasAcyclicOrder(history, type, 0));
  }

  @ParameterizedTest
  @CsvSource({
    "SNAPSHOT_ISOLATION, 10, 1, 10",
    "SNAPSHOT_ISOLATION, 10, 1, 1000",
    "SNAPSHOT_ISOLATION, 300, 1, 1000",
    "STRONG_SNAPSHOT_ISOLATION, 50, 1, 200",
    "CONSISTENT_VIEW, 10, 3, 10",
    "CONSISTENT_VIEW, 50, 5, 1000"
  })
  void correctDatabaseIsValid(
      ConsistencyModel model, int concurrency, int siteCount, int unreadKeyCount) {
    List<RecordedTransaction> history =
        new BlindAppendDatabase(concurrency, siteCount, unreadKeyCount).generateHistory(1, 10_000);

    CheckResult result = Checker.check(new InMemoryHistory(history), CheckOptions.forModels(model));

    assertThat(result.verdict()).as(result.reason()).isEqualTo(Verdict.VALID);
  }

  /**
   * A documented limit. The history is correct, but the ranks with which the search begins are
   * unrelated to the commit order.
   */
  @Test
  void concatenatedLogsOfADatabaseWithLongForksExceedTheSearchBudget() {
    List<RecordedTransaction> history =
        new BlindAppendDatabase(30, 3, 10).generateHistory(1, 4_000);
    history.sort(Comparator.comparingLong(transaction -> transaction.process() % 30));

    CheckResult result =
        Checker.check(
            new InMemoryHistory(history), CheckOptions.forModels(ConsistencyModel.CONSISTENT_VIEW));

    assertThat(result.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(result.reason()).contains("budget");
    assertThat(result.proofs()).isEmpty();
  }

  /** The search needs exponential time to refute the larger instance. */
  @ParameterizedTest
  @CsvSource({
    "4, 4, VALID, no forbidden",
    "4, 3, UNKNOWN, Either order",
    "13, 12, UNKNOWN, budget"
  })
  void pigeonholeFormulaIsValidOnlyIfItIsSatisfiable(
      int pigeonCount, int holeCount, Verdict expectedVerdict, String expectedReason) {
    CheckResult result =
        Checker.check(
            new InMemoryHistory(encodePigeonholeFormula(pigeonCount, holeCount)),
            CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION));

    assertThat(result.verdict()).isEqualTo(expectedVerdict);
    assertThat(result.reason()).contains(expectedReason);
  }

  /** A search from each of the 2 million unread appends would read about 1,000 edges. */
  @Test
  @Timeout(60)
  void acyclicHistoryNeedsNoSearchFromEachUnreadAppend() {
    String[] lines = new String[40_000];
    int firstReadKey = 0x1000;
    for (int index = 0; index < lines.length; index++) {
      StringJoiner operations = new StringJoiner(" ").add("a" + (char) (firstReadKey + index) + 1);
      for (int writer = Math.max(0, index - 15); writer < index; writer++) {
        operations.add("r" + (char) (firstReadKey + writer) + 1);
      }
      for (int key = 0; key < 50; key++) {
        operations.add("a" + (char) ('A' + index % 20 * 50 + key) + index);
      }
      lines[index] = operations.toString();
    }
    CheckOptions options =
        CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION).withThreadCount(1);

    assertThat(
            Checker.check(new InMemoryHistory(Histories.parseTransactions(lines)), options)
                .modelVerdicts())
        .containsEntry(ConsistencyModel.SNAPSHOT_ISOLATION, Verdict.VALID);
  }

  /**
   * Variable v is true if transaction 2v precedes 2v + 1 on their shared key. A read that misses an
   * append links the later transaction of one pair to the earlier one of another.
   */
  private static List<RecordedTransaction> encodePigeonholeFormula(int pigeonCount, int holeCount) {
    String[] lines = new String[2 * pigeonCount * holeCount];
    int firstSharedKey = 0x1000;
    int firstOwnKey = 0x2000;
    for (int index = 0; index < lines.length; index++) {
      int pigeon = index / 2 / holeCount;
      int hole = index / 2 % holeCount;
      IntStream missedWriters =
          index % 2 == 0
              ? IntStream.of(2 * (pigeon * holeCount + (hole + 1) % holeCount) + 1)
              : IntStream.range(0, pigeonCount)
                  .filter(other -> other != pigeon)
                  .map(other -> 2 * (other * holeCount + hole));
      lines[index] =
          "a%c%d a%c1 ".formatted(firstSharedKey + index / 2, index, firstOwnKey + index)
              + missedWriters
                  .mapToObj(writer -> "r" + (char) (firstOwnKey + writer))
                  .collect(Collectors.joining(" "));
    }
    return Histories.parseTransactions(lines);
  }

  private static void compareVerdicts(
      CheckOptions options, boolean hasTimeouts, Predicate<List<RecordedTransaction>> oracle) {
    Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      String[] lines = generateTransactions(new SplittableRandom(seed), hasTimeouts);
      List<RecordedTransaction> history = Histories.parseTransactions(lines);
      CheckResult result =
          RandomlyTunedChecker.checkHistory(
              new InMemoryHistory(history, 2, List.of()), options.withThreadCount(1), seed);
      if (verdicts.add(result.verdict()) || result.verdict() != Verdict.INVALID) {
        assertThat(result.verdict() == Verdict.VALID)
            .as("%s: %s", String.join("; ", lines), result.reason())
            .isEqualTo(oracle.test(history));
      }
    }
    assertThat(verdicts).containsExactlyInAnyOrder(Verdict.values());
  }

  /** Tries each order of the shared keys from {@code keyIndex} on, which a last read reveals. */
  private static boolean hasAcyclicOrder(
      List<RecordedTransaction> history, AnomalyType type, int keyIndex) {
    if (new CycleEnumeration(history).hasCycle(type)) {
      return false;
    }
    if (keyIndex == SHARED_KEYS.size()) {
      return true;
    }
    long key = SHARED_KEYS.get(keyIndex);
    List<Long> elements =
        history.stream()
            .flatMap(Oracle::streamAppends)
            .filter(append -> append.key() == key)
            .map(MicroOperation.Append::value)
            .toList();
    return streamPermutations(elements)
        .map(
            order ->
                RecordedTransaction.of(
                    "read" + key,
                    key,
                    Outcome.OK,
                    List.of(new MicroOperation.Read(key, order)),
                    Timing.of(0, Timing.NO_END)))
        .map(reader -> Stream.concat(history.stream(), Stream.of(reader)).toList())
        .anyMatch(extended -> hasAcyclicOrder(extended, type, keyIndex + 1));
  }

  private static Stream<List<Long>> streamPermutations(List<Long> elements) {
    return elements.isEmpty()
        ? Stream.of(List.of())
        : elements.stream()
            .flatMap(
                first ->
                    streamPermutations(
                            elements.stream().filter(each -> !each.equals(first)).toList())
                        .map(rest -> Stream.concat(Stream.of(first), rest.stream()).toList()));
  }

  /** Transaction i appends to its own key, which others read, and to keys whose reads are empty. */
  private static String[] generateTransactions(SplittableRandom random, boolean hasTimeouts) {
    String[] lines = new String[random.nextInt(2, 7)];
    for (int index = 0; index < lines.length; index++) {
      StringJoiner tokens = new StringJoiner(" ").add("a" + (char) ('a' + index) + 1);
      for (int writer = 0; writer < lines.length; writer++) {
        if (writer != index && random.nextInt(lines.length) < 2) {
          tokens.add("r" + (char) ('a' + writer) + (random.nextInt(5) == 0 ? "1" : ""));
        }
      }
      for (char key : SHARED_KEYS) {
        if (random.nextInt(16) == 0) {
          tokens.add("r" + key);
        }
        if (random.nextInt(lines.length + 1) < 2) {
          tokens.add("a" + key + (index + 1));
        }
      }
      int start = random.nextInt(10);
      tokens.add("p" + random.nextInt(20)).add("@" + start + "-" + (start + random.nextInt(30)));
      if (hasTimeouts && index > 0 && random.nextInt(8) == 0) {
        tokens.add("info");
      }
      lines[index] = tokens.toString();
    }
    return lines;
  }
}
