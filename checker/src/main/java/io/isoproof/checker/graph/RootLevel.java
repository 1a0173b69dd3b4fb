package io.isoproof.checker.graph;

/**
 * The cycles of which a vertex can be the lowest-ranked ok transaction, judging by the two edges
 * that would lead to it. Each level includes the cycles of the lower ones. Levels are integers
 * because they are packed with rows.
 */
public final class RootLevel {
  /** Every predecessor is an ok transaction with a lower rank. */
  static final int NONE = 0;

  /** Only a real-time edge can lead to an eligible predecessor. */
  public static final int REALTIME = 1;

  /** An rw edge leads to an eligible predecessor, whose own edge is rw too. */
  public static final int ADJACENT = 2;

  /** A cycle without adjacent rw edges is possible. */
  public static final int NONADJACENT = 3;

  /** A cycle without rw edges is possible. */
  public static final int DEPENDENCY = 4;

  private static final int BITS = 2;

  private RootLevel() {}

  /** Packs a row with a level other than {@link #NONE}. */
  static long packRoot(int row, int level) {
    return (long) row << BITS | (level - 1);
  }

  public static int getRow(long root) {
    return (int) (root >>> BITS);
  }

  public static int getLevel(long root) {
    return ((int) root & ((1 << BITS) - 1)) + 1;
  }
}
