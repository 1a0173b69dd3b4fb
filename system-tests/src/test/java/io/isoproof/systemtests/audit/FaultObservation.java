package io.isoproof.systemtests.audit;

/**
 * An interval during which an effect was present.
 *
 * @param loggedCopyCount the recorders that had an intent for this occurrence when it was first
 *     seen
 */
record FaultObservation(
    FaultEffect effect, long firstSeenNanos, long lastSeenNanos, int loggedCopyCount) {
  FaultObservation extendTo(long nanos) {
    return new FaultObservation(effect, firstSeenNanos, nanos, loggedCopyCount);
  }
}
