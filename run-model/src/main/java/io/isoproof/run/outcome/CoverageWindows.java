package io.isoproof.run.outcome;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.NodeInterval;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Splits a plan into windows that each have the same amount of eligible time. Time under a fault is
 * excluded, so that a database may be unavailable during every fault, but only up to half of the
 * run (journal/run-coverage.md).
 *
 * <p>All windows have the same remaining time, at least 4 s. With faults, a window spans about
 * three of them, but at most a quarter of the run and about {@code timeouts.recovery}. A run that
 * is too short for two windows is judged on its second half, or on all of it under 4 s.
 *
 * <p>A fault that had no effect or cannot stop commits, such as one of a checker, excludes no time,
 * and neither does a network fault after its lease.
 */
final class CoverageWindows {
  static final long MIN_ELIGIBLE_MILLIS = 4_000;
  private static final int CYCLES_PER_WINDOW = 3;

  /** A plan with few cycles gets this many windows, if it is long enough. */
  private static final int MIN_WINDOW_COUNT = 4;

  /** Consecutive windows, each with {@code eligibleMillis}. */
  record Windows(List<Interval> intervals, double eligibleMillis) {}

  private CoverageWindows() {}

  /** Returns consecutive windows up to the end of the evaluated time. */
  static Windows listWindows(ClusterWorkload workload) {
    long durationMillis = workload.duration().computeEvaluatedMillis();
    List<Interval> faultFree =
        collectFaultTimes(workload).listGaps(new Interval(0, durationMillis));
    long faultMillis =
        durationMillis - faultFree.stream().mapToLong(Interval::getLengthMillis).sum();
    long excludedMillis = Math.min(faultMillis, durationMillis / 2);
    long totalMillis = durationMillis - excludedMillis;
    long count = totalMillis / MIN_ELIGIBLE_MILLIS;
    if (faultMillis > 0) {
      long countByCycles = Math.max(MIN_WINDOW_COUNT, faultFree.size() / CYCLES_PER_WINDOW);
      long recoveryMillis = workload.configuration().timeouts().recovery().toMillis();
      count = Math.min(count, Math.max(countByCycles, totalMillis / recoveryMillis));
    }
    // With an odd count, commits that end before half of the plan could reach a majority.
    // Only a plan that is too short for a record in each half has a single window.
    boolean allowsOneWindow =
        durationMillis < 2 * WorkloadTimeline.MIN_OBSERVED_MILLIS
            || workload.log().hasReleasedRules();
    // A first half below the minimum may end before the workers have warmed up, so it is no window.
    int firstIndex = count < 2 && !allowsOneWindow ? 1 : 0;
    count = Math.max(allowsOneWindow ? 1 : 2, count - count % 2);

    // Each fault is excluded in the same proportion.
    double faultWeight = 1 - (double) excludedMillis / Math.max(1, faultMillis);
    double windowMillis = (double) totalMillis / count;
    List<Long> boundaries = new ArrayList<>();
    faultFree.forEach(free -> boundaries.addAll(List.of(free.startMillis(), free.endMillis())));
    boundaries.add(durationMillis);
    List<Interval> windows = new ArrayList<>();
    long startMillis = 0;
    double passedMillis = 0;
    for (int index = 0; index < boundaries.size(); index++) {
      long boundary = boundaries.get(index);
      double weight = index % 2 == 0 ? faultWeight : 1;
      passedMillis += weight * (boundary - (index == 0 ? 0 : boundaries.get(index - 1)));
      while (windows.size() + 1 < count && windowMillis * (windows.size() + 1) <= passedMillis) {
        long endMillis =
            boundary - Math.round((passedMillis - windowMillis * (windows.size() + 1)) / weight);
        windows.add(new Interval(startMillis, endMillis));
        startMillis = endMillis;
      }
    }
    windows.add(new Interval(startMillis, durationMillis));
    return new Windows(windows.subList(firstIndex, windows.size()), windowMillis);
  }

  /**
   * A fault lasts as planned or until its heal, and until each node that it held is ready again.
   */
  static IntervalSet collectFaultTimes(ClusterWorkload workload) {
    IntervalSet times = new IntervalSet();
    for (ClusterWorkload.PlannedFault fault : workload.faults()) {
      ScheduledFault schedule = fault.schedule();
      if (fault.effective() && canStopCommits(schedule.specification(), workload.configuration())) {
        times.addInterval(
            schedule.startMillis(), schedule.startMillis() + Math.max(1, fault.durationMillis()));
      }
    }
    for (String node : workload.nodes()) {
      for (NodeInterval interval : workload.log().getNodeTimeline().listIntervals(node)) {
        if (interval.state() == NodeState.HELD) {
          times.addInterval(
              interval.startMillis(),
              Objects.requireNonNullElse(interval.endMillis(), Long.MAX_VALUE));
        }
      }
    }
    return times;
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
}
