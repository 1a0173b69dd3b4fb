package io.isoproof.benchmarks.witness.comparison;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.isoproof.benchmarks.witness.Fingerprints;
import io.isoproof.benchmarks.witness.comparison.HashedBlock.Row;
import io.isoproof.benchmarks.witness.comparison.MultisetDifference.Side;
import io.isoproof.benchmarks.witness.comparison.WitnessedProcess.Result;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Removes from {@code difference} what the death of a worker process explains. */
record DeathAnalysis(MultisetDifference difference, HistoryScan history, Limits limits) {
  /**
   * Returns empty if the history has neither a digest nor one of the last results of {@code
   * process}.
   */
  Optional<ProcessDeath> explainDeath(WitnessedProcess process, List<Integer> digestStreams) {
    List<Result> results = process.listLastResults();
    if (results.isEmpty()) {
      return Optional.empty();
    }
    return findMostFrequent(digestStreams.stream())
        .or(() -> findStream(results))
        .map(stream -> explainStreamEnd(stream, results, process.getLastEpochMillis()));
  }

  /** Read-only transactions of two processes can be equal, so the most frequent stream counts. */
  private Optional<Integer> findStream(List<Result> results) {
    Set<Long> fingerprints = results.stream().map(Result::fingerprint).collect(toSet());
    return findMostFrequent(
        readRowsAround(results.getLast().epochMillis(), results.getFirst().epochMillis()).stream()
            .filter(row -> fingerprints.contains(row.result()))
            .map(Row::stream));
  }

  private static Optional<Integer> findMostFrequent(Stream<Integer> streams) {
    return streams.collect(groupingBy(stream -> stream, counting())).entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  private ProcessDeath explainStreamEnd(int stream, List<Result> results, long lastEpochMillis) {
    List<Long> completionOffsets = removeUnwitnessedCompletions(stream, lastEpochMillis);
    Map<Long, ArrayDeque<Long>> openCallsByPrefix =
        history.getOpenRows().stream()
            .filter(row -> row.stream() == stream)
            .limit(limits.maxUnacknowledgedCount())
            .map(Row::call)
            .collect(groupingBy(Fingerprints::getPrefix, toCollection(ArrayDeque::new)));
    List<Long> resultOffsets = new ArrayList<>();
    for (Result result : results) {
      ArrayDeque<Long> calls = openCallsByPrefix.get(Fingerprints.getPrefix(result.fingerprint()));
      if (calls != null
          && !calls.isEmpty()
          && difference.removeExcess(Side.WITNESS, result.fingerprint())) {
        difference.removeExcess(Side.WITNESS, calls.remove());
        resultOffsets.add(result.epochMillis() - lastEpochMillis);
      }
    }
    List<Long> otherCalls =
        openCallsByPrefix.values().stream().flatMap(Collection::stream).toList();
    long runningCount = removeWitnessedCalls(otherCalls);
    return new ProcessDeath(
        stream,
        Instant.ofEpochMilli(lastEpochMillis),
        resultOffsets,
        runningCount,
        otherCalls.size() - runningCount,
        completionOffsets);
  }

  private long removeWitnessedCalls(List<Long> calls) {
    long count = 0;
    for (long call : calls) {
      count += difference.removeExcess(Side.WITNESS, call) ? 1 : 0;
    }
    return count;
  }

  private List<Long> removeUnwitnessedCompletions(int stream, long lastEpochMillis) {
    List<Long> offsets = new ArrayList<>();
    for (Row row : readRowsAround(lastEpochMillis, lastEpochMillis).reversed()) {
      if (row.stream() == stream) {
        difference.removeExcess(Side.HISTORY, row.call());
        if (difference.removeExcess(Side.HISTORY, row.result())) {
          offsets.add(row.endEpochMillis() - lastEpochMillis);
        }
      }
    }
    return offsets;
  }

  private List<Row> readRowsAround(long fromEpochMillis, long toEpochMillis) {
    long marginMillis = limits.maxUnsentDuration().toMillis();
    return history.readCompletedRows(fromEpochMillis - marginMillis, toEpochMillis + marginMillis);
  }
}
