package io.isoproof.coordinator.simulation;

import static io.isoproof.coordinator.simulation.Invariants.require;

import io.isoproof.checker.Verdict;
import io.isoproof.coordinator.simulation.ExpectedCoverage.PlannedFault;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.ControlRecord.WorkerAssigned;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.CheckOutcome;
import io.isoproof.run.outcome.Coverage;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunDuration;
import io.isoproof.run.outcome.RunEvidence;
import io.isoproof.run.outcome.RunOutcome;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Checks a finished run's figures against the truth, within the error of their measurement, and its
 * outcome against those figures exactly.
 */
record CoverageOracle(SimulatedRun run, ReferenceModel truth, CheckOutcome outcome) {
  private static final int MIN_APPEND_COUNT = 10;

  /** The ticks of one record, and the one that records it. */
  private static final long MAX_UNRECORDED_TICK_COUNT = 1_000 / SimulatedFleet.TICK_MILLIS + 1;

  /** A worker's origin differs from the plan's by the delay of its fastest report. */
  private static final long MAX_ORIGIN_ERROR_MILLIS = 600;

  void checkCoverage() {
    if (run.hasClockPaused) {
      require(
          truth.log.getCoordinatorStarts().size() > 1
              || truth.hasFailure(
                  failure ->
                      truth.disturbsCoordinator(failure)
                          && failure.kind() == FailureInjector.FailureKind.HANG),
          "the plan's clock pauses without a takeover or a hang of the coordinator");
    }
    ExpectedCoverage expected = new ExpectedCoverage(truth);
    run.databases.forEach(database -> checkCommits(database, expected));
    checkFaults(outcome.run().coverage(), expected.listPlannedFaults());
    checkDuration(outcome.run().duration());
    RunOutcome.Kind kind = applyTable(outcome.run());
    Verdict verdict =
        switch (kind) {
          case INVALID -> Verdict.INVALID;
          case UNKNOWN -> Verdict.UNKNOWN;
          default -> Verdict.VALID;
        };
    require(
        kind != outcome.kind() || verdict == outcome.result().verdict(),
        "the outcome %s has the verdict %s",
        kind,
        outcome.result().verdict());
    checkConvergence(outcome.run().health());
    require(kind == outcome.kind(), "the run's own figures give %s, not %s", kind, outcome.kind());
  }

  private void checkCommits(SimulatedDatabase database, ExpectedCoverage expected) {
    Coverage coverage = outcome.run().clusters().get(database.clusterIndex).coverage();
    require(
        expected.lacksCommits(database).permits(lacksWindows(coverage)) || run.isStoppedByUser(),
        "the windows do not match the commits: %s",
        coverage);

    long commitCount = truth.observer.countCommits(database) * run.transactionWeight;
    // Whatever fails, each process loses at most the commits of its last second. Without a
    // failure, only one does that the coordinator has replaced because it stalled.
    long killedProcessCount =
        truth.isUndisturbed()
            ? countReplacedProcesses(database)
            : listCommitsByWorker(database).size();
    long maxLostCount = killedProcessCount * MAX_UNRECORDED_TICK_COUNT * run.transactionWeight;
    require(
        coverage.appendOkCount() <= commitCount
            && coverage.appendOkCount() >= commitCount - maxLostCount,
        "%d appends committed, unlike in %s",
        commitCount,
        coverage);
    if (truth.schedule.isEmpty()
        && !run.isStoppedByUser()
        && database.defect != DatabaseDefect.FAILS_READS) {
      long windowMillis = run.configuration.duration().toMillis() / coverage.windowCount();
      require(windowMillis >= 4_000 && windowMillis < 8_000, "a window has %d ms", windowMillis);
      require(
          coverage.committingWindowCount()
                  <= countWindows(database, windowMillis, MAX_ORIGIN_ERROR_MILLIS, 1)
              && coverage.committingWindowCount() >= countSteadyWindows(database, windowMillis)
              && (!truth.failures.isEmpty()
                  || coverage.committingWindowCount()
                      >= countWindows(
                          database, windowMillis, -1_200, Math.ceilDiv(windowMillis, 1_000))),
          "other windows have commits than in %s",
          coverage);
    }
  }

