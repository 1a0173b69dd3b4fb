package io.isoproof.checker.inference.retraction;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Removes the edges of keys that lost their order. Edges do not store their key, so it decodes the
 * blocks with the keys' earlier reads again. An instance is immutable and serves one phase.
 */
public final class EdgeRetractor {
  private final HistorySource history;
  private final DependencyGraph graph;
  private final Long2ObjectMap<Retraction> retractions = new Long2ObjectOpenHashMap<>();

  /** Takes the retractions in {@code queue}. */
  public EdgeRetractor(HistorySource history, DependencyGraph graph, RetractionQueue queue) {
    this.history = history;
    this.graph = graph;
    queue
        .drainRetractions()
        .forEach(retraction -> retractions.put(retraction.getKey(), retraction));
  }

  /** {@code buffers} returns each worker's buffer for decoding. */
  public List<WorkerPool.Task> createTasks(IntFunction<TransactionBlock> buffers) {
    BitSet blockIndexes = new BitSet();
    for (Retraction retraction : retractions.values()) {
      blockIndexes.set(
          history.findBlockIndex(retraction.getFirstRank()),
          history.findBlockIndex(retraction.getEndRank() - 1) + 1);
    }
    List<WorkerPool.Task> tasks = new ArrayList<>();
    tasks.add(_ -> retractions.values().forEach(retraction -> retraction.removeWriteEdges(graph)));
    blockIndexes.stream()
        .forEach(index -> tasks.add(worker -> retractBlock(index, buffers.apply(worker))));
    return tasks;
  }

  private void retractBlock(int blockIndex, TransactionBlock block) {
    history.readBlock(blockIndex, block);
    long baseRank = history.getBlockBase(blockIndex);
    Retraction[] byKeyIndex = new Retraction[block.getKeyCount()];
    Arrays.setAll(byKeyIndex, index -> retractions.get(block.getKeys()[index]));
    int[] offsets = block.getOperationOffsets();
    for (int row = 0; row < block.getRowCount(); row++) {
      for (int operation = offsets[row]; operation < offsets[row + 1]; operation++) {
        Retraction retraction = byKeyIndex[block.getKeyIndexes()[operation]];
        if (retraction != null
            && block.getOutcomes()[row] == TransactionBlock.OK
            && block.getKinds()[operation] == TransactionBlock.READ) {
          retraction.removeReadEdges(
              graph,
              baseRank + row,
              TransactionBlock.getReadLength(block.getArguments()[operation]),
              block.hasMissingRow(operation));
        }
      }
    }
  }
}
