package io.isoproof.checker.graph;

import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.checker.storage.PackedColumnWriter;
import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.proof.Proof;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The cluster of each transaction, which is that of its keys by {@link KeyRanges#findCluster}. If
 * any transaction spans two, as in a history from another tool, the whole history is cluster 0.
 *
 * <p>Any thread may add a block, and query the blocks of earlier phases. The pipeline's thread
 * calls {@link #growTo} between phases.
 */
public final class ClusterMap {
  /** The cluster of a transaction without micro-operations, and of an auxiliary vertex. */
  public static final int NO_CLUSTER = -1;

  public static final int MAX_CLUSTER_COUNT = 1 << 16;

  /** The clusters of one block's rows. {@code column} is empty if all are {@code firstCluster}. */
  public record BlockClusters(int firstCluster, PackedColumn column) {
    private static final BlockClusters FIRST_CLUSTER = new BlockClusters(0, PackedColumn.EMPTY);

    public int getCluster(int row) {
      return column.size() == 0 ? firstCluster : (int) column.get(row);
    }
  }

  private final ObjectArrayList<BlockClusters> blocks = new ObjectArrayList<>();
  private final BitSet usedClusters = new BitSet();
  private final BitSet committedClusters = new BitSet();
  private long[] blockBases = {0};
  private volatile boolean isPartitioned = true;

  /** Makes room for the first {@code blockCount} blocks of {@code history}. */
  public void growTo(HistorySource history, int blockCount) {
    if (blockCount >= blockBases.length) {
      blockBases = Arrays.copyOf(blockBases, 2 * blockCount + 1);
    }
    while (blocks.size() < blockCount) {
      blocks.add(BlockClusters.FIRST_CLUSTER);
      blockBases[blocks.size()] = history.getBlockBase(blocks.size());
    }
  }

  public void addBlock(int blockIndex, TransactionBlock block, PackedColumnWriter writer) {
    BitSet keyClusters = isPartitioned ? selectKeyClusters(block) : new BitSet();
    if (!isPartitioned) {
      return;
    }
    BlockClusters added =
        keyClusters.cardinality() == 1 && !hasEmptyRow(block)
            ? new BlockClusters(keyClusters.nextSetBit(0), PackedColumn.EMPTY)
            : new BlockClusters(
                NO_CLUSTER, writer.writeColumn(listRowClusters(block), block.getRowCount()));
    blocks.set(blockIndex, added);
    synchronized (usedClusters) {
      usedClusters.or(keyClusters);
      keyClusters.andNot(committedClusters);
      for (int row = 0; row < block.getRowCount() && !keyClusters.isEmpty(); row++) {
        if (block.getOutcomes()[row] == TransactionBlock.OK
            && added.getCluster(row) != NO_CLUSTER) {
          committedClusters.set(added.getCluster(row));
          keyClusters.clear(added.getCluster(row));
        }
      }
    }
  }

  /** Between phases, returns false if a cluster is known to have no ok transaction. */
  public boolean hasCommit(int clusterIndex) {
    return !isPartitioned || committedClusters.get(clusterIndex);
  }

  /** Returns false once a transaction spans clusters, or a key belongs to none. */
  public boolean isPartitioned() {
    return isPartitioned;
  }

  /** Between phases, returns a new set of the clusters that have a key. */
  public BitSet selectClusters() {
    return isPartitioned ? (BitSet) usedClusters.clone() : BitSet.valueOf(new long[] {1});
  }

  /** Returns a new set of the clusters of the transactions in {@code proofs}. */
  public BitSet selectClusters(List<Proof> proofs) {
    BitSet selected = new BitSet();
    proofs.stream()
        .flatMap(proof -> proof.transactions().stream())
        .mapToInt(transaction -> findCluster(transaction.rank()))
        .filter(cluster -> cluster != NO_CLUSTER)
        .forEach(selected::set);
    return selected;
  }

  public int findKeyCluster(long key) {
    return isPartitioned ? KeyRanges.findCluster(key) : 0;
  }

  /** Returns the cluster of a vertex, or {@link #NO_CLUSTER}. */
  public int findCluster(long vertex) {
    if (vertex >= blockBases[blocks.size()]) {
      return NO_CLUSTER;
    }
    int blockIndex = findBlockIndex(vertex);
    return getBlock(blockIndex).getCluster((int) (vertex - blockBases[blockIndex]));
  }

  public BlockClusters getBlock(int blockIndex) {
    return isPartitioned ? blocks.get(blockIndex) : BlockClusters.FIRST_CLUSTER;
  }

  /** Returns a filter of the vertices outside {@code excludedClusters}, which must not change. */
  public LongPredicate createVertexFilter(BitSet excludedClusters) {
    return vertex -> {
      int cluster = findCluster(vertex);
      return cluster == NO_CLUSTER || !excludedClusters.get(cluster);
    };
  }

  /** As {@link HistorySource#findBlockIndex}, but several times faster. */
  public int findBlockIndex(long rank) {
    int index = Arrays.binarySearch(blockBases, 0, blocks.size(), rank);
    if (index < 0) {
      return -index - 2;
    }
    // An empty block has the base of the next one.
    while (blockBases[index + 1] == rank) {
      index++;
    }
    return index;
  }

  private BitSet selectKeyClusters(TransactionBlock block) {
    BitSet keyClusters = new BitSet();
    int previousCluster = NO_CLUSTER;
    for (int index = 0; index < block.getKeyCount(); index++) {
      long key = block.getKeys()[index];
      if (key < 0 || key >= MAX_CLUSTER_COUNT * KeyRanges.KEYS_PER_CLUSTER) {
        isPartitioned = false;
        break;
      }
      if (KeyRanges.findCluster(key) != previousCluster) {
        previousCluster = KeyRanges.findCluster(key);
        keyClusters.set(previousCluster);
      }
    }
    return keyClusters;
  }

  private static boolean hasEmptyRow(TransactionBlock block) {
    int[] offsets = block.getOperationOffsets();
    int minCount = 1;
    for (int row = 0; row < block.getRowCount(); row++) {
      minCount = Math.min(minCount, offsets[row + 1] - offsets[row]);
    }
    return minCount == 0;
  }

  private long[] listRowClusters(TransactionBlock block) {
    int[] offsets = block.getOperationOffsets();
    int[] keyIndexes = block.getKeyIndexes();
    long[] keys = block.getKeys();
    long[] rowClusters = new long[block.getRowCount()];
    int differingBits = 0;
    for (int row = 0; row < rowClusters.length; row++) {
      int first = offsets[row];
      int cluster =
          first == offsets[row + 1] ? NO_CLUSTER : KeyRanges.findCluster(keys[keyIndexes[first]]);
      for (int operation = first + 1; operation < offsets[row + 1]; operation++) {
        differingBits |= cluster ^ KeyRanges.findCluster(keys[keyIndexes[operation]]);
      }
      rowClusters[row] = cluster;
    }
    if (differingBits != 0) {
      isPartitioned = false;
    }
    return rowClusters;
  }
}