  /** Counts the worker assignments of {@code database} that repeat a process index. */
  private int countReplacedProcesses(SimulatedDatabase database) {
    List<Integer> processIndexes =
        truth.log.getWorkerAssignments().stream()
            .map(WorkerAssigned::processIndex)
            .filter(
                index ->
                    run.configuration.computeClusterShare(index).clusterIndex()
                        == database.clusterIndex)
            .toList();
    return processIndexes.size() - Set.copyOf(processIndexes).size();
  }

  /**
   * Counts the windows with {@code minCommitCount} commits, if each is {@code marginMillis} longer
   * at both ends.
   */
  private long countWindows(
      SimulatedDatabase database, long windowMillis, long marginMillis, long minCommitCount) {
    RunObserver.ClusterSamples samples = truth.observer.getSamples(database);
    TickSet commits = run.hasClockPaused ? samples.planCommits() : samples.commits();
    long startMillis = run.hasClockPaused ? 0 : run.getStartMillis(RunPhase.RUNNING);
    return LongStream.range(0, run.configuration.duration().toMillis() / windowMillis)
        .map(index -> startMillis + index * windowMillis)
        .filter(
            millis ->
                commits.measureMillis(millis - marginMillis, millis + windowMillis + marginMillis)
                        / SimulatedFleet.TICK_MILLIS
                        * run.transactionWeight
                    >= minCommitCount)
        .count();
  }

