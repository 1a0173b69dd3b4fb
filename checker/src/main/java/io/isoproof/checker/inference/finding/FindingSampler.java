package io.isoproof.checker.inference.finding;

import io.isoproof.checker.graph.ClusterMap;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.proof.AnomalyType;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first finding of each type and cluster in each bucket of ranks. Buckets grow with the
 * rank, so their number is bounded without knowing the length of the history. Any thread may use an
 * instance.
 */
public final class FindingSampler {
  /** A bucket spans at most a thousandth of its ranks, so that faults rarely share one. */
  private static final int PRECISION_BITS = 10;

  private static final int MAX_RANK_BITS = 40;
  private static final int BUCKET_COUNT = (MAX_RANK_BITS - PRECISION_BITS + 1) << PRECISION_BITS;

  private final ClusterMap clusters;

  /** By type and cluster, the finding of each bucket. */
  private final Map<AnomalyType, Map<Integer, AtomicReferenceArray<@Nullable Finding>>> samples =
      new ConcurrentHashMap<>();

  public FindingSampler(ClusterMap clusters) {
    this.clusters = clusters;
  }

  /** Returns the first finding of {@code type} in each bucket, in rank order. */
  public List<Finding> listFindings(AnomalyType type) {
    return listFindings(type, _ -> true);
  }

  /** As {@link #listFindings(AnomalyType)}, for the clusters that pass {@code clusterFilter}. */
  public List<Finding> listFindings(AnomalyType type, IntPredicate clusterFilter) {
    Map<Integer, Finding> findingsByBucket = new TreeMap<>();
    for (AtomicReferenceArray<@Nullable Finding> buckets :
        samples.getOrDefault(type, Map.of()).values()) {
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        Finding finding = buckets.get(bucket);
        if (finding != null && clusterFilter.test(clusters.findKeyCluster(finding.key()))) {
          findingsByBucket.merge(bucket, finding, BinaryOperator.minBy(Finding.ORDER));
        }
      }
    }
    return List.copyOf(findingsByBucket.values());
  }

  /** Returns the clusters that have a finding of {@code type}. */
  public BitSet selectClusters(AnomalyType type) {
    BitSet selected = new BitSet();
    samples
        .getOrDefault(type, Map.of())
        .keySet()
        .forEach(cluster -> selected.set(clusters.isPartitioned() ? cluster : 0));
    return selected;
  }

  /**
   * Returns false if a finding at {@code rank} would be discarded, so looking for one is useless.
   */
  public boolean mayKeep(AnomalyType type, long key, long rank) {
    AtomicReferenceArray<@Nullable Finding> buckets = findBuckets(type, key);
    Finding kept = buckets == null ? null : buckets.get(getBucket(rank));
    return kept == null || rank <= kept.getRank();
  }

  public void addFinding(AnomalyType type, KeyState state, long reader, long other, long element) {
    if (mayKeep(type, state.key, reader)) {
      addFinding(new Finding(type, state.key, reader, other, element, 0));
    }
  }

  public void addFinding(Finding finding) {
    AtomicReferenceArray<@Nullable Finding> buckets = findBuckets(finding.type(), finding.key());
    if (buckets == null) {
      buckets =
          samples
              .computeIfAbsent(finding.type(), _ -> new ConcurrentHashMap<>())
              .computeIfAbsent(
                  clusters.findKeyCluster(finding.key()),
                  _ -> new AtomicReferenceArray<>(BUCKET_COUNT));
    }
    int bucket = getBucket(finding.getRank());
    Finding kept = buckets.get(bucket);
    while ((kept == null || Finding.ORDER.compare(finding, kept) < 0)
        && !buckets.compareAndSet(bucket, kept, finding)) {
      kept = buckets.get(bucket);
    }
  }

  private @Nullable AtomicReferenceArray<@Nullable Finding> findBuckets(
      AnomalyType type, long key) {
    return samples.getOrDefault(type, Map.of()).get(clusters.findKeyCluster(key));
  }

  private static int getBucket(long rank) {
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(rank) - PRECISION_BITS - 1);
    return (shift << PRECISION_BITS) + (int) (rank >>> shift);
  }
}
