package io.isoproof.benchmarks.witness.comparison;

import io.isoproof.benchmarks.witness.EventKind;
import io.isoproof.benchmarks.witness.Fingerprints;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** The last results of one process. Owned by one thread. */
final class ResultTail {
  /** A result, with the wall time of its batch. */
  record Result(long fingerprint, long epochMillis) {}

  /** The results of one batch. */
  @SuppressWarnings("ArrayRecordComponent") // A run has hundreds of millions of fingerprints.
  private record Part(long[] fingerprints, long epochMillis) {}

  private final int maxLength;
  private final ArrayDeque<Part> parts = new ArrayDeque<>();
  private long length;

  ResultTail(int maxLength) {
    this.maxLength = maxLength;
  }

  /** Adds the results among the first {@code count} of {@code fingerprints}. */
  void addResults(long[] fingerprints, int count, long epochMillis) {
    long[] results =
        Arrays.stream(fingerprints, 0, count)
            .filter(fingerprint -> Fingerprints.getKind(fingerprint) != EventKind.CALL)
            .toArray();
    if (results.length > 0) {
      parts.add(new Part(results, epochMillis));
      length += results.length;
      while (parts.size() > 1 && length - parts.getFirst().fingerprints().length >= maxLength) {
        length -= parts.remove().fingerprints().length;
      }
    }
  }

  /** Returns at most {@code maxLength} results, latest first. */
  List<Result> listResults() {
    List<Result> results =
        parts.stream()
            .flatMap(
                part ->
                    LongStream.of(part.fingerprints())
                        .mapToObj(fingerprint -> new Result(fingerprint, part.epochMillis())))
            .toList();
    return results.reversed().subList(0, Math.min(maxLength, results.size()));
  }
}
