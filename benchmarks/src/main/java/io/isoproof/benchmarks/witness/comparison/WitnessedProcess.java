package io.isoproof.benchmarks.witness.comparison;

import io.isoproof.benchmarks.witness.FingerprintBatch;
import io.isoproof.benchmarks.witness.PinnedEvent;
import io.isoproof.benchmarks.witness.comparison.ResultTail.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a worker process's batches so far say about its end. Owned by one thread. */
final class WitnessedProcess {
  private final ProcessLog log;
  private final ResultTail results;
  private final ResultTail unpinnedResults;
  private final Map<Long, List<PinnedEvent>> pinnedEventsByThread = new HashMap<>();
  private long lastEpochMillis;
  private boolean closed;

  /** Retains the last {@code tailLength} results. */
  WitnessedProcess(ProcessLog log, int tailLength) {
    this.log = log;
    results = new ResultTail(tailLength);
    unpinnedResults = new ResultTail(tailLength);
  }

  ProcessLog getLog() {
    return log;
  }

  long getLastEpochMillis() {
    return lastEpochMillis;
  }

  boolean isClosed() {
    return closed;
  }

  void addBatch(FingerprintBatch batch) {
    lastEpochMillis = batch.epochMillis();
    closed = batch.last();
    for (PinnedEvent event : batch.pinnedEvents()) {
      pinnedEventsByThread.computeIfAbsent(event.threadId(), _ -> new ArrayList<>()).add(event);
    }
    long[] fingerprints = batch.fingerprints();
    results.addResults(fingerprints, fingerprints.length, lastEpochMillis);
    // The fingerprints of the pinned events come last.
    unpinnedResults.addResults(
        fingerprints, fingerprints.length - batch.pinnedEvents().size(), lastEpochMillis);
  }

  List<List<PinnedEvent>> listPinnedEventsByThread() {
    return List.copyOf(pinnedEventsByThread.values());
  }

  /** Returns the retained results, latest first. */
  List<Result> listLastResults() {
    return results.listResults();
  }

  /** As {@link #listLastResults}, without the reads of pinned clients. */
  List<Result> listLastUnpinnedResults() {
    return unpinnedResults.listResults();
  }
}
