package io.isoproof.coordinator.simulation;

import java.util.BitSet;

/** The ticks at which a condition held. Ranges of virtual time include both ends. */
final class TickSet {
  private final BitSet ticks = new BitSet();

  private static int toTick(long timeMillis) {
    return (int) (Math.max(0, timeMillis) / SimulatedFleet.TICK_MILLIS);
  }

  void addSample(long timeMillis, boolean holds) {
    if (holds) {
      ticks.set(toTick(timeMillis));
    }
  }

  boolean containsAny(long fromMillis, long toMillis) {
    int next = ticks.nextSetBit(toTick(fromMillis));
    return next >= 0 && next <= toTick(toMillis);
  }

  /** The last tick is left out, because it may not have been sampled yet. */
  boolean containsAll(long fromMillis, long toMillis) {
    return ticks.nextClearBit(toTick(fromMillis)) >= toTick(toMillis);
  }

  long measureMillis(long fromMillis, long toMillis) {
    return toMillis < fromMillis
        ? 0
        : (long) SimulatedFleet.TICK_MILLIS
            * ticks.get(toTick(fromMillis), toTick(toMillis) + 1).cardinality();
  }

  /** Returns the longest time in the range for which the condition held, or never held. */
  long measureLongestMillis(long fromMillis, long toMillis, boolean holds) {
    int longest = 0;
    int length = 0;
    for (int tick = toTick(fromMillis); tick <= toTick(toMillis); tick++) {
      length = ticks.get(tick) == holds ? length + 1 : 0;
      longest = Math.max(longest, length);
    }
    return (long) SimulatedFleet.TICK_MILLIS * longest;
  }
}
