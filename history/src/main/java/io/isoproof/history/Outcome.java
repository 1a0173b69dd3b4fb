package io.isoproof.history;

/** How a transaction completed. Jepsen calls these {@code :ok}, {@code :fail} and {@code :info}. */
public enum Outcome {
  /** The transaction committed. */
  OK(TransactionBlock.OK),
  /** The transaction did not commit and never will. */
  FAIL(TransactionBlock.FAIL),
  /** The transaction may have committed, or may commit at any later time. */
  INDETERMINATE(TransactionBlock.INDETERMINATE);

  private final byte code;

  Outcome(byte code) {
    this.code = code;
  }

  /** Returns the value that represents this outcome in columns and files. */
  public byte getCode() {
    return code;
  }

  /** Returns the outcome whose {@link #getCode} is {@code code}. */
  public static Outcome fromCode(int code) {
    return switch (code) {
      case TransactionBlock.OK -> OK;
      case TransactionBlock.FAIL -> FAIL;
      case TransactionBlock.INDETERMINATE -> INDETERMINATE;
      default -> throw new IllegalArgumentException("unknown outcome code " + code);
    };
  }
}
