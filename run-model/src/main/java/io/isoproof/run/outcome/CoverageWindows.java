package io.isoproof.run.outcome;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits a plan into windows that each have the same amount of time without a fault. So a database
 * that is unavailable during every fault can still commit in each (journal/run-coverage.md).
 */
final class CoverageWindows {
  private static final long MIN_FAULT_FREE_MILLIS = 4_000;
  private static final int CYCLES_PER_WINDOW = 3;

  /** A plan with few cycles gets this many windows, if it is long enough. */
  private static final int MIN_WINDOW_COUNT = 4;

  private CoverageWindows() {}

  /**
   * Returns consecutive windows from 0 to {@code durationMillis}.
   *
   * @param schedule in start order
   */
  static List<Interval> listWindows(
      List<ScheduledFault> schedule, long durationMillis, TestConfiguration configuration) {
    Duration recovery = configuration.timeouts().recovery();
    List<Interval> faultFree =
        listFaultFreeIntervals(
            schedule.stream()
                .filter(fault -> canStopCommits(fault.specification(), configuration))
                .toList(),
            durationMillis);
    long totalMillis = faultFree.stream().mapToLong(Interval::getLengthMillis).sum();
    long count = totalMillis / MIN_FAULT_FREE_MILLIS;
    if (totalMillis < durationMillis) {
      long countByCycles = Math.max(MIN_WINDOW_COUNT, faultFree.size() / CYCLES_PER_WINDOW);
      count = Math.min(count, Math.max(countByCycles, totalMillis / recovery.toMillis()));
    }
    // With an odd count, commits that end before half of the plan could reach a majority.
    count = Math.max(1, count - count % 2);

    List<Interval> windows = new ArrayList<>();
    long startMillis = 0;
    long passedMillis = 0;
    for (Interval interval : faultFree) {
      passedMillis += interval.getLengthMillis();
      while (windows.size() + 1 < count
          && totalMillis / count * (windows.size() + 1) <= passedMillis) {
        long endMillis =
            interval.endMillis() - passedMillis + totalMillis / count * (windows.size() + 1);
        windows.add(new Interval(startMillis, endMillis));
        startMillis = endMillis;
      }
    }
    windows.add(new Interval(startMillis, durationMillis));
    return windows;
  }

  private static boolean canStopCommits(FaultSpecification fault, TestConfiguration configuration) {
    int targetCount = fault.targets().size();
    return switch (fault.role()) {
      case DATABASE, AGENT -> true;
      case RECORDER -> 2 * targetCount >= configuration.recording().recorderCount();
      case WORKER ->
          targetCount
              >= configuration.workload().processCount() / configuration.database().countClusters();
      case CHECKER, COORDINATOR -> false;
    };
  }

  private static List<Interval> listFaultFreeIntervals(
      List<ScheduledFault> schedule, long durationMillis) {
    IntervalSet faultTimes = new IntervalSet();
    schedule.forEach(
        fault ->
            faultTimes.addInterval(
                fault.startMillis(), fault.startMillis() + Math.max(1, fault.durationMillis())));
    return faultTimes.listGaps(durationMillis);
  }
}
