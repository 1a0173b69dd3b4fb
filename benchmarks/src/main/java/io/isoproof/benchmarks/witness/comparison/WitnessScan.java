package io.isoproof.benchmarks.witness.comparison;

import io.isoproof.benchmarks.witness.FingerprintBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Merges the batches of all worker processes by wall time. Owned by one thread. */
final class WitnessScan {
  private final PriorityQueue<WitnessedProcess> unfinishedProcesses =
      new PriorityQueue<>(Comparator.comparingLong(WitnessedProcess::getLastEpochMillis));
  private final Consumer<long[]> consumer;

  /** Negative if the last batch had more fingerprints than were requested. */
  private long requestedCount;

  WitnessScan(List<WitnessedProcess> processes, Consumer<long[]> consumer) {
    unfinishedProcesses.addAll(processes);
    this.consumer = consumer;
  }

  /** Advances by {@code count} fingerprints, rounded up to whole batches. */
  void scanFingerprints(int count) {
    requestedCount += count;
    while (requestedCount > 0 && !unfinishedProcesses.isEmpty()) {
      scanBatch();
    }
  }

  void scanRemainingFingerprints() {
    while (!unfinishedProcesses.isEmpty()) {
      scanBatch();
    }
  }

  private void scanBatch() {
    WitnessedProcess process = unfinishedProcesses.remove();
    try {
      FingerprintBatch batch = process.getLog().readBatch();
      if (batch != null) {
        process.addBatch(batch);
        unfinishedProcesses.add(process);
        requestedCount -= batch.fingerprints().length;
        consumer.accept(batch.fingerprints());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
