package io.isoproof.checker.evidence;

/**
 * The extreme times of a set of transactions. They do not depend on the order of additions. Any
 * thread may add to an instance, and a later phase may read it.
 */
final class TimeBounds {
  private long minStart = Long.MAX_VALUE;
  private long maxStart = Long.MIN_VALUE;
  private long minEnd = Long.MAX_VALUE;
  private long maxEnd = Long.MIN_VALUE;
  private long maxStartRank = Long.MAX_VALUE;
  private long minEndRank = Long.MAX_VALUE;

  synchronized void addTransaction(long rank, long start, long end) {
    if (start > maxStart || (start == maxStart && rank < maxStartRank)) {
      maxStart = start;
      maxStartRank = rank;
    }
    if (end < minEnd || (end == minEnd && rank < minEndRank)) {
      minEnd = end;
      minEndRank = rank;
    }
    minStart = Math.min(minStart, start);
    maxEnd = Math.max(maxEnd, end);
  }

  /** Returns whether {@link #getMinEndRank} precedes {@link #getMaxStartRank} of {@code other}. */
  boolean hasPredecessorOfAny(TimeBounds other) {
    return minEnd < other.maxStart;
  }

  /** Returns whether every transaction starts after {@code time}, which an empty set does. */
  boolean startsAfter(long time) {
    return minEndRank == Long.MAX_VALUE || time < minStart;
  }

  long getMaxEnd() {
    return maxEnd;
  }

  long getMaxStartRank() {
    return maxStartRank;
  }

  long getMinEndRank() {
    return minEndRank;
  }
}
