package io.isoproof.history.digest;

import java.util.List;
import java.util.Set;

/** The digests that the checker expects for the key ranges of one cluster. */
public record ExpectedDigests(List<RangeDigest> digests) {
  /** Returns the part that a worker needs to read {@code ranges}. */
  public ExpectedDigests selectRanges(Set<Integer> ranges) {
    return new ExpectedDigests(
        digests.stream().filter(digest -> ranges.contains(digest.range())).toList());
  }
}
