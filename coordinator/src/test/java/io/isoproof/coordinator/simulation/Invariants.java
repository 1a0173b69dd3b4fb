package io.isoproof.coordinator.simulation;

/** Assertions that cost nothing unless they fail. */
final class Invariants {
  private Invariants() {}

  /** Throws an {@link AssertionError} with the formatted {@code violation} unless {@code holds}. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  static void require(boolean holds, String violation, Object... arguments) {
    if (!holds) {
      throw new AssertionError(violation.formatted(arguments));
    }
  }
}
