package io.isoproof.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.proof.ConsistencyModel;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Timed-out appends that were read, and that the final sweep lacks. */
class RolledBackTimeoutTest {
  private static final int TIMEOUT_COUNT = 2_000;
  private static final int BLOCK_SIZE = 500;

  private final List<RecordedTransaction> transactions = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"true, INVALID", "false, UNKNOWN"})
  void numberOfDecodedBlocksIsNotProportionalToTheTimeouts(boolean isOrdered, Verdict expected) {
    for (long key = 0; key < TIMEOUT_COUNT; key++) {
      addTransaction(
          Outcome.INDETERMINATE, SweepKind.NONE, new MicroOperation.Append(key, 1), 0, 1);
      addTransaction(
          Outcome.OK,
          SweepKind.NONE,
          new MicroOperation.Read(key, List.of(1L)),
          0,
          isOrdered ? 1 : 9);
    }
    for (long key = 0; key < TIMEOUT_COUNT; key++) {
      addTransaction(
          Outcome.OK, SweepKind.CONCLUSIVE, new MicroOperation.Read(key, List.of()), 2, 3);
    }
    AtomicInteger decodeCount = new AtomicInteger();

    CheckResult result =
        Checker.check(
            createCountingHistory(decodeCount),
            CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION).withAllModels(true));

    assertThat(decodeCount).hasValueLessThan(TIMEOUT_COUNT / 10);
    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.modelVerdicts())
        .containsEntry(ConsistencyModel.READ_UNCOMMITTED, Verdict.VALID);
  }

  private HistorySource createCountingHistory(AtomicInteger decodeCount) {
    HistorySource history = new InMemoryHistory(transactions, BLOCK_SIZE, List.of());
    return (HistorySource)
        Proxy.newProxyInstance(
            HistorySource.class.getClassLoader(),
            new Class<?>[] {HistorySource.class},
            (_, method, arguments) -> {
              decodeCount.addAndGet(method.getName().startsWith("read") ? 1 : 0);
              return method.invoke(history, arguments);
            });
  }

  private void addTransaction(
      Outcome outcome, SweepKind kind, MicroOperation operation, long start, long end) {
    int rank = transactions.size();
    transactions.add(
        new RecordedTransaction(
            "t" + rank,
            rank,
            outcome,
            kind,
            List.of(operation),
            Timing.of(start, end),
            null,
            null,
            null));
  }
}
