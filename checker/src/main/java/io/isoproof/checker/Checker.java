package io.isoproof.checker;

import io.isoproof.history.HistorySource;

/** Checks list-append histories for isolation and durability anomalies. */
public final class Checker {
  private Checker() {}

  /**
   * Checks a complete history.
   *
   * @throws io.isoproof.history.HistoryFormatException if an element is appended to a key twice
   */
  public static CheckResult check(HistorySource history, CheckOptions options) {
    if (!history.isComplete()) {
      throw new IllegalArgumentException("history is still growing; use Checker.follow");
    }
    try (CheckPipeline pipeline = new CheckPipeline(history, options, Tuning.DEFAULT)) {
      return pipeline.finishCheck();
    }
  }

  /**
   * Checks a growing history: refreshes it until it is complete, passes anomalies to the listener
   * as they are proven, and then returns the same result as {@link #check}.
   */
  public static CheckResult follow(HistorySource history, CheckOptions options)
      throws InterruptedException {
    try (LiveCheck check = new LiveCheck(history, options)) {
      return check.awaitResult();
    }
  }
}
