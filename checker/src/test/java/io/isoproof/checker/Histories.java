package io.isoproof.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A compact notation for test histories, with one string for each transaction.
 *
 * <p>{@code ax1} appends 1 to key x, and {@code ry12} reads key y as [1, 2]. {@code qy12} does so
 * in a query, and {@code qy} is a missing row. {@code fail}, {@code info}, {@code sweep}, {@code
 * sweep-routed} and {@code sweep-pinned} set the outcome or the sweep kind, {@code p3} the process,
 * and {@code @2-5} the interval. By default a transaction is ok, has its own process, and overlaps
 * all others.
 */
public final class Histories {
  /** Every size at its minimum, so that a few transactions cross pages, archive keys and spill. */
  static final Tuning MINIMAL_TUNING = new Tuning(1, 2, 1, 0, 0, 0, 1, 1, Duration.ZERO);

  static final CheckOptions ALL_MODELS =
      CheckOptions.forModels(ConsistencyModel.STRICT_SERIALIZABLE)
          .withAllModels(true)
          .withThreadCount(1);

  private Histories() {}

  public static List<RecordedTransaction> parseTransactions(String... lines) {
    return IntStream.range(0, lines.length)
        .mapToObj(index -> parseTransaction(index, lines[index]))
        .toList();
  }

  static HistorySource parseHistory(String... lines) {
    return new InMemoryHistory(parseTransactions(lines));
  }

  /** Runs a cold check of a complete {@code history}, and a live check of any other. */
  static CheckResult checkWithTuning(HistorySource history, CheckOptions options, Tuning tuning) {
    if (history.isComplete()) {
      try (CheckPipeline pipeline =
          new CheckPipeline(history, options, tuning, /* isLive= */ false)) {
        return pipeline.finishCheck();
      }
    }
    return checkLive(history, options, tuning);
  }

  private static CheckResult checkLive(HistorySource history, CheckOptions options, Tuning tuning) {
    try (LiveCheck check = new LiveCheck(history, options, tuning)) {
      return check.awaitResult();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** Returns the anomaly types, which must be the same in one block and in a block for each row. */
  static Set<AnomalyType> findAnomalies(CheckOptions options, String... lines) {
    Set<AnomalyType> types = Checker.check(parseHistory(lines), options).proofs().keySet();
    HistorySource split = new InMemoryHistory(parseTransactions(lines), 1, List.of());
    assertThat(checkWithTuning(split, options, MINIMAL_TUNING).proofs().keySet()).isEqualTo(types);
    assertThat(checkLive(split, options, MINIMAL_TUNING).proofs().keySet()).isEqualTo(types);
    return types;
  }

  static Set<AnomalyType> findAnomalies(String... lines) {
    return findAnomalies(ALL_MODELS, lines);
  }

  private static RecordedTransaction parseTransaction(int index, String line) {
    Outcome outcome = Outcome.OK;
    SweepKind sweep = SweepKind.NONE;
    long process = -1L - index;
    Timing timing = Timing.of(0, 1000);
    List<MicroOperation> operations = new ArrayList<>();
    for (String token : line.split(" ", -1)) {
      switch (token.charAt(0)) {
        case 'a' ->
            operations.add(
                new MicroOperation.Append(token.charAt(1), Long.parseLong(token.substring(2))));
        case 'r', 'q' ->
            operations.add(
                new MicroOperation.Read(
                    token.charAt(1),
                    token.substring(2).chars().mapToObj(digit -> (long) digit - '0').toList(),
                    token.charAt(0) == 'q' ? QueryKind.KEY_RANGE : QueryKind.NONE));
        case 'f' -> outcome = Outcome.FAIL;
        case 'i' -> outcome = Outcome.INDETERMINATE;
        case 's' ->
            sweep =
                switch (token) {
                  case "sweep-routed" -> SweepKind.ROUTED;
                  case "sweep-pinned" -> SweepKind.PINNED;
                  default -> SweepKind.CONCLUSIVE;
                };
        case 'p' -> process = Long.parseLong(token.substring(1));
        case '@' -> {
          String[] bounds = token.substring(1).split("-", -1);
          timing = Timing.of(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]));
        }
        default -> throw new IllegalArgumentException("unknown token " + token);
      }
    }
    return new RecordedTransaction(
        "t" + index, process, outcome, sweep, operations, timing, null, null, null);
  }
}
