package io.isoproof.run.outcome;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.ResultReviewer;
import io.isoproof.history.HistorySource;
import io.isoproof.run.log.RunLog;

/** Gives users of {@code Checker} the verdict of a run's {@link CheckOutcome}. */
public final class RunResultReviewer implements ResultReviewer {
  @Override
  public CheckResult reviewResult(CheckResult result, HistorySource history) {
    return CheckOutcome.decideOutcome(result, RunLog.readFromHistory(history)).result();
  }
}
