package io.isoproof.workload.generator;

import java.util.Arrays;

/**
 * Numbers the generations of consecutive slots nearly densely, in the order of their creation.
 * Immutable.
 *
 * <p>The invocation total is divided into periods, which each get the same number of positions. In
 * each period, a slot has as many positions as it can start generations. It leaves at most one of
 * them unused, so at least 80% of all positions are used, whatever the slots' lifetimes are.
 */
final class Lane {
  /** A period lasts until the lane's mean slot has started this many generations. */
  private static final int GENERATIONS_PER_PERIOD = 4;

  /** Receives one generation of one slot. */
  interface GenerationVisitor {
    void visitGeneration(int slot, long generation, long position);
  }

  private final int firstSlot;
  private final long[] lifetimes;
  private final long periodLength;

  /** For each slot and one past the last, its first position within a period. */
  private final int[] offsets;

  /** Creates the lane of the slots from {@code firstSlot} on, which have {@code lifetimes}. */
  Lane(int firstSlot, long[] lifetimes) {
    this.firstSlot = firstSlot;
    this.lifetimes = lifetimes;
    double rate = Arrays.stream(lifetimes).mapToDouble(lifetime -> 1.0 / lifetime).sum();
    periodLength =
        Math.min(
            KeySpace.MAX_LIFETIME, Math.round(GENERATIONS_PER_PERIOD * (lifetimes.length / rate)));
    offsets = new int[lifetimes.length + 1];
    for (int index = 0; index < lifetimes.length; index++) {
      offsets[index + 1] =
          offsets[index] + Math.toIntExact(Math.ceilDiv(periodLength, lifetimes[index]));
    }
  }

  long getPosition(int slot, long generation) {
    int index = slot - firstSlot;
    long period = generation * lifetimes[index] / periodLength;
    return period * getPeriodWidth()
        + offsets[index]
        + (generation - getFirstGeneration(index, period));
  }

  int findSlot(long position) {
    int index = Arrays.binarySearch(offsets, (int) (position % getPeriodWidth()));
    return firstSlot + (index >= 0 ? index : -index - 2);
  }

  /** Returns the generation at {@code position}, which must be in use. */
  long findGeneration(long position) {
    int index = findSlot(position) - firstSlot;
    return getFirstGeneration(index, position / getPeriodWidth())
        + (position % getPeriodWidth() - offsets[index]);
  }

  /** Visits the used positions from {@code firstPosition} to {@code lastPosition}, ascending. */
  void visitGenerations(long firstPosition, long lastPosition, GenerationVisitor visitor) {
    long period = firstPosition / getPeriodWidth();
    int index = findSlot(firstPosition) - firstSlot;
    for (long start = period * getPeriodWidth() + offsets[index];
        start <= lastPosition;
        start = period * getPeriodWidth() + offsets[index]) {
      long firstGeneration = getFirstGeneration(index, period);
      long end = start + (getFirstGeneration(index, period + 1) - firstGeneration);
      for (long position = Math.max(start, firstPosition);
          position < end && position <= lastPosition;
          position++) {
        visitor.visitGeneration(firstSlot + index, firstGeneration + (position - start), position);
      }
      if (++index == lifetimes.length) {
        index = 0;
        period++;
      }
    }
  }

  private int getPeriodWidth() {
    return offsets[lifetimes.length];
  }

  private long getFirstGeneration(int index, long period) {
    return Math.ceilDiv(period * periodLength, lifetimes[index]);
  }
}
