package io.isoproof.benchmarks.witness.comparison;

import io.isoproof.benchmarks.witness.EventKind;
import io.isoproof.benchmarks.witness.FingerprintBatch;
import io.isoproof.benchmarks.witness.Fingerprints;
import io.isoproof.benchmarks.witness.PinnedEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** What a worker process's batches so far say about its end. Owned by one thread. */
final class WitnessedProcess {
  /** A result, with the wall time of its batch. */
  record Result(long fingerprint, long epochMillis) {}

  private final ProcessLog log;
  private final int tailLength;
  private final ArrayDeque<FingerprintBatch> tail = new ArrayDeque<>();
  private final Map<Long, List<PinnedEvent>> pinnedEventsByThread = new HashMap<>();
  private long tailResultCount;
  private long lastEpochMillis;
  private boolean closed;

  /** Retains the last {@code tailLength} results. */
  WitnessedProcess(ProcessLog log, int tailLength) {
    this.log = log;
    this.tailLength = tailLength;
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
    int resultCount = countResults(batch);
    if (resultCount > 0) {
      tail.add(batch);
      tailResultCount += resultCount;
      while (tail.size() > 1 && tailResultCount - countResults(tail.getFirst()) >= tailLength) {
        tailResultCount -= countResults(tail.remove());
      }
    }
  }

  List<List<PinnedEvent>> listPinnedEventsByThread() {
    return List.copyOf(pinnedEventsByThread.values());
  }

  /** Returns the retained results, latest first. */
  List<Result> listLastResults() {
    List<Result> results =
        tail.stream()
            .flatMap(
                batch ->
                    LongStream.of(batch.fingerprints())
                        .filter(WitnessedProcess::isResult)
                        .mapToObj(fingerprint -> new Result(fingerprint, batch.epochMillis())))
            .toList();
    return results.reversed().subList(0, Math.min(tailLength, results.size()));
  }

  private static int countResults(FingerprintBatch batch) {
    int count = 0;
    for (long fingerprint : batch.fingerprints()) {
      count += isResult(fingerprint) ? 1 : 0;
    }
    return count;
  }

  private static boolean isResult(long fingerprint) {
    return Fingerprints.getKind(fingerprint) != EventKind.CALL;
  }
}
