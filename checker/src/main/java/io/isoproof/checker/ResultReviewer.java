package io.isoproof.checker;

import io.isoproof.history.HistorySource;

/**
 * Revises a result by the history's control records, which the checker does not interpret. {@link
 * Checker} finds the implementations with {@link java.util.ServiceLoader}.
 */
public interface ResultReviewer {
  CheckResult reviewResult(CheckResult result, HistorySource history);
}
