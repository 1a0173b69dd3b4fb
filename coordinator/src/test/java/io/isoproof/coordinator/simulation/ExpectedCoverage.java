package io.isoproof.coordinator.simulation;

import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Whether a run that started its workload tested too little. */
record ExpectedCoverage(ReferenceModel truth) {
  /** Workers count once a second, and a killed worker loses its last record. */
  static final long TOLERANCE_MILLIS = 2_000;

  /** A planned fault of the database, and whether it took effect while workers ran. */
  record PlannedFault(int clusterIndex, String kind, Certainty effective) {}

  Certainty hasShortfall() {
    Certainty shortfall =
        Certainty.matchAny(truth.run.databases.stream(), this::lacksCommits).or(lacksFaults());
    return truth.run.isStoppedByUser() && !isStopLongAfterStart()
        ? shortfall.or(Certainty.MAYBE).and(Certainty.MAYBE)
        : shortfall;
  }

  private boolean isStopLongAfterStart() {
    return truth.observer.workloadEndMillis - getStartMillis() > 8_000;
  }

  private long getStartMillis() {
    return truth.run.getStartMillis(RunPhase.RUNNING);
  }

  /** A run that the user stops is judged on the time that it ran. */
  private long getJudgedMillis() {
    long plannedMillis = truth.run.configuration.duration().toMillis();
    return truth.run.isStoppedByUser() && !truth.healed
        ? Math.min(plannedMillis, truth.observer.workloadEndMillis - getStartMillis())
        : plannedMillis;
  }

  /** A pause of the plan's clock delays its end, and counts as time without commits here. */
  private long getEndMillis() {
    long endMillis = getStartMillis() + getJudgedMillis();
    return truth.run.hasClockPaused
        ? Math.max(endMillis, truth.observer.workloadEndMillis)
        : endMillis;
  }

  /** Returns whether appends did not commit in most windows, however those are laid out. */
  Certainty lacksCommits(SimulatedDatabase database) {
    TickSet commits = truth.observer.getSamples(database).commits();
    long startMillis = getStartMillis();
    long durationMillis = getEndMillis() - startMillis;
    // A worker's origin differs from the plan's by the delay of its fastest report.
    boolean endsEarly =
        !commits.containsAny(
            startMillis + computeMinorityMillis(database),
            getEndMillis() + SimulatedFleet.TICK_MILLIS);
    if (database.hasOccurred(DatabaseDefect.FAILS_READS) && !endsEarly) {
      // Only the workers' own records tell reads from appends, and a killed worker loses some.
      return Certainty.of(
          truth.isUndisturbed()
              && database.getDefectMillis() < startMillis + computeMinorityMillis(database),
          true);
    }
    // A window of less than 8 s needs at most one append for each of its seconds.
    long minCommitMillis = 8L * SimulatedFleet.TICK_MILLIS / truth.run.transactionWeight;
    return Certainty.of(
        endsEarly && !truth.run.isStoppedByUser(),
        durationMillis - commits.measureMillis(startMillis, getEndMillis())
            > computeMinorityMillis(database) + 1_000 - minCommitMillis);
  }

  /** Returns a time that is clearly below half of the time that no fault excuses. */
  private long computeMinorityMillis(SimulatedDatabase database) {
    long durationMillis = getJudgedMillis();
    long faultMillis =
        truth.schedule.stream()
            .filter(fault -> concerns(fault, database))
            .mapToLong(ScheduledFault::durationMillis)
            .sum();
    // A fault lasts until its nodes are ready again.
    if (faultMillis > 0
        && (database.recoveryMillis > 0
            || database.brokenMillis >= 0
            || !truth.failures.isEmpty())) {
      faultMillis = durationMillis;
    }
    return (durationMillis - Math.min(faultMillis, durationMillis / 2)) / 2 - TOLERANCE_MILLIS;
  }

  private static boolean concerns(ScheduledFault fault, SimulatedDatabase database) {
    return fault.specification().cluster() == 0
        || fault.specification().computeClusterIndex() == database.clusterIndex;
  }

  /**
   * Returns whether most planned faults, or all of one planned kind or cluster, had no effect, or
   * skips left too few.
   */
  Certainty lacksFaults() {
    List<PlannedFault> faults = listPlannedFaults();
    if (faults.isEmpty()) {
      return Certainty.of(!listExcusedSkips().isEmpty());
    }
    Map<String, Certainty> effectByKind =
        faults.stream()
            .collect(Collectors.toMap(PlannedFault::kind, PlannedFault::effective, Certainty::or));
    Map<Integer, Certainty> effectByCluster =
        faults.stream()
            .collect(
                Collectors.toMap(
                    PlannedFault::clusterIndex, PlannedFault::effective, Certainty::or));
    Certainty skipsTooMany = Certainty.NO;
    if (!hasFailingStuckFault()) {
      for (FaultSkipped skip : listExcusedSkips()) {
        effectByCluster.putIfAbsent(getClusterIndex(skip.faultId()), Certainty.NO);
        effectByKind.putIfAbsent(
            truth.schedule.get(skip.faultId() - 1).specification().kind(), Certainty.NO);
      }
      int scheduledCount = faults.size() + listExcusedSkips().size();
      skipsTooMany =
          Certainty.of(
              isBelowFloor(countFaults(faults, Certainty.MAYBE), scheduledCount),
              isBelowFloor(countFaults(faults, Certainty.YES), scheduledCount));
    }
    Certainty shortfall =
        Certainty.of(
                2 * countFaults(faults, Certainty.MAYBE) <= faults.size(),
                2 * countFaults(faults, Certainty.YES) <= faults.size())
            .or(skipsTooMany)
            .or(Certainty.matchAny(effectByCluster.values().stream(), Certainty::negate))
            .or(Certainty.matchAny(effectByKind.values().stream(), Certainty::negate));
    return truth.run.isStoppedByUser() ? shortfall.and(Certainty.MAYBE) : shortfall;
  }

