package io.isoproof.checker;

import io.isoproof.history.HistorySource;

/** Checks list-append histories for isolation and durability anomalies. */
public final class Checker {
  private Checker() {}

  /** Checks the blocks that {@code history} holds now. */
  @SuppressWarnings("DoNotCallSuggester")
  public static CheckResult check(HistorySource history, CheckOptions options) {
    throw new UnsupportedOperationException("the checker is not implemented yet");
  }

  /**
   * Checks a growing history: refreshes it until it is complete, passes anomalies to the listener
   * as they are proven, and then returns the same result as {@link #check}.
   */
  @SuppressWarnings("DoNotCallSuggester")
  public static CheckResult follow(HistorySource history, CheckOptions options)
      throws InterruptedException {
    throw new UnsupportedOperationException("the checker is not implemented yet");
  }
}
