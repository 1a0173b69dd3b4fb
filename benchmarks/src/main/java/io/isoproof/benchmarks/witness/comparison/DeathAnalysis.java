package io.isoproof.benchmarks.witness.comparison;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.isoproof.benchmarks.witness.Fingerprints;
import io.isoproof.benchmarks.witness.comparison.HashedBlock.Row;
import io.isoproof.benchmarks.witness.comparison.MultisetDifference.Side;
import io.isoproof.benchmarks.witness.comparison.ResultTail.Result;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Removes from {@code difference} what the death of a worker process explains. */
record DeathAnalysis(MultisetDifference difference, HistoryScan history, Limits limits) {
  /**
   * Returns the stream of the dead {@code process}, unless the history has neither a digest nor one
   * of its last results.
   *
   * <p>Another process repeats its unfinished sweep task, with equal lists and digests. So its
   * results before the sweep count first, and then whether a stream ends with open invocations.
   *
   * @param digestStreams the stream of each digest that equals a sum of the process's reads
   * @param otherStreams those of other dead processes
   */
  Optional<Integer> findStream(
      WitnessedProcess process, List<Integer> digestStreams, Collection<Integer> otherStreams) {
    Map<Integer, Long> unpinnedCounts =
        countByStream(findResultStreams(process.listLastUnpinnedResults()));
    Map<Integer, Long> allCounts =
        countByStream(
            Stream.concat(digestStreams.stream(), findResultStreams(process.listLastResults())));
    Set<Integer> openStreams = history.getOpenRows().stream().map(Row::stream).collect(toSet());
    return Stream.concat(unpinnedCounts.keySet().stream(), allCounts.keySet().stream())
        .filter(stream -> !otherStreams.contains(stream))
        .max(
            Comparator.comparingLong((Integer stream) -> unpinnedCounts.getOrDefault(stream, 0L))
                .thenComparing(openStreams::contains)
                .thenComparingLong(stream -> allCounts.getOrDefault(stream, 0L)));
  }

  /** Returns the stream of each completion that equals one of {@code results}. */
  private Stream<Integer> findResultStreams(List<Result> results) {
    if (results.isEmpty()) {
      return Stream.empty();
    }
    Set<Long> fingerprints = results.stream().map(Result::fingerprint).collect(toSet());
    return readRowsAround(results.getLast().epochMillis(), results.getFirst().epochMillis())
        .stream()
        .filter(row -> fingerprints.contains(row.result()))
        .map(Row::stream);
  }

  private static Map<Integer, Long> countByStream(Stream<Integer> streams) {
    return streams.collect(groupingBy(stream -> stream, counting()));
  }

  ProcessDeath explainDeath(WitnessedProcess process, int stream) {
    long lastEpochMillis = process.getLastEpochMillis();
    List<Long> completionOffsets = removeUnwitnessedCompletions(stream, lastEpochMillis);
    Map<Long, ArrayDeque<Long>> openCallsByPrefix =
        history.getOpenRows().stream()
            .filter(row -> row.stream() == stream)
            .limit(limits.maxUnacknowledgedCount())
            .map(Row::call)
            .collect(groupingBy(Fingerprints::getPrefix, toCollection(ArrayDeque::new)));
    List<Long> resultOffsets = new ArrayList<>();
    for (Result result : process.listLastResults()) {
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
