package io.isoproof.checker.search;

import io.isoproof.checker.count.Category;
import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.EdgeSink;
import io.isoproof.checker.graph.GraphPage;
import io.isoproof.checker.graph.RootLevel;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.search.CycleClassifier.Classification;
import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.checker.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Optional;

/**
 * Counts every cycle of two transactions, one page at a time. A pair is counted in the page of its
 * owner, unless the only edge into the owner is real-time order. That edge is not stored, so the
 * page of the other transaction counts it. One thread owns an instance.
 */
final class PairCounter {
  private static final int KIND_COUNT = EdgeKind.COUNT;
  private static final int REALTIME_BIT = 1 << EdgeKind.REALTIME;
  private static final int PREFETCH_BATCH_SIZE = 64;

  private final DependencyGraph graph;
  private final CycleClassifier classifier;
  private final int minRootLevel;
  private final Int2ObjectOpenHashMap<Optional<Classification>> classifications =
      new Int2ObjectOpenHashMap<>();

  /** By row, a bit for each kind of stored edge to the current candidates' source. */
  private final int[] reverseKinds;

  private final IntArrayList reverseRows = new IntArrayList();
  private final PageIntervals intervals;
  private final int[] firstEdges = new int[PREFETCH_BATCH_SIZE];
  private final Prefetcher prefetcher = new Prefetcher();

  PairCounter(
      DependencyGraph graph, Timeline timeline, CycleClassifier classifier, int minRootLevel) {
    this.graph = graph;
    this.classifier = classifier;
    this.minRootLevel = minRootLevel;
    reverseKinds = new int[graph.getPageSize()];
    intervals = new PageIntervals(graph, timeline);
  }

  /** Receives each pair once. {@code writer} is the one of its two ranks at which it counts. */
  interface PairSink {
    void acceptPair(Category category, long source, long target, long writer);
  }

  void countPage(int pageIndex, DirectEdges edges, PairSink sink) {
    GraphPage page = graph.getPage(pageIndex);
    if (edges.usesRealtime()) {
      intervals.unpackPage(pageIndex);
    }
    PairCandidates candidates = selectCandidates(page, edges);
    // In this order, each source's predecessors are read once, however many targets it has.
    candidates.sortEdges();
    EdgeSink reverseEdgeSink =
        (predecessor, _, kind) -> {
          if (graph.getPageIndex(predecessor) == pageIndex) {
            reverseKinds[graph.getRow(predecessor)] |= 1 << kind;
            reverseRows.add(graph.getRow(predecessor));
          }
        };
    int kinds = 0;
    for (int index = 0; index < candidates.size(); index++) {
      if (index % PREFETCH_BATCH_SIZE == 0) {
        prefetchSources(candidates, index);
      }
      long source = candidates.getSource(index);
      if (index == 0 || source != candidates.getSource(index - 1)) {
        while (!reverseRows.isEmpty()) {
          reverseKinds[reverseRows.popInt()] = 0;
        }
        edges.visitStoredEdges(source, reverseEdgeSink);
      }
      kinds |= 1 << candidates.getKind(index);
      if (!candidates.hasNextParallelEdge(index)) {
        long target = page.getBaseVertex() + candidates.getTargetRow(index);
        countPair(source, target, kinds, edges, sink);
        kinds = 0;
      }
    }
  }

  /** Reads the edges of a batch of sources in independent loads, whose cache misses overlap. */
  private void prefetchSources(PairCandidates candidates, int firstIndex) {
    int count = Math.min(PREFETCH_BATCH_SIZE, candidates.size() - firstIndex);
    for (int index = 0; index < count; index++) {
      long source = candidates.getSource(firstIndex + index);
      firstEdges[index] = getAdjacency(source).getFirstEdge(graph.getRow(source));
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      PackedColumn column = getAdjacency(candidates.getSource(firstIndex + index)).edges();
      sum += firstEdges[index] < column.size() ? column.get(firstEdges[index]) : 0;
    }
    prefetcher.consumeSum(sum);
  }

  private Adjacency getAdjacency(long rank) {
    return graph.getPage(graph.getPageIndex(rank)).getAdjacency();
  }

  private PairCandidates selectCandidates(GraphPage page, DirectEdges edges) {
    PairCandidates candidates = new PairCandidates(graph.getPageSize());
    EdgeSink selector =
        (source, target, kind) -> {
          if (edges.ownsPair(target, source)
              || (edges.usesRealtime() && intervals.endsBefore(target, source))) {
            candidates.addEdge(source, graph.getRow(target), kind);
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
  private void countPair(
      long source, long target, int storedKinds, DirectEdges edges, PairSink sink) {
    int storedReverseKinds = reverseKinds[graph.getRow(target)];
    int backwardKinds =
        storedReverseKinds
            | (edges.usesRealtime() && intervals.endsBefore(target, source) ? REALTIME_BIT : 0);
    if (backwardKinds == 0 || (storedReverseKinds != 0 && !edges.ownsPair(target, source))) {
      return;
    }
    int forwardKinds =
        storedKinds
            | (edges.usesRealtime() && intervals.startsAfter(target, source) ? REALTIME_BIT : 0);
    boolean isCertain = !edges.isIndeterminate(source) && !edges.isIndeterminate(target);
    Optional<Classification> classification =
        classifications.computeIfAbsent(
            (forwardKinds << KIND_COUNT | backwardKinds) << 1 | (isCertain ? 1 : 0),
            _ -> classifier.classifyCycle(IntList.of(forwardKinds, backwardKinds), isCertain));
    if (classification.isEmpty()) {
      return;
    }
    sink.acceptPair(
        classification.get().category(),
        source,
        target,
        classification.get().selectWriter(index -> index == 0 ? source : target));
  }
}
