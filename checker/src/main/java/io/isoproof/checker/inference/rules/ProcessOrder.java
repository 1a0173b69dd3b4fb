package io.isoproof.checker.inference.rules;

import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.inference.grouping.BlockGrouper;
import io.isoproof.checker.inference.grouping.GroupedBlock;
import io.isoproof.checker.storage.GroupedLongMap;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Links each transaction that did not fail to the previous ok transaction of its process. An
 * instance makes the links between blocks for one shard of the processes, on one thread at a time.
 */
public final class ProcessOrder {
  public static final int MAX_SHARD_COUNT = 8;

  private static final int NONE = -1;

  private final int shard;
  private final int shardCount;

  /** The rank of each process's last ok transaction, plus 1. Every timeout adds a process. */
  private final GroupedLongMap endRanks;

  public ProcessOrder(int shard, int shardCount, Storage storage) {
    this.shardCount = shardCount;
    this.shard = shard;
    endRanks = new GroupedLongMap(storage.summaryPool(), storage.pageLimiter());
  }

  /** Adds the edges within a block, and stores in {@code target} what the other edges need. */
  public static void linkWithinBlock(
      TransactionBlock block, GroupedBlock target, Long2IntOpenHashMap lastRows, EdgeBuffer edges) {
    target.processHeads.clear();
    target.processTails.clear();
    lastRows.clear();
    lastRows.defaultReturnValue(NONE);
    for (int row = 0; row < block.getRowCount(); row++) {
      byte outcome = block.getOutcomes()[row];
      if (outcome == TransactionBlock.FAIL || block.getSweepKind(row) == SweepKind.PINNED) {
        continue;
      }
      long process = block.getProcesses()[row];
      int previousRow =
          outcome == TransactionBlock.OK ? lastRows.put(process, row) : lastRows.get(process);
      if (previousRow == NONE) {
        target.processHeads.add(process);
        target.processHeads.add(target.baseRank + row);
      } else {
        edges.addEdge(target.baseRank + previousRow, target.baseRank + row, EdgeKind.PROCESS);
      }
    }
    for (Long2IntMap.Entry entry : Long2IntMaps.fastIterable(lastRows)) {
      target.processTails.add(entry.getLongKey());
      target.processTails.add(target.baseRank + entry.getIntValue());
    }
  }

  /** Adds the edges from earlier blocks. Blocks must be passed in order. */
  public void linkToEarlierBlocks(GroupedBlock block, EdgeBuffer edges) {
    for (int index = 0; index < block.processHeads.size(); index += 2) {
      long process = block.processHeads.getLong(index);
      long previousRank = ownsProcess(process) ? endRanks.get(process) - 1 : NONE;
      if (previousRank != NONE) {
        edges.addEdge(previousRank, block.processHeads.getLong(index + 1), EdgeKind.PROCESS);
      }
    }
    for (int index = 0; index < block.processTails.size(); index += 2) {
      long process = block.processTails.getLong(index);
      if (ownsProcess(process)) {
        endRanks.put(process, block.processTails.getLong(index + 1) + 1);
      }
    }
  }

  private boolean ownsProcess(long process) {
    return BlockGrouper.findPartition(GroupedLongMap.getGroup(process), shardCount) == shard;
  }
}
