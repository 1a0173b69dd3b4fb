package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.SweepKind;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** A transaction that is in the operation log and has not run yet. Thread-safe. */
final class Invocation {
  private static final long NO_NUMBER = -1;

  final List<MicroOperation> operations;
  final SweepKind sweepKind;

  /**
   * Null until the invocation is in a batch. Opens when a majority of recorders has acknowledged
   * that batch, all of whose invocations share it.
   */
  volatile @Nullable CountDownLatch recorded;

  /** The number in the stream, which the log assigns when it sends the invocation. */
  volatile long number = NO_NUMBER;

  Invocation(List<MicroOperation> operations, SweepKind sweepKind) {
    this.operations = operations;
    this.sweepKind = sweepKind;
  }

  boolean hasOperation(Class<? extends MicroOperation> kind) {
    for (MicroOperation operation : operations) {
      if (kind.isInstance(operation)) {
        return true;
      }
    }
    return false;
  }

  boolean isSent() {
    return recorded != null;
  }
}
