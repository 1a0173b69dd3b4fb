package io.isoproof.run.outcome;

import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.outcome.ClusterWorkload.PlannedFault;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.WorkloadOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How much of its plan one cluster, or the whole run, was tested with.
 *
 * <p>A run that you end with Ctrl-C, SIGTERM, {@code isoproof stop} or {@code fail-fast} is judged
 * on the time that it ran. One that the harness or SIGHUP ends, or that {@code heal} finishes, is
 * judged on its whole plan.
 *
 * <p>A fault took effect while workers ran if an agent confirmed it during the workload, a worker
 * process was running at that time, and transactions ended shortly before, during or after it.
 *
 * <p>A fault is skipped while a cluster recovers from the previous one. It then leaves the plan,
 * but a run still needs one fault of its kind. If the recovery has taken longer than {@code
 * timeouts.heal} plus twice {@code timeouts.recovery}, it counts as a fault without effect instead.
 * A stuck fault explains all skips, so that such a run is {@code stuck-fault}.
 *
 * @param committingWindowCount the windows in which appends and reads committed
 * @param plannedFaultCount the planned faults of database nodes, without the skipped ones
 * @param effectiveFaultCount those that took effect while workers ran
 * @param effectiveFaultCountByKind the same for each kind that was planned, skipped or not
 * @param appendOkCount the committed transactions of the workload that have an append
 * @param longestOutageMillis the longest time for which workers ran and no append committed. Below
 *     1,000, it is a lower bound
 */
