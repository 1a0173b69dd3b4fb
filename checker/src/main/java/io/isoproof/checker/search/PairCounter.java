package io.isoproof.checker.search;

import io.isoproof.checker.count.AnomalyHistograms;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.EdgeSink;
import io.isoproof.checker.graph.GraphPage;
import io.isoproof.checker.graph.RootLevel;
import io.isoproof.checker.graph.SparseRankSet;
import io.isoproof.checker.search.CycleClassifier.Classification;
import io.isoproof.checker.storage.PackedColumn;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Optional;

/**
 * Counts every cycle of two transactions, one page at a time. A pair is counted in the page of its
 * owner, unless the only edge into the owner is real-time order. That edge is not stored, so the
 * page of the other transaction counts it. One thread owns an instance.
 */
final class PairCounter {
  // A candidate is an edge into the page. It packs the source, the target's row and the kind.
  private static final int ROW_SHIFT = EdgeKind.BITS;
  private static final int SOURCE_SHIFT = ROW_SHIFT + Character.SIZE;

  private static final int KIND_COUNT = 1 << EdgeKind.BITS;

  private final DependencyGraph graph;
  private final CycleClassifier classifier;
  private final int minRootLevel;
  private final Int2ObjectOpenHashMap<Optional<Classification>> classifications =
      new Int2ObjectOpenHashMap<>();

  /** By row, a bit for each kind of stored edge to the current candidates' source. */
  private final int[] reverseKinds;

  private final IntArrayList reverseRows = new IntArrayList();

  PairCounter(DependencyGraph graph, CycleClassifier classifier, int minRootLevel) {
    this.graph = graph;
    this.classifier = classifier;
    this.minRootLevel = minRootLevel;
    reverseKinds = new int[graph.getPageSize()];
  }

  /** Adds the pairs to {@code histograms}, and their transactions to {@code countedRanks}. */
  void countPage(
      int pageIndex, DirectEdges edges, AnomalyHistograms histograms, SparseRankSet countedRanks) {
    GraphPage page = graph.getPage(pageIndex);
    LongArrayList candidates = selectCandidates(page, edges);
    // In this order, each source's predecessors are read once, however many targets it has.
    long[] sorted = candidates.elements();
    Arrays.sort(sorted, 0, candidates.size());
    EdgeSink reverseEdgeSink =
        (predecessor, _, kind) -> {
          if (graph.getPageIndex(predecessor) == pageIndex) {
            reverseKinds[graph.getRow(predecessor)] |= 1 << kind;
            reverseRows.add(graph.getRow(predecessor));
          }
        };
    for (int index = 0; index < candidates.size(); ) {
      long source = sorted[index] >>> SOURCE_SHIFT;
      edges.visitStoredEdges(source, reverseEdgeSink);
      while (index < candidates.size() && sorted[index] >>> SOURCE_SHIFT == source) {
        long pair = sorted[index] >>> ROW_SHIFT;
        int kinds = 0;
        for (; index < candidates.size() && sorted[index] >>> ROW_SHIFT == pair; index++) {
          kinds |= 1 << (int) (sorted[index] & EdgeKind.MASK);
        }
        long target = page.getBaseVertex() + (char) pair;
        if (countPair(source, target, kinds, edges, histograms)) {
          countedRanks.add(source);
          countedRanks.add(target);
        }
      }
      while (!reverseRows.isEmpty()) {
        reverseKinds[reverseRows.popInt()] = 0;
      }
    }
  }

  private LongArrayList selectCandidates(GraphPage page, DirectEdges edges) {
    LongArrayList candidates = new LongArrayList();
    EdgeSink selector =
        (source, target, kind) -> {
          if (edges.ownsPair(target, source) || edges.getRealtimeBit(target, source) != 0) {
            candidates.add(
                source << SOURCE_SHIFT | (long) graph.getRow(target) << ROW_SHIFT | kind);
          }
        };
    long endRank =
        Math.min(page.getBaseVertex() + graph.getPageSize(), graph.getTransactionCount());
    if (edges.usesRealtime()) {
      for (long rank = page.getBaseVertex(); rank < endRank; rank++) {
        edges.visitStoredEdges(rank, selector);
      }
      return candidates;
    }
    PackedColumn roots = page.getAdjacency().roots();
    for (int index = 0; index < roots.size(); index++) {
      long root = roots.get(index);
      long rank = page.getBaseVertex() + RootLevel.getRow(root);
      if (RootLevel.getLevel(root) >= minRootLevel && rank < endRank) {
        edges.visitStoredEdges(rank, selector);
      }
    }
    return candidates;
  }

  /** {@code storedKinds} are those from {@code source} to {@code target}. */
  private boolean countPair(
      long source, long target, int storedKinds, DirectEdges edges, AnomalyHistograms histograms) {
    int storedReverseKinds = reverseKinds[graph.getRow(target)];
    int backwardKinds = storedReverseKinds | edges.getRealtimeBit(target, source);
    if (backwardKinds == 0 || (storedReverseKinds != 0 && !edges.ownsPair(target, source))) {
      return false;
    }
    int forwardKinds = storedKinds | edges.getRealtimeBit(source, target);
    boolean isCertain = !edges.isIndeterminate(source) && !edges.isIndeterminate(target);
    Optional<Classification> classification =
        classifications.computeIfAbsent(
            (forwardKinds << KIND_COUNT | backwardKinds) << 1 | (isCertain ? 1 : 0),
            _ -> classifier.classifyCycle(IntList.of(forwardKinds, backwardKinds), isCertain));
    if (classification.isEmpty()) {
      return false;
    }
    histograms.addAnomaly(
        classification.get().category(),
        classification.get().selectWriter(index -> index == 0 ? source : target));
    return true;
  }
}
