package io.isoproof.run.outcome;

/** What a {@link Finding} is about, and the outcome that it gives. */
public enum FindingKind {
  ANOMALY(RunOutcome.Kind.INVALID),
  GAP(RunOutcome.Kind.UNKNOWN),
  /** The checker can neither prove nor rule out an anomaly. */
  UNDECIDED(RunOutcome.Kind.UNKNOWN),
  /** The run saw a loss or an anomaly, of which this check has no proof. */
  UNPROVEN_ANOMALY(RunOutcome.Kind.UNKNOWN),
  UNSEALED(RunOutcome.Kind.UNKNOWN),
  MISSING_RESULT(RunOutcome.Kind.UNKNOWN),
  LOST_MACHINES(RunOutcome.Kind.UNKNOWN),
  SHORT_WORKLOAD(RunOutcome.Kind.UNKNOWN),
  FAILED_START(RunOutcome.Kind.UNKNOWN),
  FEW_COMMITS(RunOutcome.Kind.UNKNOWN),
  FEW_FAULTS(RunOutcome.Kind.UNKNOWN),
  UNFINISHED_SWEEP(RunOutcome.Kind.UNKNOWN),
  UNRECOVERED_NODE(RunOutcome.Kind.UNKNOWN),
  UNFINISHED_CHECK(RunOutcome.Kind.UNKNOWN),
  STUCK_FAULT(RunOutcome.Kind.STUCK_FAULT),
  FAILED_CHECK(RunOutcome.Kind.UNHEALTHY),
  KNOWN_ANOMALY(RunOutcome.Kind.KNOWN_ANOMALIES);

  private final RunOutcome.Kind outcome;

  FindingKind(RunOutcome.Kind outcome) {
    this.outcome = outcome;
  }

  RunOutcome.Kind getOutcome() {
    return outcome;
  }

  public Finding createFinding(String text) {
    return new Finding(this, null, null, null, null, null, text);
  }
}