public record Coverage(
    long windowCount,
    long committingWindowCount,
    long plannedFaultCount,
    long effectiveFaultCount,
    long skippedFaultCount,
    SortedMap<String, Long> effectiveFaultCountByKind,
    long appendOkCount,
    long longestOutageMillis) {
  private static final long MIN_APPEND_OK_COUNT = 10;

  /** This many effective faults suffice, however many others were skipped. */
  private static final long SUFFICIENT_EFFECTIVE_FAULT_COUNT = 10;

  static Coverage measureCoverage(ClusterWorkload workload) {
    RunDuration duration = workload.duration();
    WorkloadTimeline timeline = workload.timeline();
    WorkloadOptions options = workload.configuration().workload().options();
    // A stop can come between a fault's start and its confirmation.
    long dueMillis =
        duration.computeEvaluatedMillis()
            - (duration.stoppedByUser() ? WorkloadTimeline.MIN_OBSERVED_MILLIS : 0);
    boolean allowsSkippedFaults = RunEvidence.allowsSkippedFaults(workload.log());
    IntervalSet faultTimes =
        workload.log().hasReleasedRules()
            ? new IntervalSet()
            : CoverageWindows.collectFaultTimes(workload);
    long plannedCount = 0;
    SortedMap<String, Long> effectiveCountByKind = new TreeMap<>();
    for (PlannedFault fault : workload.faults()) {
      ScheduledFault schedule = fault.schedule();
      boolean effective =
          fault.effective()
              && isUnderLoad(
                  schedule,
                  faultTimes,
                  workload.selectTimeline(fault.id()),
                  duration.actualMillis(),
                  options.timeoutMillis())
              && !isDelayedPastLoad(fault, workload);
      if (schedule.specification().role() == TargetRole.DATABASE
          && !(fault.skipped() && allowsSkippedFaults)
          && (effective || schedule.startMillis() < dueMillis)) {
        plannedCount += fault.skipped() ? 0 : 1;
        effectiveCountByKind.merge(fault.kind(), effective ? 1L : 0L, Long::sum);
      }
    }
    CoverageWindows.Windows windows = CoverageWindows.listWindows(workload);
    double minAppendCount =
        computeMinAppendRate(workload.configuration()) * windows.eligibleMillis() / 1_000;
    return new Coverage(
        windows.intervals().size(),
        timeline.countCommittingWindows(windows.intervals(), minAppendCount, options.hasReads()),
        plannedCount,
        effectiveCountByKind.values().stream().mapToLong(Long::longValue).sum(),
        workload.faults().stream().filter(PlannedFault::skipped).count(),
        effectiveCountByKind,
        timeline.countAppends(),
        workload.computeLongestOutageMillis());
  }

  /** Returns the appends a second below which a cluster counts as hung, not as committing. */
  private static double computeMinAppendRate(TestConfiguration configuration) {
    double plannedRate = configuration.workload().rate() / configuration.database().countClusters();
    double appendFraction = configuration.workload().options().computeMinAppendFraction();
    return Math.min(1, (plannedRate == 0 ? Double.MAX_VALUE : plannedRate) * appendFraction / 10);
  }

  /**
   * The fault, and those that it overlaps in {@code faultTimes}, may block every transaction. So
   * transactions that end just before them or up to {@code timeoutMillis} after them count too.
   */
  private static boolean isUnderLoad(
      ScheduledFault fault,
      IntervalSet faultTimes,
      WorkloadTimeline timeline,
      long workloadMillis,
      long timeoutMillis) {
    long observedMillis = WorkloadTimeline.MIN_OBSERVED_MILLIS;
    long startMillis =
        Math.min(
            fault.startMillis(),
            workloadMillis - WorkloadTimeline.RESOLUTION_MILLIS - observedMillis);
    long endMillis =
        fault.startMillis()
            + Math.max(observedMillis, fault.durationMillis() - WorkloadTimeline.RESOLUTION_MILLIS);
    Interval interval = new Interval(startMillis, endMillis);
    Interval blocked = faultTimes.extendInterval(interval, fault.startMillis());
    return timeline.measureRunningMillis(interval) > 0
        && timeline.hasEndedTransaction(
            new Interval(
                Math.min(blocked.startMillis() - observedMillis, workloadMillis - timeoutMillis),
                Math.min(blocked.endMillis(), workloadMillis) + timeoutMillis));
  }

  /** Returns whether the fault was late, and no worker ran near the time of its effect. */
  private static boolean isDelayedPastLoad(PlannedFault fault, ClusterWorkload workload) {
    long marginMillis = WorkloadTimeline.MIN_OBSERVED_MILLIS;
    long effectMillis =
        Math.min(
            fault.schedule().startMillis() + fault.latenessMillis(),
            workload.duration().actualMillis() - WorkloadTimeline.RESOLUTION_MILLIS);
    return fault.latenessMillis() > marginMillis
        && workload
                .selectTimeline(fault.id())
                .measureRunningMillis(
                    new Interval(effectMillis - marginMillis, effectMillis + marginMillis))
            == 0;
  }

  /** Returns the sums of the counts, and the longer outage. */
  public Coverage addCoverage(Coverage other) {
    SortedMap<String, Long> countByKind = new TreeMap<>(effectiveFaultCountByKind);
    other.effectiveFaultCountByKind.forEach(
        (kind, count) -> countByKind.merge(kind, count, Long::sum));
    return new Coverage(
        windowCount + other.windowCount,
        committingWindowCount + other.committingWindowCount,
        plannedFaultCount + other.plannedFaultCount,
        effectiveFaultCount + other.effectiveFaultCount,
        skippedFaultCount + other.skippedFaultCount,
        countByKind,
        appendOkCount + other.appendOkCount,
        Math.max(longestOutageMillis, other.longestOutageMillis));
  }

  static boolean isMajority(long part, long total) {
    return 2 * part > total;
  }

  /** Returns how the cluster {@code subject} committed too little, if it did. */
  Optional<String> findInsufficientCommits(String subject) {
    if (!isMajority(committingWindowCount, windowCount)) {
      return Optional.of(
          "%s committed appends and reads in only %d of the plan's %d windows."
              .formatted(subject, committingWindowCount, windowCount));
    }
    return appendOkCount >= MIN_APPEND_OK_COUNT
        ? Optional.empty()
        : Optional.of(
            "%s committed only %d transactions with an append, and a run needs %d."
                .formatted(subject, appendOkCount, MIN_APPEND_OK_COUNT));
  }

  /** Returns that the cluster {@code subject} had a plan of faults and got none, if so. */
  Optional<String> findMissingFaults(String subject) {
    return effectiveFaultCount == 0 && !effectiveFaultCountByKind.isEmpty()
        ? Optional.of("%s had no fault: %s.".formatted(subject, formatFaults()))
        : Optional.empty();
  }

  /**
   * Returns how too few of the whole run's faults took effect, if so.
   *
   * @param allowsSkippedFaults see {@link RunEvidence#allowsSkippedFaults}
   */
  Optional<String> findInsufficientFaults(boolean allowsSkippedFaults) {
    String advice = ". Read each fault's detail in results.json, and run 'isoproof doctor'.";
    long scheduledCount = plannedFaultCount + skippedFaultCount;
    if (scheduledCount > 0 && !isMajority(effectiveFaultCount, plannedFaultCount)) {
      return Optional.of("Only " + formatFaults() + advice);
    }
    if (!allowsSkippedFaults
        && 4 * effectiveFaultCount < scheduledCount
        && effectiveFaultCount < SUFFICIENT_EFFECTIVE_FAULT_COUNT) {
      return Optional.of(
          "Only %s. A run needs a quarter of all %d, or %d. Raise faults.interval or duration."
              .formatted(formatFaults(), scheduledCount, SUFFICIENT_EFFECTIVE_FAULT_COUNT));
    }
    List<String> ineffectiveKinds =
        effectiveFaultCountByKind.entrySet().stream()
            .filter(entry -> entry.getValue() == 0)
            .map(Map.Entry::getKey)
            .toList();
    return ineffectiveKinds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "No planned %s fault took effect while workers ran%s%s"
                .formatted(
                    String.join(" or ", ineffectiveKinds),
                    advice,
                    skippedFaultCount == 0
                        ? ""
                        : " If it was skipped, raise faults.interval or duration."));
  }

  public String formatSummary() {
    return "appends committed in %d of %d windows; %s; longest outage %s"
        .formatted(
            committingWindowCount,
            windowCount,
            plannedFaultCount + skippedFaultCount == 0
                ? "no database fault was planned"
                : formatFaults(),
            formatLongestOutage());
  }

  /** Returns the length of the longest outage, which is only a lower bound below one second. */
  public String formatLongestOutage() {
    return longestOutageMillis < WorkloadTimeline.RESOLUTION_MILLIS
        ? "under " + Quantities.formatMillis(WorkloadTimeline.RESOLUTION_MILLIS)
        : Quantities.formatMillis(longestOutageMillis);
  }

  private String formatFaults() {
    return "%d of %d planned database faults took effect while workers ran%s"
        .formatted(
            effectiveFaultCount,
            plannedFaultCount,
            skippedFaultCount == 0
                ? ""
                : ", and %d more %s skipped during a recovery"
                    .formatted(skippedFaultCount, skippedFaultCount == 1 ? "was" : "were"));
  }
}
