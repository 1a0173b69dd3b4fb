package io.isoproof.databases.reference.bugs;

import java.util.SplittableRandom;

/**
 * Decides when one defect fires. Each transaction sets the trigger with the configured probability,
 * and the next transaction that the defect can affect consumes it. Thus a rare defect is not spent
 * on transactions that it leaves unchanged. Guarded by the transaction engine's lock.
 */
final class Trigger {
  private final SplittableRandom random = new SplittableRandom();
  private final double probability;
  private boolean isSet;
  private boolean hasFired;
  private long firingCount;

  Trigger(double probability) {
    this.probability = probability;
  }

  void startTransaction() {
    isSet |= random.nextDouble() < probability;
    hasFired = false;
  }

  /** Returns whether the defect fires now. */
  boolean tryFire() {
    boolean fires = isSet;
    isSet = false;
    hasFired |= fires;
    firingCount += fires ? 1 : 0;
    return fires;
  }

  /**
   * Returns whether it fired in the current transaction, and at most {@code count} times in all.
   */
  boolean hasFiredWithin(int count) {
    return hasFired && firingCount <= count;
  }
}
