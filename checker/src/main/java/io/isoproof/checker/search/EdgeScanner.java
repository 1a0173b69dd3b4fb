package io.isoproof.checker.search;

import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.storage.PackedColumn;

/**
 * Iterates over the edges into a vertex whose source is indeterminate or has at least some rank.
 * Most edges are neither, so it selects them without branches, and the loads for the two tests
 * overlap. One thread owns an instance.
 */
final class EdgeScanner {
  private static final int CHUNK_SIZE = 256;

  private final RankSet indeterminateRanks;
  private final long[] chunk = new long[CHUNK_SIZE];
  private PackedColumn edges = PackedColumn.EMPTY;
  private long vertex;
  private long minSource;

  /** The row's edges {@code [nextIndex, endIndex)} have not been in {@link #chunk} yet. */
  private int nextIndex;

  private int endIndex;
  private int position;
  private int selectedCount;

  EdgeScanner(RankSet indeterminateRanks) {
    this.indeterminateRanks = indeterminateRanks;
  }

  /** Starts at the first edge of {@code newVertex}, which is {@code row} of {@code adjacency}. */
  void startRow(Adjacency adjacency, int row, long newVertex, long newMinSource) {
    edges = adjacency.edges();
    vertex = newVertex;
    minSource = newMinSource;
    nextIndex = adjacency.getFirstEdge(row);
    endIndex = adjacency.getFirstEdge(row + 1);
    position = 0;
    selectedCount = 0;
  }

  boolean hasNextEdge() {
    while (position == selectedCount && nextIndex < endIndex) {
      selectChunk();
    }
    return position < selectedCount;
  }

  /** Returns an edge in the form of {@link Adjacency#edges}. */
  long takeEdge() {
    return chunk[position++];
  }

  private void selectChunk() {
    int length = Math.min(CHUNK_SIZE, endIndex - nextIndex);
    edges.copyRange(nextIndex, nextIndex + length, chunk, 0);
    int count = 0;
    for (int index = 0; index < length; index++) {
      long edge = chunk[index];
      long source = Adjacency.getSource(edge, vertex);
      chunk[count] = edge;
      count += (int) ((minSource - 1 - source) >>> 63) | indeterminateRanks.getBit(source);
    }
    nextIndex += length;
    position = 0;
    selectedCount = count;
  }
}
