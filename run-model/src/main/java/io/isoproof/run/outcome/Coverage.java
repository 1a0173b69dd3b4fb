package io.isoproof.run.outcome;

import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.WorkerActivity.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * How much of its plan one cluster was tested with.
 *
 * @param committingWindowCount the windows in which appends and reads committed
 * @param plannedFaultCount the planned faults of database nodes
 * @param effectiveFaultCount those that took effect while workers ran
 * @param appendOkCount the committed transactions of the workload that have an append
 * @param longestOutageMillis the longest time for which workers ran and no append committed
 */
public record Coverage(
    long windowCount,
    long committingWindowCount,
    long plannedFaultCount,
    long effectiveFaultCount,
    long appendOkCount,
    long longestOutageMillis) {
  private static final long MIN_APPEND_OK_COUNT = 10;

  /** Any interval this long has a report of each running worker process. */
  private static final long MIN_OBSERVED_MILLIS = 2 * WorkloadTimeline.REPORT_DELAY_MILLIS;

  /** Compares one cluster's {@code timeline} with its {@code schedule}. */
  static Coverage measureCoverage(
      TestConfiguration configuration,
      RunDuration duration,
      List<ScheduledFault> schedule,
      Predicate<ScheduledFault> tookEffect,
      WorkloadTimeline timeline) {
    List<Interval> windows =
        CoverageWindows.listWindows(schedule, duration.computeJudgedMillis(), configuration);

    // A stop can come between a fault's start and its confirmation.
    long dueMillis =
        duration.computeJudgedMillis() - (duration.stoppedByUser() ? MIN_OBSERVED_MILLIS : 0);
    long timeoutMillis = configuration.workload().options().timeoutMillis();
    boolean plansReads = configuration.workload().options().readFraction() > 0;
    long plannedCount = 0;
    long effectiveCount = 0;
    for (ScheduledFault fault : schedule) {
      if (fault.specification().role() == TargetRole.DATABASE) {
        boolean effective =
            tookEffect.test(fault)
                && isUnderLoad(fault, timeline, duration.actualMillis(), timeoutMillis);
        effectiveCount += effective ? 1 : 0;
        plannedCount += effective || fault.startMillis() < dueMillis ? 1 : 0;
      }
    }
    return new Coverage(
        windows.size(),
        windows.stream()
            .filter(window -> timeline.hasActivity(window, Level.APPENDS_COMMITTED))
            .filter(window -> !(plansReads && timeline.lacksReads(window)))
            .count(),
        plannedCount,
        effectiveCount,
        timeline.getAppendOkCount(),
        timeline.computeLongestOutageMillis());
  }

  /**
   * The fault may block every transaction, so those that end just before it or up to {@code
   * timeoutMillis} after it count too.
   */
  private static boolean isUnderLoad(
      ScheduledFault fault, WorkloadTimeline timeline, long workloadMillis, long timeoutMillis) {
    long startMillis =
        Math.min(
            fault.startMillis(),
            workloadMillis - WorkloadTimeline.REPORT_DELAY_MILLIS - MIN_OBSERVED_MILLIS);
    long endMillis =
        fault.startMillis()
            + Math.max(
                MIN_OBSERVED_MILLIS, fault.durationMillis() - WorkloadTimeline.REPORT_DELAY_MILLIS);
    return timeline.hasActivity(new Interval(startMillis, endMillis), Level.RUNNING)
        && timeline.hasActivity(
            new Interval(
                Math.min(startMillis - MIN_OBSERVED_MILLIS, workloadMillis - timeoutMillis),
                endMillis + timeoutMillis),
            Level.TRANSACTIONS_ENDED);
  }

  /** Returns the sums of the counts, and the longer outage. */
  Coverage addCoverage(Coverage other) {
    return new Coverage(
        windowCount + other.windowCount,
        committingWindowCount + other.committingWindowCount,
        plannedFaultCount + other.plannedFaultCount,
        effectiveFaultCount + other.effectiveFaultCount,
        appendOkCount + other.appendOkCount,
        Math.max(longestOutageMillis, other.longestOutageMillis));
  }

  static boolean isMajority(long part, long total) {
    return 2 * part > total;
  }

  /** Returns each way in which the run tested too little, with the next step. */
  List<String> listShortfalls() {
    List<String> shortfalls = new ArrayList<>();
    String logAdvice = " Look for errors in logs/ and nodes/.";
    if (!isMajority(committingWindowCount, windowCount)) {
      shortfalls.add(
          "Appends committed in only %d of the plan's %d windows. One without a committed read does not count.%s"
              .formatted(committingWindowCount, windowCount, logAdvice));
    } else if (appendOkCount < MIN_APPEND_OK_COUNT) {
      shortfalls.add(
          "Only %d transactions committed an append, and a run needs %d.%s"
              .formatted(appendOkCount, MIN_APPEND_OK_COUNT, logAdvice));
    }
    if (plannedFaultCount > 0 && !isMajority(effectiveFaultCount, plannedFaultCount)) {
      shortfalls.add(
          "Only %s. Read each fault's detail in results.json, and run 'isoproof doctor'."
              .formatted(formatFaults()));
    }
    return shortfalls;
  }

  public String formatSummary() {
    return "appends committed in %d of %d windows; %s; longest outage %s"
        .formatted(
            committingWindowCount,
            windowCount,
            plannedFaultCount == 0 ? "no database fault was planned" : formatFaults(),
            Quantities.formatMillis(longestOutageMillis));
  }

  private String formatFaults() {
    return "%d of %d planned database faults took effect while workers ran"
        .formatted(effectiveFaultCount, plannedFaultCount);
  }
}
