package io.isoproof.coordinator.simulation;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The rare dimensions of a random schedule. They have their own random stream, so a seed's schedule
 * under {@link #NONE} does not depend on them.
 *
 * @param nodeCount the nodes of each cluster
 * @param hasUnreadableKeys whether the sweep's reads of some keys may fail
 * @param isLong whether the run outlasts the time for which a skipped fault leaves the plan
 * @param restartExit how the last node of each cluster exits after its first restart
 */
record ScheduleVariation(
    int nodeCount, boolean hasUnreadableKeys, boolean isLong, RestartExit restartExit) {
  static final ScheduleVariation NONE =
      new ScheduleVariation(SimulatedDatabase.NODE_COUNT, false, false, RestartExit.NONE);

  private static final List<Integer> OTHER_NODE_COUNTS = List.of(1, 2, 4, 5);

  static ScheduleVariation drawVariation(RandomGenerator random) {
    return new ScheduleVariation(
        random.nextDouble() < 0.25
            ? OTHER_NODE_COUNTS.get(random.nextInt(OTHER_NODE_COUNTS.size()))
            : NONE.nodeCount(),
        random.nextDouble() < 0.08,
        random.nextDouble() < 0.01,
        random.nextDouble() < 0.3
            ? List.of(RestartExit.values()).get(random.nextInt(1, RestartExit.values().length))
            : RestartExit.NONE);
  }
}
