package io.isoproof.checker.inference.finding;

import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.proof.AnomalyType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first finding of each type in each bucket of ranks. Buckets grow with the rank, so
 * their number is bounded without knowing the length of the history. Any thread may use an
 * instance.
 */
public final class FindingSampler {
  private static final int PRECISION_BITS = 4;
  private static final int BUCKET_COUNT = Long.SIZE << PRECISION_BITS;

  private final Map<AnomalyType, AtomicReferenceArray<@Nullable Finding>> samples =
      new ConcurrentHashMap<>();

  /** Returns the kept findings of {@code type} in rank order. */
  public List<Finding> listFindings(AnomalyType type) {
    List<Finding> findings = new ArrayList<>();
    AtomicReferenceArray<@Nullable Finding> buckets = samples.get(type);
    for (int bucket = 0; buckets != null && bucket < BUCKET_COUNT; bucket++) {
      Finding finding = buckets.get(bucket);
      if (finding != null) {
        findings.add(finding);
      }
    }
    return findings;
  }

  /**
   * Returns false if a finding at {@code rank} would be discarded, so looking for one is useless.
   */
  public boolean mayKeep(AnomalyType type, long rank) {
    Finding kept = getBuckets(type).get(getBucket(rank));
    return kept == null || rank <= kept.getRank();
  }

  public void addFinding(AnomalyType type, KeyState state, long reader, long other, long element) {
    if (mayKeep(type, reader)) {
      addFinding(new Finding(type, state.key, reader, other, element, 0));
    }
  }

  public void addFinding(Finding finding) {
    AtomicReferenceArray<@Nullable Finding> buckets = getBuckets(finding.type());
    int bucket = getBucket(finding.getRank());
    Finding kept = buckets.get(bucket);
    while ((kept == null || Finding.ORDER.compare(finding, kept) < 0)
        && !buckets.compareAndSet(bucket, kept, finding)) {
      kept = buckets.get(bucket);
    }
  }

  private AtomicReferenceArray<@Nullable Finding> getBuckets(AnomalyType type) {
    AtomicReferenceArray<@Nullable Finding> buckets = samples.get(type);
    return buckets != null
        ? buckets
        : samples.computeIfAbsent(type, _ -> new AtomicReferenceArray<>(BUCKET_COUNT));
  }

  private static int getBucket(long rank) {
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(rank) - PRECISION_BITS - 1);
    return (shift << PRECISION_BITS) + (int) (rank >>> shift);
  }
}
