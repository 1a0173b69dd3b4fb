package io.isoproof.databases.reference.bugs;

import io.isoproof.databases.reference.storage.DocumentStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The snapshots that recent transactions used. Guarded by the transaction engine's lock. */
final class SnapshotHistory {
  private record Sample(long nanoTime, long snapshotIndex) {}

  private final DocumentStore documents;
  private final long stalenessNanos;
  private final Deque<Sample> samples = new ArrayDeque<>();

  SnapshotHistory(DocumentStore documents, Duration staleness) {
    this.documents = documents;
    stalenessNanos = staleness.toNanos();
  }

  /**
   * Records the current snapshot, and returns the oldest one that was used within the staleness
   * limit.
   */
  long findStaleSnapshot() {
    long now = System.nanoTime();
    long snapshotIndex = documents.getAppliedPosition().index();
    if (!samples.isEmpty() && samples.getLast().snapshotIndex() == snapshotIndex) {
      samples.removeLast();
    }
    samples.addLast(new Sample(now, snapshotIndex));
    while (now - samples.getFirst().nanoTime() > stalenessNanos) {
      samples.removeFirst();
    }
    return samples.getFirst().snapshotIndex();
  }
}
