package io.isoproof.checker.graph;

/** Packs an edge that is not yet in a page's columns: the target's row, the source and the kind. */
final class PendingEdge {
  private static final int ROW_SHIFT = 48;

  private PendingEdge() {}

  static long pack(int row, long source, int kind) {
    return (long) row << ROW_SHIFT | source << EdgeKind.BITS | kind;
  }

  static int getRow(long edge) {
    return (int) (edge >>> ROW_SHIFT);
  }

  static long getSource(long edge) {
    return (edge & ((1L << ROW_SHIFT) - 1)) >>> EdgeKind.BITS;
  }

  static int getKind(long edge) {
    return (int) edge & EdgeKind.MASK;
  }
}
