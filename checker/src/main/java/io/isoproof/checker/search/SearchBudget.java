package io.isoproof.checker.search;

import java.util.concurrent.atomic.AtomicLong;

/** The limits of the search for uncovered cycles in some pages. One thread owns an instance. */
final class SearchBudget {
  /** The limits of all searches of a history together. Thread-safe. */
  static final class Total {
    private final AtomicLong remainingVisits;
    private final AtomicLong remainingFailures;

    /** At most {@code maxFailureCount} searches may exceed their own budgets. */
    Total(long maxVisitCount, long maxFailureCount) {
      remainingVisits = new AtomicLong(maxVisitCount);
      remainingFailures = new AtomicLong(maxFailureCount);
    }

    /** Deducts what an earlier search took, whose result is kept. */
    void deductSearch(SearchBudget budget) {
      remainingVisits.addAndGet(-budget.visitCount);
      remainingFailures.addAndGet(budget.hasFailed ? -1 : 0);
    }

    boolean isExceeded() {
      return remainingVisits.get() < 0 || remainingFailures.get() < 0;
    }
  }

  private final int maxNodeCount;
  private final long maxVisitCount;
  private final Total total;
  private long visitCount;
  private boolean hasFailed;
  private boolean hasSeenExceededTotal;

  /** {@code maxNodeCount} bounds one search's memory, and {@code maxVisitCount} the time of all. */
  SearchBudget(int maxNodeCount, long maxVisitCount, Total total) {
    this.maxNodeCount = maxNodeCount;
    this.maxVisitCount = maxVisitCount;
    this.total = total;
    hasSeenExceededTotal = total.isExceeded();
  }

  void addVisits(long count) {
    visitCount += count;
    total.remainingVisits.addAndGet(-count);
    if (visitCount > maxVisitCount) {
      recordFailure();
    }
    hasSeenExceededTotal = total.isExceeded();
  }

  /** Returns the most nodes that the next breadth-first search may reach. */
  int getMaxNodeCount() {
    return Math.clamp(maxVisitCount - visitCount, 1, maxNodeCount);
  }

  /** Records that a search has reached one of this budget's own limits. */
  void recordFailure() {
    if (!hasFailed) {
      hasFailed = true;
      total.remainingFailures.decrementAndGet();
    }
  }

  /** Returns whether a search may have missed a cycle. */
  boolean isExceeded() {
    return hasFailed || hasSeenExceededTotal;
  }
}
