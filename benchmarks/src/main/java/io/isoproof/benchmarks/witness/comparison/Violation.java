package io.isoproof.benchmarks.witness.comparison;

/** A reason for a comparison to fail. */
enum Violation {
  LOST_INVOCATION("Witnessed calls without a matching transaction in the history"),
  LOST_COMPLETION("Witnessed results that the history lost or altered"),
  UNWITNESSED_CALL("Unexplained calls in the history"),
  UNWITNESSED_COMPLETION("Unexplained completions in the history"),
  UNEXPLAINED_OPEN_INVOCATION("Unexplained invocations without a completion"),
  HISTORY_GAP("Gaps in the history"),
  MISSING_BATCH("Batches missing from the collector's files");

  private final String description;

  Violation(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
