package io.isoproof.workload.shape;

/** How micro-operations choose among the live keys. */
public enum KeyDistribution {
  /** Slot {@code i} has weight {@code 1 / (i + 1)^skew}. */
  ZIPF,
  /** Slot {@code i} has weight {@code 1 / skew^i}. Elle's default is a skew of 2. */
  EXPONENTIAL,
  /** Every slot has the same weight, and skew is ignored. */
  UNIFORM;

  /** Returns the relative probability of {@code slot}. */
  public double computeWeight(int slot, double skew) {
    return switch (this) {
      case ZIPF -> StrictMath.pow(slot + 1, -skew);
      case EXPONENTIAL -> StrictMath.pow(skew, -slot);
      case UNIFORM -> 1;
    };
  }

  /** Returns the skew to use when none is configured. */
  public double getDefaultSkew() {
    return this == EXPONENTIAL ? 2 : 0.8;
  }
}
