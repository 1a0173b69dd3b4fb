package io.isoproof.checker.inference;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.parallel.WorkerLocal;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Removes the edges of keys that lost their order. Edges do not store their key, so it decodes the
 * blocks with the keys' earlier reads again. An instance is immutable and serves one phase.
 */
final class EdgeRetractor {
  private final HistorySource history;
  private final DependencyGraph graph;
  private final Long2ObjectMap<Retraction> retractions = new Long2ObjectOpenHashMap<>();

  /** Takes the queued retractions of {@code context}. */
  EdgeRetractor(InferenceContext context) {
    history = context.history();
    graph = context.graph();
    context
        .retractions()
        .drainRetractions()
        .forEach(retraction -> retractions.put(retraction.getKey(), retraction));
  }

  List<WorkerPool.Task> createTasks(WorkerLocal<InferenceWorker> workers) {
    BitSet blockIndexes = new BitSet();
    for (Retraction retraction : retractions.values()) {
      blockIndexes.set(
          history.findBlockIndex(retraction.getFirstRank()),
          history.findBlockIndex(retraction.getEndRank() - 1) + 1);
    }
    List<WorkerPool.Task> tasks = new ArrayList<>();
    tasks.add(_ -> retractions.values().forEach(retraction -> retraction.removeWriteEdges(graph)));
    blockIndexes.stream()
        .forEach(index -> tasks.add(worker -> retractBlock(index, workers.get(worker).block)));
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
              TransactionBlock.getReadLength(block.getArguments()[operation]));
        }
      }
    }
  }
}
