package io.isoproof.systemtests.audit;

import java.util.List;

/**
 * One transaction as its client saw it. Times are {@link System#nanoTime} readings, which on Linux
 * come from one clock for all processes of a machine.
 *
 * @param processId identifies one start of a worker process
 * @param workerId identifies the thread in that process; negative for the thread of commit probes
 * @param outcome {@code ok}, {@code fail} or {@code info}; null if the call never returned
 */
record ClientCall(
    String processId,
    long workerId,
    long startNanos,
    long endNanos,
    String outcome,
    List<Operation> operations) {
  static final String AGENT_PREFIX = "agent-";

  String formatId() {
    return formatWorkerId() + "/" + startNanos;
  }

  String formatWorkerId() {
    return processId + "/" + workerId;
  }

  /** Each commit probe is a process of its own, although one thread runs them all. */
  boolean isCommitProbe() {
    return workerId < 0;
  }

  /** An agent tests replication around a membership fault. Those calls are not in the history. */
  boolean isReplicationProbe() {
    return processId.startsWith(AGENT_PREFIX);
  }

  boolean hasCommitted() {
    return "ok".equals(outcome);
  }

  /** Returns the operations as a history must report them: with results only after a commit. */
  List<Operation> listReportedOperations() {
    return hasCommitted() ? operations : Operation.removeResults(operations);
  }
}
