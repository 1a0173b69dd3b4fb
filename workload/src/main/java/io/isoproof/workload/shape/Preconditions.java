package io.isoproof.workload.shape;

/** Validates the numbers of a workload's options. */
public final class Preconditions {
  private Preconditions() {}

  public static void requireRange(String name, Number value, long minimum, long maximum) {
    if (!(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
      throw new IllegalArgumentException(
          name + " must be between " + minimum + " and " + maximum + ", but is " + value);
    }
  }
}
