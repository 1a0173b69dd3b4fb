package io.isoproof.coordinator.simulation;

import io.isoproof.run.outcome.RunOutcome;

/** A way in which a simulated cluster is broken, with the outcome of an undisturbed run. */
enum DatabaseDefect {
  NONE(RunOutcome.Kind.VALID),

  /** One transaction is reported as aborted, but commits. */
  ANOMALY(RunOutcome.Kind.INVALID),

  /** The appends of one acknowledged transaction reach no node. */
  LOST_WRITE(RunOutcome.Kind.INVALID),

  /** When a node returns from a power loss, the cluster forgets its last transactions. */
  LOSES_WRITES_IN_REBOOT(RunOutcome.Kind.INVALID),

  /** From some time on, the workload's transactions fail. The sweep's succeed. */
  COMMITS_ONLY_AT_FIRST(RunOutcome.Kind.UNKNOWN),

  /** From some time on, each transaction of the workload that has a read fails. */
  FAILS_READS(RunOutcome.Kind.UNKNOWN),

  /** From some time on, no transaction ends, although every node stays ready. */
  HANGS(RunOutcome.Kind.UNKNOWN),

  /** The last node never serves again once it has been restarted. */
  HANGS_AFTER_RESTART(RunOutcome.Kind.STUCK_FAULT),

  /** The last node exits soon after each restart. */
  EXITS_AFTER_RESTART(RunOutcome.Kind.STUCK_FAULT),

  /** The last node exits on its own, once. */
  NODE_EXIT(RunOutcome.Kind.UNHEALTHY),

  /** The last node stops serving, but keeps running. */
  NODE_HANGS(RunOutcome.Kind.UNHEALTHY),

  /** The last node stays ready, but fails every read. */
  REFUSES_READS(RunOutcome.Kind.UNHEALTHY),

  /** The last node logs a line that {@code health.log-patterns} matches. */
  LOGS_ERROR(RunOutcome.Kind.UNHEALTHY),

  /** The last node logs such a line when it is asked to stop. */
  LOGS_ERROR_IN_SHUTDOWN(RunOutcome.Kind.UNHEALTHY),

  /** The last node logs a line that a crash pattern of the plugin matches. */
  LOGS_CRASH(RunOutcome.Kind.UNHEALTHY),

  /** A part of the last node's log is deleted before its agent has read it. */
  LOSES_LOG_LINES(RunOutcome.Kind.UNKNOWN),

  /** The last node answers each request to stop with an error code. */
  PANICS_IN_SHUTDOWN(RunOutcome.Kind.UNHEALTHY),

  /** The last node ignores each request to stop. */
  HANGS_IN_SHUTDOWN(RunOutcome.Kind.UNHEALTHY),

  /** The last node stops applying appends, but still votes and answers. */
  STALLED_REPLICA(RunOutcome.Kind.UNHEALTHY),

  /** The last node skips one append. A later append to that key makes it an anomaly. */
  DIVERGED_REPLICA(RunOutcome.Kind.UNHEALTHY),

  /** Pinned reads on all nodes lack the workload's last append to a key until the next one. */
  HIDES_LAST_APPENDS(RunOutcome.Kind.UNKNOWN);

  final RunOutcome.Kind expectedKind;

  DatabaseDefect(RunOutcome.Kind expectedKind) {
    this.expectedKind = expectedKind;
  }
}
