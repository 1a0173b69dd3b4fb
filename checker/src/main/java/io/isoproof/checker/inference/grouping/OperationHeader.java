package io.isoproof.checker.inference.grouping;

import io.isoproof.history.QueryKind;

/** Packs what a grouped micro-operation needs from its transaction into an int. */
public final class OperationHeader {
  static final int READ = 4;
  static final int SWEEP = 8;
  static final int QUERY = 16;
  static final int ROW_SHIFT = 5;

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

  /** Returns whether the operation, a read of {@code length} elements, is a missing row. */
  public static boolean hasMissingRow(int header, int length) {
    return (header & QUERY) != 0 && length == 0;
  }

  /** Returns {@link #QUERY} unless the code is that of {@link QueryKind#NONE}. */
  static int encodeQueryKind(int code) {
    return (-code >> 31) & QUERY;
  }

  /** Returns 1 for a read and 0 for an append, without a branch. */
  public static int getReadBit(int header) {
    return (header & READ) / READ;
  }

  public static boolean isSweep(int header) {
    return (header & SWEEP) != 0;
  }
}
