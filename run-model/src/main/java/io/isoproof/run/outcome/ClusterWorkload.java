package io.isoproof.run.outcome;

import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.PlanPass;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.WorkerCounts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The plan of one cluster, and what its workers and nodes did.
 *
 * @param faults the cluster's faults and those of the harness, in start order
 * @param timeline the activity of all passes over the plan
 * @param passTimelines for each {@link PlanPass}, its activity after that which preceded its start
 */
record ClusterWorkload(
    TestConfiguration configuration,
    RunLog log,
    RunDuration duration,
    int clusterIndex,
    List<String> nodes,
    List<PlannedFault> faults,
    List<WorkerCounts> counts,
    WorkloadTimeline timeline,
    List<WorkloadTimeline> passTimelines) {

  /**
   * A fault of the schedule, and what became of it.
   *
   * @param kind the kind that was applied, which after a skip can differ from the scheduled one
   * @param effective whether an agent confirmed an effect, and no delay put that after the workload
   * @param skipped whether it left the plan
   * @param durationMillis the time until its heal, but at most the scheduled duration, or the lease
   *     of a network fault
   * @param latenessMillis at most how long after its scheduled start it was applied
   */
  record PlannedFault(
      int id,
      ScheduledFault schedule,
      String kind,
      boolean effective,
      boolean skipped,
      long durationMillis,
      long latenessMillis) {}

  static List<ClusterWorkload> listWorkloads(
      TestConfiguration configuration, RunLog log, RunDuration duration) {
    Map<Integer, List<PlannedFault>> faultsByClusterNumber =
        listPlannedFaults(configuration, log, duration).stream()
            .collect(Collectors.groupingBy(fault -> fault.schedule.specification().cluster()));
    List<String> allNodes = configuration.listProcessNames(TargetRole.DATABASE);
    List<ClusterWorkload> workloads = new ArrayList<>();
    for (ClusterTimelines timelines :
        ClusterTimelines.groupRecords(configuration, log, duration.actualMillis())) {
      int index = timelines.clusterIndex();
      WorkloadTimeline timeline = timelines.createTimeline();
      workloads.add(
          new ClusterWorkload(
              configuration,
              log,
              duration,
              index,
              configuration.database().selectClusterPart(allNodes, index),
              Stream.of(0, configuration.database().computeRunWideIndex(index) + 1)
                  .flatMap(number -> faultsByClusterNumber.getOrDefault(number, List.of()).stream())
                  .sorted(Comparator.comparingInt(PlannedFault::id))
                  .toList(),
              timelines.listCounts(),
              timeline,
              log.getEndedPasses().isEmpty()
                  ? List.of(timeline)
                  : timelines.createPassTimelines()));
    }
    return workloads;
  }

  private static List<PlannedFault> listPlannedFaults(
      TestConfiguration configuration, RunLog log, RunDuration duration) {
    Map<Integer, FaultRecord> recordsById =
        log.getFaults().stream().collect(Collectors.toMap(FaultRecord::id, record -> record));
    Set<Integer> skippedIds =
        log.getSkippedFaults().stream().map(FaultSkipped::faultId).collect(Collectors.toSet());
    // A skip leaves the plan only during a recovery that is within its timeouts, or ends stuck.
    long timeoutMillis = configuration.timeouts().computeHealTimeout().toMillis();
    Map<Integer, Long> recoveryEndByClusterNumber = new HashMap<>();
    List<PlannedFault> faults = new ArrayList<>();
    for (ScheduledFault scheduled : configuration.generateSchedule()) {
      int id = faults.size() + 1;
      ScheduledFault fault = rescheduleStep(scheduled, log.findStartElapsedMillis(id));
      int number = fault.specification().cluster();
      FaultRecord record = recordsById.get(id);
      if (record != null && fault.specification().role() == TargetRole.DATABASE) {
        long endMillis = fault.startMillis() + fault.durationMillis() + timeoutMillis;
        recoveryEndByClusterNumber.merge(
            number, RunEvidence.failsRun(record) ? Long.MAX_VALUE : endMillis, Math::max);
      }
      boolean skipped =
          skippedIds.contains(id)
              && fault.startMillis()
                  <= recoveryEndByClusterNumber.getOrDefault(number, timeoutMillis);
      String kind = (record == null ? fault.specification() : record.specification()).kind();
      faults.add(
          new PlannedFault(
              id,
              fault,
              kind,
              record != null
                  && record.effective()
                  && (log.hasReleasedRules() || !isDelayedPastWorkload(fault, record, duration)),
              skipped,
              log.hasReleasedRules()
                  ? fault.durationMillis()
                  : measureDurationMillis(fault, record, log, duration),
              log.hasReleasedRules() || record == null || record.timing() == null
                  ? 0
                  : record.timing().applicationLatenessMillis()));
    }
    return faults;
  }

  /** A step of an upgrade waits for the previous one, and its lateness counts from then. */
  private static ScheduledFault rescheduleStep(ScheduledFault fault, Optional<Long> startMillis) {
    return startMillis
        .filter(_ -> fault.specification().hasType(FaultTypes.UPGRADE))
        .filter(millis -> millis - fault.startMillis() > WorkloadTimeline.RESOLUTION_MILLIS)
        .map(millis -> new ScheduledFault(millis, fault.durationMillis(), fault.specification()))
        .orElse(fault);
  }

  private static boolean isDelayedPastWorkload(
      ScheduledFault fault, FaultRecord record, RunDuration duration) {
    // The lateness is an upper bound, and the workload's end is known to one second.
    return record.timing() != null
        && fault.startMillis() + record.timing().applicationLatenessMillis()
            > duration.actualMillis() + WorkloadTimeline.RESOLUTION_MILLIS;
  }

  private static long measureDurationMillis(
      ScheduledFault fault, @Nullable FaultRecord record, RunLog log, RunDuration duration) {
    if (record == null || record.timing() == null || record.healedAtMillis() == null) {
      return fault.durationMillis();
    }
    // A successor that only ends the run has no sample of the workload, and heals at its end.
    long healMillis = log.findHealElapsedMillis(record.id()).orElse(duration.actualMillis());
    // A network fault has no held interval that would show how long it outlasted its plan.
    long marginMillis =
        record.specification().impairsLinks() ? ScheduledFault.LEASE_MARGIN_MILLIS : 0;
    return Math.min(fault.durationMillis() + marginMillis, healMillis - fault.startMillis());
  }

  /** Returns the timeline of the pass in which the fault {@code faultId} took effect. */
  WorkloadTimeline selectTimeline(int faultId) {
    return passTimelines.get(
        (int)
            log.getEndedPasses().stream()
                .takeWhile(pass -> !pass.effectiveFaultIds().contains(faultId))
                .count());
  }

  /** The commits of one pass do not shorten an outage of another. */
  long computeLongestOutageMillis() {
    return passTimelines.stream()
        .mapToLong(WorkloadTimeline::computeLongestOutageMillis)
        .max()
        .orElseThrow();
  }

  /** Returns the cluster as the subject of a sentence. */
  String formatSubject() {
    return configuration.database().namesClusters()
        ? configuration.database().formatClusterName(clusterIndex)
        : "The database";
  }

  /** Describes the longest outage that lasted until {@code minEndMillis} or later. */
  Optional<Finding> describeLongestOutage(FindingKind kind, long minEndMillis) {
    return timeline.listOutages().stream()
        .filter(outage -> outage.endMillis() >= minEndMillis)
        .filter(outage -> outage.getLengthMillis() >= WorkloadTimeline.MIN_OBSERVED_MILLIS)
        .max(Comparator.comparingLong(Interval::getLengthMillis))
        .map(
            outage ->
                kind.createFinding(formatSubject() + " " + describeOutage(outage) + ".")
                    .withTime(
                        findPrecedingFault(outage.startMillis())
                            .filter(_ -> outage.startMillis() > 0)
                            .map(PlannedFault::id)
                            .orElse(null),
                        outage.startMillis()));
  }

  private String describeOutage(Interval outage) {
    String start = Quantities.formatMillis(outage.startMillis());
    String end = Quantities.formatMillis(outage.endMillis());
    boolean isFinal = outage.endMillis() == duration.actualMillis();
    long runningMillis = timeline.measureRunningMillis(outage);
    if (!Coverage.isMajority(runningMillis, outage.getLengthMillis())) {
      return "had no running worker for most of the time from " + start + " to " + end;
    }
    if (outage.startMillis() == 0) {
      return isFinal ? "never committed an append" : "committed no append until " + end;
    }
    return "stopped committing %s and %s"
        .formatted(
            describePrecedingFault(outage.startMillis()).orElse("at " + start),
            isFinal ? "never resumed" : "resumed only at " + end);
  }

  private Optional<PlannedFault> findPrecedingFault(long elapsedMillis) {
    return faults.reversed().stream()
        .filter(PlannedFault::effective)
        .filter(
            fault ->
                fault.schedule.startMillis() <= elapsedMillis + WorkloadTimeline.RESOLUTION_MILLIS)
        .findFirst();
  }

  private Optional<String> describePrecedingFault(long elapsedMillis) {
    return findPrecedingFault(elapsedMillis)
        .map(
            fault ->
                "after fault %d (%s at %s)"
                    .formatted(
                        fault.id,
                        fault.kind,
                        Quantities.formatMillis(fault.schedule.startMillis())));
  }
}
