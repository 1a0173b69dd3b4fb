package io.isoproof.checker.graph;

/**
 * Bounds of the predecessors of a page's indeterminate transactions.
 *
 * @param maxSource the highest of them, or -1
 * @param minIndeterminateSource the lowest one that is indeterminate too, or {@link Long#MAX_VALUE}
 * @param maxIndeterminateSource the highest such one, or -1
 */
public record IndeterminateSources(
    long maxSource, long minIndeterminateSource, long maxIndeterminateSource) {
  static final IndeterminateSources NONE = new IndeterminateSources(-1, Long.MAX_VALUE, -1);

  /** Computes the bounds from the contents of an {@link Adjacency}'s columns. */
  static IndeterminateSources scanRows(
      RankSet indeterminateRanks, long baseVertex, int rowCount, int[] offsets, long[] edges) {
    long maxSource = -1;
    long minIndeterminate = Long.MAX_VALUE;
    long maxIndeterminate = -1;
    long endVertex = baseVertex + rowCount;
    for (long vertex = indeterminateRanks.findNextRank(baseVertex, endVertex);
        vertex < endVertex;
        vertex = indeterminateRanks.findNextRank(vertex + 1, endVertex)) {
      int row = (int) (vertex - baseVertex);
      for (int index = offsets[row]; index < offsets[row + 1]; index++) {
        long source = Adjacency.getSource(edges[index], vertex);
        maxSource = Math.max(maxSource, source);
        if (indeterminateRanks.contains(source)) {
          minIndeterminate = Math.min(minIndeterminate, source);
          maxIndeterminate = Math.max(maxIndeterminate, source);
        }
      }
    }
    return maxSource < 0
        ? NONE
        : new IndeterminateSources(maxSource, minIndeterminate, maxIndeterminate);
  }
}
