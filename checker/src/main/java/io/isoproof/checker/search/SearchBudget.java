package io.isoproof.checker.search;

import java.util.concurrent.atomic.AtomicLong;

/** The limits of the search for uncovered cycles in some pages. One thread owns an instance. */
final class SearchBudget {
  /** The limits of all searches of a history together. Thread-safe. */
  static final class Total {
    private final AtomicLong remainingVisits;
    private final AtomicLong remainingIncompleteVisits;

    /** {@code maxIncompleteVisitCount} bounds the searches that have to be repeated. */
    Total(long maxVisitCount, long maxIncompleteVisitCount) {
      remainingVisits = new AtomicLong(maxVisitCount);
      remainingIncompleteVisits = new AtomicLong(maxIncompleteVisitCount);
    }

    /** Deducts the visits of an earlier search whose result is kept. */
    void deductKeptSearch(SearchBudget budget) {
      remainingVisits.addAndGet(-budget.visitCount);
    }

    void deductIncompleteSearch(SearchBudget budget) {
      remainingIncompleteVisits.addAndGet(-budget.visitCount);
    }

    boolean isExceeded() {
      return remainingVisits.get() < 0 || remainingIncompleteVisits.get() < 0;
    }
  }

  private final int maxNodeCount;
  private final long maxVisitCount;
  private final Total total;
  private long visitCount;
  private boolean isExceeded;

  /** {@code maxNodeCount} bounds one search's memory, and {@code maxVisitCount} the time of all. */
  SearchBudget(int maxNodeCount, long maxVisitCount, Total total) {
    this.maxNodeCount = maxNodeCount;
    this.maxVisitCount = maxVisitCount;
    this.total = total;
    isExceeded = total.isExceeded();
  }

  void addVisits(long count) {
    visitCount += count;
    total.remainingVisits.addAndGet(-count);
    isExceeded |= visitCount > maxVisitCount || total.isExceeded();
  }

  /** Returns the most nodes that the next breadth-first search may reach. */
  int getMaxNodeCount() {
    return Math.clamp(maxVisitCount - visitCount, 1, maxNodeCount);
  }

  void markExceeded() {
    isExceeded = true;
  }

  /** Returns whether a search may have missed a cycle. */
  boolean isExceeded() {
    return isExceeded;
  }
}
