package io.isoproof.history.digest;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * The digests of the longest recorded reads, which the sweep is expected to read again. A range
 * without a digest is recorded as lists.
 *
 * @param batchCounts by worker stream, the batches that hold those reads
 */
public record ExpectedDigests(Map<Integer, Long> batchCounts, List<ListDigest> digests) {
  /** Returns the digests of one cluster. */
  public ExpectedDigests selectCluster(int clusterIndex) {
    return selectDigests(firstKey -> KeyRanges.findCluster(firstKey) == clusterIndex);
  }

  /** Returns the part of one cluster's digests that a worker needs to read {@code ranges}. */
  public ExpectedDigests selectRanges(Set<Integer> ranges) {
    return selectDigests(firstKey -> ranges.contains(KeyRanges.findRange(firstKey)));
  }

  private ExpectedDigests selectDigests(LongPredicate isSelected) {
    return new ExpectedDigests(
        batchCounts,
        digests.stream().filter(digest -> isSelected.test(digest.firstKey())).toList());
  }
}
