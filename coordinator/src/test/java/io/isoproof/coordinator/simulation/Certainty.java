package io.isoproof.coordinator.simulation;

import java.util.function.Function;
import java.util.stream.Stream;

/** Whether the harness must, may or must not find something. */
enum Certainty {
  NO,

  /** It depends on a race, or on a tolerance that the rules leave open. */
  MAYBE,
  YES;

  static Certainty of(boolean certain, boolean possible) {
    return certain ? YES : possible ? MAYBE : NO;
  }

  static Certainty of(boolean certain) {
    return of(certain, false);
  }

  static <T> Certainty matchAny(Stream<T> elements, Function<T, Certainty> condition) {
    return elements.map(condition).reduce(NO, Certainty::or);
  }

  Certainty or(Certainty other) {
    return compareTo(other) >= 0 ? this : other;
  }

  Certainty and(Certainty other) {
    return compareTo(other) <= 0 ? this : other;
  }

  Certainty negate() {
    return of(this == NO, this == MAYBE);
  }

  boolean permits(boolean found) {
    return this != (found ? NO : YES);
  }
}
