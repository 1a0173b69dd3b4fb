package io.isoproof.checker.graph;

import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.checker.storage.ReadAhead;

/**
 * The predecessors of a page's vertices. The order of a vertex's edges is unspecified.
 *
 * @param offsets row r has the edges {@code [offsets[r], offsets[r+1])}; rows past the end have
 *     none
 * @param edges {@code (source - target) << EdgeKind.BITS | kind}
 * @param roots in ascending order, the rows with a predecessor that has a higher rank or is
 *     indeterminate, each with its {@link RootLevel}
 * @param dependencyCount the number of ww, wr and rw edges
 * @param staleReadCount the number of rw edges from a transaction with a higher rank
 */
public record Adjacency(
    PackedColumn offsets,
    PackedColumn edges,
    PackedColumn roots,
    IndeterminateSources indeterminateSources,
    int dependencyCount,
    int staleReadCount) {
  static final Adjacency EMPTY =
      new Adjacency(
          PackedColumn.EMPTY,
          PackedColumn.EMPTY,
          PackedColumn.EMPTY,
          IndeterminateSources.NONE,
          0,
          0);

  public void requestColumns(ReadAhead readAhead) {
    readAhead.requestColumn(offsets);
    readAhead.requestColumn(edges);
    readAhead.requestColumn(roots);
  }

  public static long getSource(long edge, long target) {
    return target + (edge >> EdgeKind.BITS);
  }

  public static int getKind(long edge) {
    return (int) edge & EdgeKind.MASK;
  }

  /**
   * Returns the index of the first edge of {@code row}, which is also the end of the row before.
   */
  public int getFirstEdge(int row) {
    return row < offsets.size() ? (int) offsets.get(row) : edges.size();
  }
}
