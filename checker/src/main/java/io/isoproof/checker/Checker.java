package io.isoproof.checker;

import io.isoproof.history.HistorySource;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Function;

/** Checks list-append histories for isolation and durability anomalies. */
public final class Checker {
  private Checker() {}

  /**
   * Checks a complete history. A run's verdict is that of {@code isoproof check}, so it is unknown
   * if the run tested too little.
   *
   * @throws io.isoproof.history.HistoryFormatException if an element is appended to a key twice
   */
  public static CheckResult check(HistorySource history, CheckOptions options) {
    return reviewResult(checkTransactions(history, options), history);
  }

  /** As {@link #check}, but the verdict ignores a run's log. */
  public static CheckResult checkTransactions(HistorySource history, CheckOptions options) {
    return checkTransactions(history, options, _ -> List.of());
  }

  /**
   * As {@link #checkTransactions(HistorySource, CheckOptions)}, with a proof from each window that
   * {@code exampleSelector} returns for the result, where a bounded search finds one.
   */
  public static CheckResult checkTransactions(
      HistorySource history,
      CheckOptions options,
      Function<CheckResult, List<ExampleWindow>> exampleSelector) {
    if (!history.isComplete()) {
      throw new IllegalArgumentException("history is still growing; use Checker.follow");
    }
    try (CheckPipeline pipeline =
        new CheckPipeline(history, options, Tuning.DEFAULT, /* isLive= */ false)) {
      CheckResult result = pipeline.finishCheck();
      return pipeline.addExamples(result, exampleSelector.apply(result));
    }
  }

  /**
   * Checks a growing history: refreshes it until it is complete, passes anomalies to the listener
   * as they are proven, and then returns the result of {@link #check}. It also keeps the listener's
   * proofs whose real-time order the final timeline lacks.
   */
  public static CheckResult follow(HistorySource history, CheckOptions options)
      throws InterruptedException {
    try (LiveCheck check = new LiveCheck(history, options)) {
      return reviewResult(check.awaitResult(), history);
    }
  }

  private static CheckResult reviewResult(CheckResult result, HistorySource history) {
    CheckResult reviewed = result;
    for (ResultReviewer reviewer :
        ServiceLoader.load(ResultReviewer.class, Checker.class.getClassLoader())) {
      reviewed = reviewer.reviewResult(reviewed, history);
    }
    return reviewed;
  }
}
