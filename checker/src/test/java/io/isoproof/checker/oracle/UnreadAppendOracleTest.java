package io.isoproof.checker.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.Checker;
import io.isoproof.checker.Histories;
import io.isoproof.checker.Verdict;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.ConsistencyModel;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Compares the checker with the oracle on histories in which no append is read. */
class UnreadAppendOracleTest {
  private static final int HISTORY_COUNT = Integer.getInteger("oracle.histories", 1_000);

  @Test
  void verdictIsUnknownOnlyIfEveryOrderViolatesTheModel() {
    CheckOptions options =
        CheckOptions.forModels(
                List.of(ConsistencyModel.SNAPSHOT_ISOLATION, ConsistencyModel.CONSISTENT_VIEW))
            .withThreadCount(1);
    int unknownCount = 0;
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      String[] lines = generateTransactions(new SplittableRandom(seed));
      List<RecordedTransaction> history = Histories.parseTransactions(lines);
      Map<ConsistencyModel, Verdict> verdicts =
          Checker.check(new InMemoryHistory(history), options).modelVerdicts();
      if (verdicts.containsValue(Verdict.UNKNOWN)) {
        unknownCount++;
        assertThat(new Oracle(history).satisfiesModel(ConsistencyModel.SNAPSHOT_ISOLATION))
            .as(String.join("; ", lines))
            .isFalse();
      }
    }
    assertThat(unknownCount).isPositive();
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

  private static String[] generateTransactions(SplittableRandom random) {
    String[] lines = new String[random.nextInt(2, 5)];
    for (int index = 0; index < lines.length; index++) {
      StringJoiner operations = new StringJoiner(" ").setEmptyValue("rx");
      for (String key : List.of("w", "x", "y", "z")) {
        if (random.nextInt(4) == 0) {
          operations.add("r" + key);
        }
        if (random.nextInt(3) == 0) {
          operations.add("a" + key + (index + 1));
        }
      }
      lines[index] = operations.toString();
    }
    return lines;
  }
}
