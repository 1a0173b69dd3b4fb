package io.isoproof.checker.inference.grouping;

/** Packs what a grouped micro-operation needs from its transaction into an int. */
public final class OperationHeader {
  static final int READ = 4;
  static final int SWEEP = 8;
  static final int ROW_SHIFT = 4;

  private static final int OUTCOME_MASK = 3;

  private OperationHeader() {}

  public static int getRow(int header) {
    return header >>> ROW_SHIFT;
  }

  /** Returns an outcome code of {@link TransactionBlock}. */
  public static int getOutcome(int header) {
    return header & OUTCOME_MASK;
  }

  public static boolean isRead(int header) {
    return (header & READ) != 0;
  }

  public static boolean isSweep(int header) {
    return (header & SWEEP) != 0;
  }
}