  private List<TickSet> listCommitsByWorker(SimulatedDatabase database) {
    return truth.observer.planCommitsByWorker.entrySet().stream()
        .filter(entry -> entry.getKey().database.equals(database))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Counts the windows throughout which one process committed. No failure hides such a window. */
  private long countSteadyWindows(SimulatedDatabase database, long windowMillis) {
    List<TickSet> commitsByWorker = listCommitsByWorker(database);
    return LongStream.range(0, run.configuration.duration().toMillis() / windowMillis)
        .map(index -> index * windowMillis)
        .filter(
            millis ->
                commitsByWorker.stream()
                    .anyMatch(
                        commits ->
                            commits.measureLongestMillis(millis, millis + windowMillis, false)
                                < 600))
        .count();
  }

  private void checkFaults(Coverage coverage, List<PlannedFault> faults) {
    require(
        run.isStoppedByUser()
            || (coverage.plannedFaultCount() == faults.size()
                && coverage.effectiveFaultCount()
                    >= ExpectedCoverage.countFaults(faults, Certainty.YES)
                && coverage.effectiveFaultCount()
                    <= ExpectedCoverage.countFaults(faults, Certainty.MAYBE)),
        "the faults in %s are not %s",
        coverage,
        faults);
    require(
        coverage.skippedFaultCount() == new ExpectedCoverage(truth).listExcusedSkips().size(),
        "the skipped faults are miscounted in %s",
        coverage);
  }

  private void checkDuration(RunDuration duration) {
    long actualMillis =
        Math.min(
            run.configuration.duration().toMillis(),
            truth.observer.workloadEndMillis - run.getStartMillis(RunPhase.RUNNING));
    require(
        duration.actualMillis() <= actualMillis + ExpectedCoverage.TOLERANCE_MILLIS
            && duration.actualMillis()
                >= (truth.failures.isEmpty()
                        ? actualMillis
                        : Math.min(actualMillis - run.clockPauseMillis, measureCommittingMillis()))
                    - ExpectedCoverage.TOLERANCE_MILLIS
            && Certainty.of(
                    run.isStoppedByUser()
                        && truth.failures.isEmpty()
                        && actualMillis < duration.plannedMillis() - 1_000,
                    run.isStoppedByUser())
                .permits(duration.stoppedByUser()),
        "the workload ran for %d ms, unlike in %s",
        actualMillis,
        duration);
  }

  /** Returns for how long the busiest worker process committed, or 0 if that may follow a stop. */
  private long measureCommittingMillis() {
    return run.isStoppedByUser()
        ? 0
        : truth.observer.planCommitsByWorker.values().stream()
            .mapToLong(commits -> commits.measureMillis(0, run.configuration.duration().toMillis()))
            .reduce(0, Math::max);
  }

  private void checkConvergence(List<HealthCheck> checks) {
    Set<Status> statuses =
        truth.log.listSweeps().stream()
            .flatMap(sweep -> sweep.nodes().stream())
            .map(ClusterSwept.NodeResult::status)
            .collect(Collectors.toSet());
    HealthCheck.Status expected =
        statuses.isEmpty()
            ? HealthCheck.Status.SKIPPED
            : statuses.contains(Status.FAILED)
                ? HealthCheck.Status.FAILED
                : statuses.contains(Status.LAGGING) || statuses.contains(Status.NOT_CHECKED)
                    ? HealthCheck.Status.NOT_CHECKED
                    : statuses.contains(Status.EXEMPT)
                        ? HealthCheck.Status.PARTLY_CHECKED
                        : HealthCheck.Status.PASSED;
    checks.stream()
        .filter(check -> check.name().equals("convergence"))
        .forEach(
            check ->
                require(check.status() == expected, "nodes that are %s give %s", statuses, check));
  }

  private static boolean lacksWindows(Coverage coverage) {
    return 2 * coverage.committingWindowCount() <= coverage.windowCount();
  }

  private RunOutcome.Kind applyTable(RunEvidence evidence) {
    Verdict verdict = run.history.checkHistory().verdict();
    if (verdict == Verdict.INVALID) {
      return RunOutcome.Kind.INVALID;
    }
    if (verdict == Verdict.UNKNOWN || hasTestedTooLittle(evidence) || hasUnfinishedStep(evidence)) {
      return RunOutcome.Kind.UNKNOWN;
    }
    if (new ExpectedCoverage(truth).hasFailingStuckFault()) {
      return RunOutcome.Kind.STUCK_FAULT;
    }
    return evidence.health().stream().anyMatch(check -> check.status() == HealthCheck.Status.FAILED)
        ? RunOutcome.Kind.UNHEALTHY
        : RunOutcome.Kind.VALID;
  }

  private boolean hasTestedTooLittle(RunEvidence evidence) {
    Coverage total = evidence.coverage();
    RunDuration duration = evidence.duration();
    return (!duration.stoppedByUser() && 2 * duration.actualMillis() <= duration.plannedMillis())
        || evidence.clusters().stream()
            .map(cluster -> cluster.coverage())
            .anyMatch(
                coverage ->
                    lacksWindows(coverage)
                        || coverage.appendOkCount() < MIN_APPEND_COUNT
                        || (coverage.effectiveFaultCount() == 0
                            && !coverage.effectiveFaultCountByKind().isEmpty()))
        || (total.plannedFaultCount() + total.skippedFaultCount() > 0
            && 2 * total.effectiveFaultCount() <= total.plannedFaultCount())
        || (!new ExpectedCoverage(truth).hasFailingStuckFault()
            && ExpectedCoverage.isBelowFloor(
                total.effectiveFaultCount(), total.plannedFaultCount() + total.skippedFaultCount()))
        || total.effectiveFaultCountByKind().containsValue(0L)
        || truth.log.findRunStart().orElseThrow().placement().nodes().stream()
                .filter(
                    node ->
                        truth.log.getMachines().isNodeLost(node.name())
                            || truth.log.getNodeTimeline().hasLostData(node.name())
                            || truth.log.listSweeps().stream()
                                .anyMatch(sweep -> sweep.lostNodes().contains(node.name())))
                .map(node -> node.agent())
                .distinct()
                .count()
            > truth.computeMaxLostCount();
  }

  private boolean hasUnfinishedStep(RunEvidence evidence) {
    return run.databases.stream()
            .anyMatch(database -> !truth.log.isClusterStarted(database.clusterIndex))
        || (run.configuration.durability()
            && truth.log.listSweeps().stream().filter(sweep -> sweep.failure() == null).count()
                < run.databases.size())
        || evidence.health().stream()
            .anyMatch(check -> check.status() == HealthCheck.Status.NOT_CHECKED);
  }
}
