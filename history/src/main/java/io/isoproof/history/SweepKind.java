package io.isoproof.history;

/** The role of a transaction in the final sweep. The order of the constants is stored. */
public enum SweepKind {
  /** A transaction outside the sweep. */
  NONE,

  /**
   * A transaction whose reads decide: an append that they and all other sweep reads lack is lost.
   */
  CONCLUSIVE,

  /** Reads through an ordinary client. What they lack may be delayed instead of lost. */
  ROUTED,

  /**
   * Reads of one node's own copy, of older keys, or of the marker. They return committed data, but
   * no consistency model applies to them, so they reveal version orders and are part of no cycle.
   */
  PINNED;

  private static final SweepKind[] VALUES = values();

  public static final int MAX_CODE = VALUES.length - 1;

  public static SweepKind fromCode(int code) {
    return VALUES[code];
  }

  /** Returns the value in batches and in {@link TransactionBlock#getSweepKinds}. */
  @SuppressWarnings("EnumOrdinal")
  public byte getCode() {
    return (byte) ordinal();
  }
}
