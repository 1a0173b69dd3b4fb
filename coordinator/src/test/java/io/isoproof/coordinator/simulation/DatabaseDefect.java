package io.isoproof.coordinator.simulation;

import io.isoproof.run.outcome.RunOutcome;

/** A way in which the simulated database is broken, with the outcome of an undisturbed run. */
enum DatabaseDefect {
  NONE(RunOutcome.Kind.VALID),
  /** One transaction is part of a forbidden cycle. */
  ANOMALY(RunOutcome.Kind.INVALID),
  /** One acknowledged append reaches no node. */
  LOST_WRITE(RunOutcome.Kind.INVALID),
  /** The workload's transactions fail after its first seconds. The sweep's succeed. */
  COMMITS_ONLY_AT_FIRST(RunOutcome.Kind.UNKNOWN),
  /** The last node never serves again once it has been restarted. */
  HANGS_AFTER_RESTART(RunOutcome.Kind.STUCK_FAULT),
  /** The last node exits soon after each restart. */
  EXITS_AFTER_RESTART(RunOutcome.Kind.STUCK_FAULT),
  /** The last node exits on its own, once. */
  NODE_EXIT(RunOutcome.Kind.UNHEALTHY),
  /** The last node stops applying appends, but still votes and answers. */
  STALLED_REPLICA(RunOutcome.Kind.UNHEALTHY);

  final RunOutcome.Kind expectedKind;

  DatabaseDefect(RunOutcome.Kind expectedKind) {
    this.expectedKind = expectedKind;
  }
}
