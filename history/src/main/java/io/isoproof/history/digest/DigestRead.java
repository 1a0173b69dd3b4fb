package io.isoproof.history.digest;

import static java.util.stream.Collectors.groupingBy;

import io.isoproof.history.HistorySource;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A transaction of the sweep whose result is a digest. It read each key that {@code digest}
 * includes and that a completion in the first {@code batchCounts} batches names. Each of these
 * reads returned the longest list that such a completion has for the key.
 */
public record DigestRead(long rank, Map<Integer, Long> batchCounts, ListDigest digest) {
  public static boolean hasDigests(HistorySource history) {
    return history.getControlRecords().stream().anyMatch(DigestRecord::isDigestRecord);
  }

  /** Groups {@code reads} by their batch counts. A run with one sweep has one group. */
  public static Collection<List<DigestRead>> groupByBatchCounts(List<DigestRead> reads) {
    return reads.stream()
        .collect(groupingBy(DigestRead::batchCounts, LinkedHashMap::new, Collectors.toList()))
        .values();
  }
}