  static boolean isBelowFloor(long effectiveCount, long scheduledCount) {
    return effectiveCount < Math.min(10, Math.ceilDiv(scheduledCount, 4));
  }

  private int getClusterIndex(int faultId) {
    return truth.schedule.get(faultId - 1).specification().computeClusterIndex();
  }

  /** A skipped kind can take the place of the scheduled one. */
  private String findKind(int faultId) {
    return truth.log.getFaults().stream()
        .filter(logged -> logged.id() == faultId)
        .map(FaultRecord::specification)
        .findFirst()
        .orElse(truth.schedule.get(faultId - 1).specification())
        .kind();
  }

  boolean hasFailingStuckFault() {
    return truth.log.getStuckFaults().stream()
        .flatMap(fault -> fault.stuckParts().stream())
        .anyMatch(part -> !part.lost());
  }

  static long countFaults(List<PlannedFault> faults, Certainty minimum) {
    return faults.stream().filter(fault -> fault.effective().compareTo(minimum) >= 0).count();
  }

  /** Returns the skips that leave the plan, because a recovery is within its timeouts or stuck. */
  List<FaultSkipped> listExcusedSkips() {
    return truth.log.getSkippedFaults().stream().filter(this::isExcused).toList();
  }

  private boolean isExcused(FaultSkipped skip) {
    var timeouts = truth.run.configuration.timeouts();
    long minEndMillis =
        truth.schedule.get(skip.faultId() - 1).startMillis()
            - timeouts.heal().plus(timeouts.recovery().multipliedBy(2)).toMillis();
    return minEndMillis <= 0
        || truth.log.getFaults().stream()
            .filter(fault -> fault.id() < skip.faultId())
            .filter(fault -> fault.specification().role() == TargetRole.DATABASE)
            .filter(fault -> getClusterIndex(fault.id()) == getClusterIndex(skip.faultId()))
            .anyMatch(
                fault -> {
                  ScheduledFault scheduled = truth.schedule.get(fault.id() - 1);
                  return scheduled.startMillis() + scheduled.durationMillis() >= minEndMillis
                      || (truth.log.getStuckFaults().contains(fault)
                          && fault.stuckParts().stream().anyMatch(part -> !part.lost()));
                });
  }

  /** Returns the faults of the database that were due, and that no skip took out of the plan. */
  List<PlannedFault> listPlannedFaults() {
    Set<Integer> skippedIds =
        listExcusedSkips().stream().map(skip -> skip.faultId()).collect(Collectors.toSet());
    return IntStream.rangeClosed(1, truth.schedule.size())
        .filter(id -> !skippedIds.contains(id))
        .filter(id -> truth.schedule.get(id - 1).specification().role() == TargetRole.DATABASE)
        .filter(id -> getStartMillis() + truth.schedule.get(id - 1).startMillis() <= getEndMillis())
        .mapToObj(id -> new PlannedFault(getClusterIndex(id), findKind(id), tookEffect(id)))
        .toList();
  }

  private Certainty tookEffect(int faultId) {
    Long effectMillis = truth.run.effectMillisByFaultId.get((long) faultId);
    if (effectMillis == null) {
      return Certainty.NO;
    }
    // The last effect dates a fault, unless a process fault was confirmed before it.
    long overdueMillis =
        truth.observer.lastEffectMillisByFaultId.get((long) faultId)
            - getStartMillis()
            - getJudgedMillis()
            - truth.run.clockPauseMillis;
    if (overdueMillis > TOLERANCE_MILLIS) {
      return Certainty.NO;
    }
    ScheduledFault fault = truth.schedule.get(faultId - 1);
    TickSet load =
        truth
            .observer
            .getSamples(truth.run.databases.get(fault.specification().computeClusterIndex()))
            .load();
    boolean isConfirmed =
        truth.log.getFaults().stream()
            .filter(FaultRecord::effective)
            .anyMatch(logged -> logged.id() == faultId);
    return Certainty.of(
        isConfirmed
            && overdueMillis <= 500
            && load.containsAny(effectMillis - TOLERANCE_MILLIS, effectMillis + TOLERANCE_MILLIS)
            && load.measureLongestMillis(
                    Math.max(getStartMillis() + 1_000, effectMillis - TOLERANCE_MILLIS),
                    // A gap that begins within the tolerance must reach the limit.
                    Math.min(getEndMillis() - 500, effectMillis + TOLERANCE_MILLIS + 600),
                    false)
                < 600,
        isConfirmed
            && load.containsAny(
                effectMillis - 2 * TOLERANCE_MILLIS,
                effectMillis + fault.durationMillis() + 2 * TOLERANCE_MILLIS));
  }

  /** Returns whether workers ran for longer than {@code limitMillis} without a commit. */
  Certainty exceedsOutage(SimulatedDatabase database, long limitMillis) {
    RunObserver.ClusterSamples samples = truth.observer.getSamples(database);
    long outageMillis =
        samples.commits().measureLongestMillis(getStartMillis(), getEndMillis(), false);
    boolean hasSteadyLoad =
        samples.load().measureLongestMillis(getStartMillis() + 1_500, getEndMillis() - 500, false)
            < 600;
    return Certainty.of(
        hasSteadyLoad && outageMillis > limitMillis + TOLERANCE_MILLIS,
        outageMillis > limitMillis - TOLERANCE_MILLIS);
  }
}
