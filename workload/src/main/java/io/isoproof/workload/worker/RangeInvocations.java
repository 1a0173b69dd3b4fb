package io.isoproof.workload.worker;

import io.isoproof.history.SweepKind;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.NodeRead;
import io.isoproof.workload.WorkerRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Records the invocations of a task's key ranges ahead of their reads, so that no read waits for
 * the recorders. They have no micro-operations, so any of them suits any range. Thread-safe.
 */
final class RangeInvocations {
  /** Lasts for about half a second, in which the recorders may be busy with lists. */
  private static final int LOOKAHEAD = 1_024;

  private final OperationLog log;
  private final Queue<Invocation> invocations = new ArrayDeque<>();

  /** An upper bound of the ranges that have no invocation yet. */
  private long remainingCount;

  RangeInvocations(OperationLog log, WorkerRequest.Read request) {
    this.log = log;
    ExpectedDigests expected = request.digests();
    for (NodeRead read : request.reads()) {
      if (expected != null && read.keys() instanceof KeySelection.Older older) {
        remainingCount += Math.min(older.ranges().size(), expected.digests().size());
      }
    }
    addInvocations();
  }

  /** Returns an invocation that a majority of the recorders has. */
  Invocation takeInvocation() throws InterruptedException {
    Invocation invocation = removeOldest();
    log.awaitRecorded(invocation);
    return invocation;
  }

  /** Call this after the sessions have ended. */
  synchronized void cancelUnused() {
    invocations.forEach(log::addCancellation);
    invocations.clear();
  }

  private synchronized Invocation removeOldest() {
    Invocation invocation = invocations.remove();
    addInvocations();
    return invocation;
  }

  private synchronized void addInvocations() {
    for (; remainingCount > 0 && invocations.size() < LOOKAHEAD; remainingCount--) {
      invocations.add(log.addInvocation(List.of(), SweepKind.PINNED));
    }
  }
}
