package io.isoproof.checker;

/**
 * Decides when a live check searches. A search of all pages builds the recent ones, which late
 * edges make it repeat, so pauses bound its share of the time. Searches of the pages that are built
 * anyway waste nothing, and keep the work from accumulating in a long pause. One thread owns an
 * instance.
 */
final class SearchSchedule {
  /** The pause after a search of all pages, in multiples of its work. */
  private static final int PAUSE_FACTOR = 8;

  /** The same after the workload. The sweep can change every page, so new edges restart it. */
  private static final int SWEEP_PAUSE_FACTOR = 2;

  /** No further edge for this long means that the sweep has gone on to the digests. */
  private static final long MAX_SWEEP_PAUSE_NANOS = 2_000_000_000;

  enum Scope {
    NONE,
    BUILT_PAGES,
    ALL_PAGES
  }

  private final long buildLagRanks;
  private long transactionCount;

  /** The transaction count at the last search of any scope. */
  private long searchedCount;

  private boolean hasUnsearchedBlocks;
  private boolean isCatchingUp;
  private long lastSearchEndNanos;
  private long lastWorkNanos;
  private long lastEdgeNanos;

  SearchSchedule(long buildLagRanks, long nowNanos) {
    this.buildLagRanks = buildLagRanks;
    lastSearchEndNanos = nowNanos;
    lastEdgeNanos = nowNanos;
  }

  /** Records a step of inference, after which the history has {@code newTransactionCount}. */
  void recordStep(boolean hasChanges, long newTransactionCount) {
    hasUnsearchedBlocks |= hasChanges;
    isCatchingUp = newTransactionCount - transactionCount > buildLagRanks / 2;
    transactionCount = newTransactionCount;
  }

  /** Records that the graph has gained edges, or is about to. */
  void recordNewEdges(long nowNanos) {
    lastEdgeNanos = nowNanos;
  }

  boolean hasUnsearchedBlocks() {
    return hasUnsearchedBlocks;
  }

  /** Ends the pause, because the verdict is about to need the search. */
  void skipPause() {
    lastWorkNanos = 0;
    isCatchingUp = false;
  }

  Scope selectScope(long nowNanos, boolean hasWorkloadEnded) {
    if (!hasUnsearchedBlocks) {
      return Scope.NONE;
    }
    if (hasWorkloadEnded) {
      long pauseNanos = Math.min(lastWorkNanos * SWEEP_PAUSE_FACTOR, MAX_SWEEP_PAUSE_NANOS);
      long elapsedNanos = Math.min(nowNanos - lastEdgeNanos, nowNanos - lastSearchEndNanos);
      return elapsedNanos >= pauseNanos ? Scope.ALL_PAGES : Scope.NONE;
    }
    if (!isCatchingUp && nowNanos - lastSearchEndNanos >= lastWorkNanos * PAUSE_FACTOR) {
      return Scope.ALL_PAGES;
    }
    return transactionCount - searchedCount > buildLagRanks ? Scope.BUILT_PAGES : Scope.NONE;
  }

  /** Records a search that has just ended, and that took {@code workNanos} in all threads. */
  void recordSearch(Scope scope, long nowNanos, long workNanos) {
    searchedCount = transactionCount;
    if (scope == Scope.ALL_PAGES) {
      hasUnsearchedBlocks = false;
      lastSearchEndNanos = nowNanos;
      lastWorkNanos = workNanos;
    }
  }
}
