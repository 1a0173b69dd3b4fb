package io.isoproof.checker.count;

import io.isoproof.checker.graph.ClusterMap;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.checker.storage.PackedColumnWriter;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster, node and start time of each transaction. A block is decoded for its first anomaly,
 * so a history without one costs nothing, and then keeps about a byte a row off-heap. Any thread
 * may use an instance.
 */
public final class TransactionOrigins {
  private static final long MICROS_PER_SECOND = TimeUnit.SECONDS.toMicros(1);

  /** The origins of the ranks {@code [baseRank, endRank)}, by row. */
  record Block(
      long baseRank,
      long endRank,
      ClusterMap.BlockClusters clusters,
      PackedColumn nodeIds,
      PackedColumn seconds) {}

  private record Buffers(TransactionBlock block, PackedColumnWriter writer) {}

  /** Decodes outside the map's lock, which other blocks share. */
  private static final class Slot {
    private @Nullable Block block;

    synchronized Block loadBlock(Supplier<Block> decoder) {
      block = Objects.requireNonNullElseGet(block, decoder);
      return block;
    }
  }

  private final HistorySource history;
  private final ClusterMap clusters;
  private final Storage storage;
  private final Map<Integer, Slot> slots = new ConcurrentHashMap<>();
  private final Queue<Buffers> idleBuffers = new ConcurrentLinkedQueue<>();

  // The monitor of this instance guards these two. An ID depends on the order of the threads.
  private final List<@Nullable String> nodes = new ArrayList<>();
  private final Object2IntOpenHashMap<@Nullable String> idsByNode = new Object2IntOpenHashMap<>();

  public TransactionOrigins(HistorySource history, ClusterMap clusters, Storage storage) {
    this.history = history;
    this.clusters = clusters;
    this.storage = storage;
  }

  /** Returns the second of {@code wallMicros}, or {@link TimeHistogram#UNKNOWN_SECOND}. */
  private static long convertToSecond(long wallMicros) {
    return wallMicros < 0 ? TimeHistogram.UNKNOWN_SECOND : wallMicros / MICROS_PER_SECOND;
  }

  /** Returns the second in which the transaction started, or a negative one if that is unknown. */
  public long getSecond(long rank) {
    Block block = loadBlockOf(rank);
    return block.seconds().get((int) (rank - block.baseRank()));
  }

  Block loadBlockOf(long rank) {
    storage.pageLimiter().limitMappedPages();
    int blockIndex = clusters.findBlockIndex(rank);
    return slots
        .computeIfAbsent(blockIndex, _ -> new Slot())
        .loadBlock(() -> decodeBlock(blockIndex));
  }

  boolean isPartitioned() {
    return clusters.isPartitioned();
  }

  synchronized @Nullable String getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  private synchronized int internNode(@Nullable String node) {
    if (!idsByNode.containsKey(node)) {
      idsByNode.put(node, nodes.size());
      nodes.add(node);
    }
    return idsByNode.getInt(node);
  }

  private Block decodeBlock(int blockIndex) {
    Buffers buffers = Objects.requireNonNullElseGet(idleBuffers.poll(), this::createBuffers);
    List<@Nullable String> rowNodes = history.readNodesAndWallTimes(blockIndex, buffers.block());
    int rowCount = buffers.block().getRowCount();
    long[] values = buffers.block().getWallStartMicros();
    for (int row = 0; row < rowCount; row++) {
      values[row] = convertToSecond(values[row]);
    }
    PackedColumn seconds = buffers.writer().writeColumn(values, rowCount);
    Object2IntOpenHashMap<@Nullable String> knownIds = new Object2IntOpenHashMap<>(64, 0.25f);
    for (int row = 0; row < rowCount; row++) {
      String node = rowNodes.get(row);
      values[row] = knownIds.getOrDefault(node, -1);
      if (values[row] < 0) {
        values[row] = internNode(node);
        knownIds.put(node, (int) values[row]);
      }
    }
    PackedColumn nodeIds = buffers.writer().writeColumn(values, rowCount);
    idleBuffers.add(buffers);
    long baseRank = history.getBlockBase(blockIndex);
    return new Block(
        baseRank, baseRank + rowCount, clusters.getBlock(blockIndex), nodeIds, seconds);
  }

  private Buffers createBuffers() {
    return new Buffers(
        new TransactionBlock(), new PackedColumnWriter(new BumpAllocator(storage.bulkPool())));
  }
}
