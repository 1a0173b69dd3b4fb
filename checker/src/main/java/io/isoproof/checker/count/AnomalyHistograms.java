package io.isoproof.checker.count;

import io.isoproof.checker.graph.ClusterMap;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.Extent;
import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TimeHistogram} for each category, cluster and node. Its size does not depend on the
 * number of anomalies. One thread at a time uses an instance.
 */
public final class AnomalyHistograms {
  // A group's key has the node's ID in its lowest bits, then the cluster, and then the category.
  private static final int CLUSTER_SHIFT = 24;
  private static final int CATEGORY_SHIFT =
      CLUSTER_SHIFT + Integer.numberOfTrailingZeros(ClusterMap.MAX_CLUSTER_COUNT);
  private static final long NODE_MASK = (1L << CLUSTER_SHIFT) - 1;
  private static final long CLUSTER_MASK = (1L << CATEGORY_SHIFT) - 1 - NODE_MASK;

  /** The anomalies of one category whose transactions have one cluster and one node. */
  public record Group(
      Category category, int clusterIndex, @Nullable String node, TimeHistogram histogram) {}

  private final TransactionOrigins origins;
  private final Long2ObjectOpenHashMap<TimeHistogram> histograms = new Long2ObjectOpenHashMap<>();
  private final Map<AnomalyType, Long> provisionalCounts = new EnumMap<>(AnomalyType.class);
  private TransactionOrigins.@Nullable Block lastBlock;

  public AnomalyHistograms(TransactionOrigins origins) {
    this.origins = origins;
  }

  /** Counts one anomaly at the cluster, node and start time of the transaction at {@code rank}. */
  public void addAnomaly(Category category, long rank) {
    if (lastBlock == null || rank < lastBlock.baseRank() || rank >= lastBlock.endRank()) {
      lastBlock = origins.loadBlockOf(rank);
    }
    int row = (int) (rank - lastBlock.baseRank());
    long key =
        (long) category.packCode() << CATEGORY_SHIFT
            | (long) Math.max(0, lastBlock.clusters().getCluster(row)) << CLUSTER_SHIFT
            | lastBlock.nodeIds().get(row);
    getOrCreateHistogram(key).addCount(lastBlock.seconds().get(row), 0, 1);
  }

  /** Leaves one counted anomaly, which later blocks may refute, out of {@link #sumByType}. */
  public void markProvisional(Category category) {
    provisionalCounts.merge(category.type(), 1L, Long::sum);
  }

  public void addHistograms(AnomalyHistograms other) {
    for (Long2ObjectMap.Entry<TimeHistogram> entry : other.getEntries()) {
      getOrCreateHistogram(entry.getLongKey()).addHistogram(entry.getValue());
    }
  }

  public boolean isEmpty() {
    return histograms.isEmpty();
  }

  public Map<AnomalyType, Long> sumByType() {
    Map<AnomalyType, Long> totals = new EnumMap<>(AnomalyType.class);
    for (Long2ObjectMap.Entry<TimeHistogram> entry : getEntries()) {
      totals.merge(
          unpackCategory(entry.getLongKey()).type(), entry.getValue().getTotalCount(), Long::sum);
    }
    provisionalCounts.forEach((type, count) -> totals.merge(type, -count, Long::sum));
    return totals;
  }

  /** Returns the groups in an unspecified order. */
  public List<Group> listGroups() {
    return histograms.long2ObjectEntrySet().stream()
        .map(
            entry ->
                new Group(
                    unpackCategory(entry.getLongKey()),
                    (int) ((entry.getLongKey() & CLUSTER_MASK) >>> CLUSTER_SHIFT),
                    origins.getNode((int) (entry.getLongKey() & NODE_MASK)),
                    entry.getValue()))
        .toList();
  }

  /** Stores a copy off-heap, for {@link #addStoredHistograms}. */
  public Extent storeHistograms(BumpAllocator allocator) {
    VarintWriter writer = new VarintWriter();
    writer.beginRecord(
        histograms.values().stream().mapToInt(each -> 3 + 2 * each.countIntervals()).sum());
    long previousIndex = 0;
    for (Long2ObjectMap.Entry<TimeHistogram> entry : getEntries()) {
      writer.writeUnsigned(entry.getLongKey());
      writer.writeUnsigned(entry.getValue().getShift());
      writer.writeUnsigned(entry.getValue().countIntervals());
      for (Long2LongMap.Entry interval : entry.getValue().getIntervals()) {
        writer.writeSigned(interval.getLongKey() - previousIndex);
        writer.writeUnsigned(interval.getLongValue());
        previousIndex = interval.getLongKey();
      }
    }
    return writer.storeExtent(allocator);
  }

  public void addStoredHistograms(Extent stored) {
    VarintReader reader = new VarintReader();
    reader.setAddress(stored.address());
    long index = 0;
    while (reader.getAddress() < stored.address() + stored.byteCount()) {
      TimeHistogram histogram = getOrCreateHistogram(reader.readUnsigned());
      int shift = reader.readCount();
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        index += reader.readSigned();
        histogram.addCount(index, shift, reader.readUnsigned());
      }
    }
  }

  private Iterable<Long2ObjectMap.Entry<TimeHistogram>> getEntries() {
    return Long2ObjectMaps.fastIterable(histograms);
  }

  /** A later block can show that the history is one cluster, which merges earlier groups. */
  private TimeHistogram getOrCreateHistogram(long key) {
    return histograms.computeIfAbsent(
        origins.isPartitioned() ? key : key & ~CLUSTER_MASK, _ -> new TimeHistogram());
  }

  private static Category unpackCategory(long key) {
    return Category.unpackCode((int) (key >>> CATEGORY_SHIFT));
  }
}
