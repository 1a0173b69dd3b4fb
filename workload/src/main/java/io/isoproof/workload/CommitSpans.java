package io.isoproof.workload;

import io.isoproof.workload.WorkerActivity.Span;
import java.util.ArrayList;
import java.util.List;

/** Collects the times at which one process's appends commit. Thread-safe. */
public final class CommitSpans {
  /** Commits that are closer than this share a span, which limits the size of a record. */
  private static final long MIN_GAP_MILLIS = 1_000;

  /** On {@link WorkerStatus#clockMillis}. */
  private final List<Span> closedSpans = new ArrayList<>();

  private boolean hasCommit;
  private long firstCommitMillis;
  private long lastCommitMillis;

  /** Adds a commit at {@code clockMillis}, a reading of {@link WorkerStatus#clockMillis}. */
  public synchronized void addCommit(long clockMillis) {
    if (!hasCommit || clockMillis - lastCommitMillis >= MIN_GAP_MILLIS) {
      addCurrentSpan();
      hasCommit = true;
      firstCommitMillis = clockMillis;
      lastCommitMillis = clockMillis;
    }
    lastCommitMillis = Math.max(lastCommitMillis, clockMillis);
  }

  /** Counts a time in which the process may have been suspended. False if an outage preceded it. */
  synchronized boolean tryAddStall(long startClockMillis, long endClockMillis) {
    boolean followsCommit = hasCommit && startClockMillis - lastCommitMillis < MIN_GAP_MILLIS;
    if (followsCommit) {
      closedSpans.add(new Span(startClockMillis, endClockMillis));
    }
    return followsCommit;
  }

  /**
   * Returns the spans since the previous call, measured from {@code originClockMillis}. The last
   * one is repeated by the next call, because it can still grow.
   */
  synchronized List<Span> takeSpans(long originClockMillis) {
    addCurrentSpan();
    List<Span> spans =
        closedSpans.stream()
            .map(
                span ->
                    new Span(
                        span.startMillis() - originClockMillis,
                        span.endMillis() - originClockMillis))
            .toList();
    closedSpans.clear();
    return spans;
  }

  private void addCurrentSpan() {
    if (hasCommit) {
      closedSpans.add(new Span(firstCommitMillis, lastCommitMillis + 1));
    }
  }
}
