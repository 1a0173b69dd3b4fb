package io.isoproof.checker.graph;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Computes the {@link RootLevel} of each row of a page. One thread owns an instance. */
final class RootFinder {
  private static final int CHUNK_SIZE = 2048;

  /** Marks a row whose {@link #maxSources} are not computed yet. */
  private static final long UNKNOWN = Long.MIN_VALUE;

  private final DependencyGraph graph;
  private final RankSet indeterminateRanks;

  /** Edges whose source has a higher rank than their target or is indeterminate. */
  private final long[] eligibleEdges = new long[CHUNK_SIZE];

  /**
   * By row, the highest source among all of its edges, and then among those that are not rw. An
   * indeterminate source counts as infinitely high.
   */
  private long[] maxSources = LongArrays.EMPTY_ARRAY;

  private byte[] levels = ByteArrays.EMPTY_ARRAY;
  private long baseVertex;
  private int rowCount;

  RootFinder(DependencyGraph graph) {
    this.graph = graph;
    indeterminateRanks = graph.getIndeterminateRanks();
  }

  /**
   * Computes the levels, and returns {@link Adjacency#staleReadCount}.
   *
   * @param pendingEdges the page's {@link PendingEdge}s
   * @param offsets the contents of {@link Adjacency#offsets} for them
   * @param sortedEdges the contents of {@link Adjacency#edges} for them
   */
  int classifyRows(
      long newBaseVertex,
      int newRowCount,
      LongArrayList pendingEdges,
      int[] offsets,
      long[] sortedEdges) {
    maxSources = LongArrays.grow(maxSources, 2 * newRowCount, 0);
    Arrays.fill(maxSources, 0, 2 * newRowCount, UNKNOWN);
    baseVertex = newBaseVertex;
    rowCount = newRowCount;
    levels = ByteArrays.grow(levels, rowCount, 0);
    Arrays.fill(levels, 0, rowCount, (byte) RootLevel.NONE);
    int staleReadCount = 0;
    for (int from = 0; from < pendingEdges.size(); from += CHUNK_SIZE) {
      int count =
          selectEligibleEdges(
              pendingEdges.elements(), from, Math.min(pendingEdges.size(), from + CHUNK_SIZE));
      staleReadCount += raiseLevels(count, offsets, sortedEdges);
    }
    return staleReadCount;
  }

  /** Stores the contents of {@link Adjacency#roots} in {@code roots}, and returns their number. */
  int listRoots(long[] roots) {
    int rootCount = 0;
    for (int row = 0; row < rowCount; row++) {
      roots[rootCount] = RootLevel.packRoot(row, levels[row]);
      rootCount += Math.min(levels[row], 1);
    }
    return rootCount;
  }

  private int selectEligibleEdges(long[] pendingEdges, int from, int to) {
    int count = 0;
    for (int index = from; index < to; index++) {
      long edge = pendingEdges[index];
      eligibleEdges[count] = edge;
      count += getEligibleBit(PendingEdge.getSource(edge), baseVertex + PendingEdge.getRow(edge));
    }
    return count;
  }

  /** Returns 1 if a search from {@code root} includes {@code vertex}, and otherwise 0. */
  private int getEligibleBit(long vertex, long root) {
    return (int) ((root - 1 - vertex) >>> 63) | indeterminateRanks.getBit(vertex);
  }

  /** Returns the number of stale reads among the eligible edges. */
  private int raiseLevels(int count, int[] offsets, long[] sortedEdges) {
    int staleReadCount = 0;
    for (int index = 0; index < count; index++) {
      int row = PendingEdge.getRow(eligibleEdges[index]);
      int kind = PendingEdge.getKind(eligibleEdges[index]);
      long source = PendingEdge.getSource(eligibleEdges[index]);
      int level = kind < EdgeKind.READ_WRITE ? RootLevel.DEPENDENCY : RootLevel.NONADJACENT;
      if (EdgeKind.isAntiDependency(kind)
          && source >= baseVertex
          && source < baseVertex + graph.getPageSize()) {
        level = findLevelThroughReader(source, baseVertex + row, offsets, sortedEdges);
      }
      levels[row] = (byte) Math.max(levels[row], level);
      if (source > baseVertex + row && kind >= EdgeKind.READ_WRITE && !graph.isAuxiliary(source)) {
        staleReadCount++;
      }
    }
    return staleReadCount;
  }

  /**
   * Returns the level that an rw edge from {@code reader}, which is in this page, gives {@code
   * root}.
   */
  private int findLevelThroughReader(long reader, long root, int[] offsets, long[] sortedEdges) {
    int row = (int) (reader - baseVertex);
    if (row >= rowCount) {
      return RootLevel.REALTIME;
    }
    if (maxSources[2 * row] == UNKNOWN) {
      computeMaxSources(row, sortedEdges, offsets[row], offsets[row + 1]);
    }
    if (maxSources[2 * row + 1] >= root) {
      return RootLevel.NONADJACENT;
    }
    return maxSources[2 * row] >= root ? RootLevel.ADJACENT : RootLevel.REALTIME;
  }

  private void computeMaxSources(int row, long[] sortedEdges, int from, int to) {
    long vertex = baseVertex + row;
    long maxSource = -1;
    long maxDependencySource = -1;
    for (int index = from; index < to; index++) {
      long source = Adjacency.getSource(sortedEdges[index], vertex);
      // Kinds are unpredictable, so the loop selects with masks.
      long bound = source | (-(long) indeterminateRanks.getBit(source) >>> 1);
      maxSource = Math.max(maxSource, bound);
      long antiDependencyMask =
          -EdgeKind.getAntiDependencyBit(Adjacency.getKind(sortedEdges[index]));
      maxDependencySource = Math.max(maxDependencySource, bound | antiDependencyMask);
    }
    maxSources[2 * row] = maxSource;
    maxSources[2 * row + 1] = maxDependencySource;
  }
}
