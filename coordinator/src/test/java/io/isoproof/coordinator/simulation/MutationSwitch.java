package io.isoproof.coordinator.simulation;

import java.util.BitSet;

/**
 * Selects the mutant of one schedule, and notes which others would have changed it. Instrumented
 * code calls it. Mutant {@code 2 * site + 1} forces the value at a site to true, and {@code 2 *
 * site} to false.
 */
public final class MutationSwitch {
  static final int NO_MUTANT = -1;

  /** The coroutines of a schedule inherit its switch. */
  static final InheritableThreadLocal<MutationSwitch> CURRENT = new InheritableThreadLocal<>();

  /** Far more than any schedule of the real code needs. */
  private static final long MAX_DECISION_COUNT = 50_000_000;

  /** The mutants that would have changed a value. */
  final BitSet infectedMutants = new BitSet();

  private final int mutant;
  private long decisionCount;

  MutationSwitch(int mutant) {
    this.mutant = mutant;
  }

  /** Returns the value that replaces {@code value}. A jump is taken, and a method runs, if true. */
  public static boolean decideValue(boolean value, int site) {
    MutationSwitch current = CURRENT.get();
    return value != (current != null && current.isActive(2 * site + (value ? 0 : 1)));
  }

  private boolean isActive(int candidate) {
    if (++decisionCount > MAX_DECISION_COUNT) {
      throw new AssertionError("the run ends in bounded time, but loops");
    }
    infectedMutants.set(candidate);
    return candidate == mutant;
  }
}
