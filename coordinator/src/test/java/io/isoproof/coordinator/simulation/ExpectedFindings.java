package io.isoproof.coordinator.simulation;

import static io.isoproof.coordinator.simulation.Certainty.MAYBE;
import static io.isoproof.coordinator.simulation.Certainty.NO;
import static io.isoproof.coordinator.simulation.Certainty.matchAny;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.InjectedFailure;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.coordinator.simulation.ReferenceModel.Node;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * The rules of docs/outcome.md, applied to what really happened in a run that started its workload.
 */
record ExpectedFindings(ReferenceModel truth) {
  /** Returns each outcome whose row of the table may be the first that applies. */
  Set<RunOutcome.Kind> listOutcomes() {
    Set<RunOutcome.Kind> kinds = EnumSet.noneOf(RunOutcome.Kind.class);
    if (!truth.mustFinish()) {
      kinds.add(RunOutcome.Kind.UNKNOWN);
    }
    for (var row : evaluateRows().entrySet()) {
      if (row.getValue() != NO) {
        kinds.add(row.getKey());
      }
      if (row.getValue() == Certainty.YES) {
        break;
      }
    }
    return kinds;
  }

  Map<RunOutcome.Kind, Certainty> evaluateRows() {
    Map<RunOutcome.Kind, Certainty> rows = new LinkedHashMap<>();
    rows.put(RunOutcome.Kind.INVALID, matchAnyCluster(this::hasAnomaly));
    rows.put(
        RunOutcome.Kind.UNKNOWN,
        new ExpectedCoverage(truth)
            .hasShortfall()
            .or(exceedsMaxLost())
            .or(matchAnyCluster(this::failsSweep))
            .or(lacksEvidence()));
    rows.put(RunOutcome.Kind.STUCK_FAULT, hasStuckFault());
    rows.put(
        RunOutcome.Kind.UNHEALTHY,
        matchAny(evaluateHealthChecks().values().stream(), each -> each));
    rows.put(RunOutcome.Kind.VALID, matchAnyCluster(this::forbidsPass).negate());
    return rows;
  }

  private Certainty matchAnyCluster(Function<SimulatedDatabase, Certainty> condition) {
    return matchAny(truth.run.databases.stream(), condition);
  }

  private boolean sweeps() {
    return truth.run.configuration.durability();
  }

  Certainty hasAnomaly(SimulatedDatabase database) {
    Certainty hasAnomaly = hasAnomalyUnlessSweepIsAbandoned(database);
    return hasAnomaly == Certainty.YES
            && database.defect != DatabaseDefect.ANOMALY
            && isSweepAbandonedForAnotherProof(database)
        ? MAYBE
        : hasAnomaly;
  }

  private Certainty hasAnomalyUnlessSweepIsAbandoned(SimulatedDatabase database) {
    if (!database.hasDefectOccurred()) {
      return NO;
    }
    return switch (database.defect) {
      case ANOMALY -> Certainty.of(database.isAbortedValueRead());
      case LOST_WRITE, LOSES_WRITES_IN_REBOOT ->
          Certainty.of(
              sweeps() && truth.canCommit(database) == Certainty.YES && database.canReadLostKey(0),
              true);
      case DIVERGED_REPLICA -> Certainty.of(false, database.canReadDefectiveNode());
      default -> NO;
    };
  }

  /** Only a sweep proves a loss, and another cluster's proof can end the run without one. */
  private boolean isSweepAbandonedForAnotherProof(SimulatedDatabase database) {
    return truth.run.databases.stream()
            .anyMatch(
                other -> !other.equals(database) && hasAnomalyUnlessSweepIsAbandoned(other) != NO)
        && isSweepAbandoned(database);
  }

  /** Returns whether the cluster has a defect that rules out a pass, under whichever row. */
  private Certainty forbidsPass(SimulatedDatabase database) {
    Node node = truth.getDefectiveNode(database);
    boolean isJudged = sweeps() && truth.run.configuration.health().convergence();
    boolean hasLoss =
        database.hasOccurred(DatabaseDefect.LOST_WRITE)
            || database.hasOccurred(DatabaseDefect.LOSES_WRITES_IN_REBOOT);
    boolean isUnconverged =
        hidesAppends(database)
            || ((staysBroken(node) || hasDefectiveReads(node))
                && !mayReadKeyElsewhere(node)
                && !isBrokenAfterSweep(database)
                && (!truth.mayBeExempt(node) || (sweeps() && wasSeenToLag(node))));
    return Certainty.of((sweeps() && hasLoss) || (isJudged && isUnconverged));
  }

  /** Returns whether the node's only defect is unreadable keys, which may be older ones. */
  private boolean mayReadKeyElsewhere(Node node) {
    SimulatedDatabase database = node.database();
    return database.hasUnreadableKey(node.index())
        && !truth.run.readsEveryKeyOnEveryNode()
        && !staysBroken(node)
        && !database.hasOccurred(DatabaseDefect.REFUSES_READS)
        && !(database.canReadDefectiveNode() && database.lacksRecentAppend());
  }

  /** Returns whether a restart broke the node only after its cluster's last sweep. */
  private boolean isBrokenAfterSweep(SimulatedDatabase database) {
    return database.hasOccurred(DatabaseDefect.HANGS_AFTER_RESTART)
        && database.getDefectMillis()
            > truth.observer.sweptMillisByCluster.getOrDefault(
                database.clusterIndex, Long.MAX_VALUE);
  }

  /** Returns whether the node ends the run hung in a restart that was no fault's. */
  private Certainty hangsInRestart(SimulatedDatabase database) {
    Node node = truth.getDefectiveNode(database);
    boolean hangs = database.hasOccurred(DatabaseDefect.HANGS_AFTER_RESTART);
    return Certainty.of(
        hangs
            && !database.isBrokenByFault
            && truth.log.getFaults().stream()
                .noneMatch(fault -> fault.specification().targets().contains(node.name()))
            && truth.log.getStuckFaults().isEmpty()
            && database.getDefectMillis() < truth.observer.observationEndMillis
            && !truth.hasFailure(database.getDefectMillis(), truth.endMillis, _ -> true)
            && truth.canCommit(database) == Certainty.YES,
        hangs);
  }

  private boolean staysBroken(Node node) {
    return truth.isBroken(node) && !isRepairedByRestart(node);
  }

  /**
   * Returns whether a reboot or the loss of its monitor ended the node's hang before its time to
   * answer was over.
   */
  private boolean isRepairedByRestart(Node node) {
    long brokenMillis = node.database().brokenMillis;
    return node.database().defect == DatabaseDefect.NODE_HANGS
        && brokenMillis - truth.observer.attemptStartMillis
            < truth.run.configuration.timeouts().recovery().toMillis()
        && (truth.hasFailure(
                brokenMillis,
                brokenMillis + SimulatedFleet.TICK_MILLIS,
                failure -> failure.cutsPower() && failure.machine().equals(node.machine()))
            || truth
                .streamMonitorKillMillis(node)
                .anyMatch(
                    millis ->
                        millis <= brokenMillis + SimulatedFleet.TICK_MILLIS
                            && brokenMillis - millis < ReferenceModel.DETECTION_MILLIS))
        && truth.getSamples(node).serving().containsAny(brokenMillis, truth.endMillis);
  }

  /** Returns whether appends are missing, and none of them appears on its own. */
  private boolean hidesAppends(SimulatedDatabase database) {
    return database.pinsReads && database.publishDelayMillis == 0 && database.countHiddenKeys() > 0;
  }

  /** Returns whether the node's last read of some key lacked an append, in whichever step. */
  boolean wasSeenToLag(Node node) {
    // The sweep awaits every other heal, so a fault that ends stuck was in effect during its reads.
    return lacksAppend(node) && !endsBeforeLastPage(node.database()) && !isListedAsStuck(node);
  }

  /** {@link EvidenceOracle} compares each stuck part of the log with the truth. */
  boolean isListedAsStuck(Node node) {
    return truth.log.getStuckFaults().stream()
        .anyMatch(fault -> fault.listStuckNodes().contains(node.name()));
  }

  /** After a confirmed loss, which rules out a pass, the nodes need only agree with each other. */
  boolean lacksAppend(Node node) {
    return node.database().reads.lacksAppend(node.index(), hasConfirmedLoss(node.database()));
  }

  private boolean hasConfirmedLoss(SimulatedDatabase database) {
    return truth.log.listSweeps().get(database.clusterIndex).lostKey() != null;
  }

  /** Returns whether a confirmed loss may have ended the sweep before its last page of keys. */
  private boolean endsBeforeLastPage(SimulatedDatabase database) {
    return hasConfirmedLoss(database) && truth.run.pageKeyCount < SimulatedWorker.MAX_KEY_COUNT;
  }

  Certainty exceedsMaxLost() {
    List<Certainty> losses =
        truth.nodes.stream()
            .map(Node::machine)
            .distinct()
            // A disk that was erased before its nodes were ready had no data.
            .map(
                machine ->
                    truth
                        .isLost(machine)
                        .or(
                            Certainty.of(
                                false, truth.hasLostDisk(machine) || missesSweep(machine))))
            .toList();
    long limit = truth.computeMaxLostCount();
    return Certainty.of(
        losses.stream().filter(lost -> lost == Certainty.YES).count() > limit,
        losses.stream().filter(lost -> lost != NO).count() > limit);
  }

  /** Returns whether the machine was lost until the sweep of one of its nodes was about to end. */
  private boolean missesSweep(SimulatedMachine machine) {
    return truth.mayHaveBeenLost(machine)
        && truth.nodes.stream()
            .filter(node -> node.machine().equals(machine))
            .map(node -> truth.observer.sweptMillisByCluster.get(node.database().clusterIndex))
            .anyMatch(
                sweptMillis ->
                    sweptMillis != null
                        && truth
                            .observer
                            .getSamples(machine)
                            .unreachable()
                            .containsAny(
                                sweptMillis - ReferenceModel.DETECTION_MILLIS, sweptMillis));
  }

  /** Only a run without a proof is left to a heal, which would repeat the sweep. */
  boolean isSweepAbandoned(SimulatedDatabase database) {
    return truth.run.decidedKinds.contains(RunOutcome.Kind.INVALID)
        && (truth.hasLateFailure(failure -> !truth.isTolerated(failure))
            || truth
                .listWorkerMachines(
                    truth.observer.sealRequestMillis - ReferenceModel.DETECTION_MILLIS,
                    truth.observer.sealRequestMillis)
                .isEmpty())
        && truth.log.listSweeps().get(database.clusterIndex).failure() != null;
  }

  Certainty failsSweep(SimulatedDatabase database) {
    // Lost appends that cannot be confirmed leave it unfinished too.
    return sweeps() ? truth.canCommit(database).negate().or(hasUnreadableKey(database)) : NO;
  }

  /** Returns whether some key fails on every node that the sweep must read. */
  private Certainty hasUnreadableKey(SimulatedDatabase database) {
    if (database.hasKeyThatNoNodeReads()) {
      return Certainty.YES;
    }
    return Certainty.of(
        truth.streamNodes(database).allMatch(this::failsReads),
        truth.streamNodes(database).anyMatch(this::failsReads)
            && truth
                .streamNodes(database)
                .allMatch(
                    node ->
                        failsReads(node)
                            || database.isUnreadable(node.index())
                            || truth.mayBeExempt(node)));
  }

  /** Returns whether the node fails the sweep's reads of some or all keys, although it is ready. */
  private boolean failsReads(Node node) {
    return node.database().hasUnreadableKey(node.index())
        || (node.isDefective() && node.database().hasOccurred(DatabaseDefect.REFUSES_READS));
  }

  /** Returns whether a check cannot see a node that is neither lost nor stuck. */
  Certainty lacksEvidence() {
    return matchAny(truth.nodes.stream(), this::lacksEvidence);
  }

  private Certainty lacksEvidence(Node node) {
    HealthSection health = truth.run.configuration.health();
    boolean hasUnreadLog =
        node.isDefective()
            && node.database().hasOccurred(DatabaseDefect.LOSES_LOG_LINES)
            && followsLogs();
    boolean needsAgent = health.nodeExits() || followsLogs();
    boolean isUnobserved =
        health.nodeExits()
            && mayBeUnobserved(node)
            && !truth.hasFailure(truth::disturbsCoordinator)
            && truth
                .observer
                .getSamples(node.machine())
                .agentAway()
                .containsAll(truth.endMillis - 15_000, truth.endMillis)
            && !truth
                .observer
                .getSamples(node.machine())
                .unreachable()
                .containsAny(0, truth.endMillis)
            && truth
                .getSamples(node)
                .serving()
                .containsAll(truth.observer.workloadEndMillis, truth.endMillis)
            && truth.log.getStuckFaults().isEmpty();
    // A check that has failed elsewhere needs no more evidence.
    Map<String, Certainty> failures = evaluateHealthChecks();
    boolean isDecided =
        failures.getOrDefault("node-exits", NO) != NO
            || failures.getOrDefault("log-patterns", NO) != NO;
    Certainty losesMonitor =
        matchAny(
            truth.streamMonitorKillMillis(node).boxed().filter(_ -> health.nodeExits()),
            millis -> isReported(node.machine(), millis));
    return Certainty.of(
        !isDecided
            && (((hasUnreadLog || losesMonitor == Certainty.YES) && isUndisturbed(node))
                || isUnobserved),
        hasUnreadLog
            || losesMonitor != NO
            || isUnobserved
            || (needsAgent && mayBeUnobserved(node))
            || (health.nodeExits() && missesFirstReadiness(node))
            || (sweeps() && health.convergence() && mayLeaveUnchecked(node)));
  }

  /**
   * Returns whether a successor inherited the final stop with a node that was never ready, and
   * whose agent was away at the workload's end. Only a readiness check confirms that an agent
   * supervises the server's main process.
   */
  private boolean missesFirstReadiness(Node node) {
    return truth.observer.isFinalStopInherited
        && !truth.getSamples(node).ready().containsAny(0, truth.endMillis)
        && truth.mayHideAgent(node.machine(), truth.observer.workloadEndMillis);
  }

  /** Returns whether a finished sweep may be unable to tell whether the node converges. */
  boolean mayLeaveUnchecked(Node node) {
    SimulatedDatabase database = node.database();
    long rereadMillis = truth.run.configuration.timeouts().resolveReread().toMillis();
    boolean hasSpareKeys =
        database.countUnpublishedKeys() >= 4
            && truth.run.pageKeyCount == SimulatedWorker.MAX_KEY_COUNT
            && truth.failures.isEmpty();
    boolean needsWrites =
        database.pinsReads
            && (database.hasOccurred(DatabaseDefect.HIDES_LAST_APPENDS)
                || database.publishesRightAfterConfirmation()
                || (node.isDefective()
                    && database.lagMillis >= rereadMillis
                    && mayBeOnlyReadNode(node))
                || database.publishDelayMillis >= (hasSpareKeys ? 3 : 1) * rereadMillis);
    boolean canLag =
        database.pinsReads
            && ((node.isDefective() && database.lagMillis > 0)
                || database.publishDelayMillis > 0
                || !truth
                    .getSamples(node)
                    .ready()
                    .containsAll(
                        truth.observer.workloadEndMillis - ReferenceModel.DETECTION_MILLIS,
                        truth.observer.workloadEndMillis));
    boolean isCutShort =
        (canLag || isDiverged(node) || wasSeenToLag(node))
            && !truth.isBroken(node)
            && (truth.mayBeExempt(node)
                || isStuck(node) != NO
                || ((isDiverged(node) || lacksAppend(node)) && isListedAsStuck(node)));
    // The fault may have been stuck during the sweep, and have healed only after it.
    boolean healsLate =
        (truth.hasLateFailure(InjectedFailure::isLong)
                || (truth.isBroken(node) && truth.isInterrupted(node)))
            && truth.log.getFaults().stream()
                .anyMatch(
                    fault ->
                        fault.specification().computeClusterIndex() == database.clusterIndex
                            && truth.observer.lateHealIds.contains(fault.id()));
    return needsWrites
        || (truth.losesHalfOfNodes(database) && (!database.pinsReads || isDiverged(node)))
        || isSilentWithoutQuorum(node)
        || healsLate
        || isCutShort
        || endsBeforeLastPage(database)
        || (hasConfirmedLoss(database) && database.reads.isBehindOtherNode(node.index()))
        || (truth.isImpaired(node) && mayBeUnobserved(node))
        || (node.isDefective()
            && (database.cutOffMachine != null || isDiverged(node))
            && truth.hasLateFailure(failure -> hindersReads(failure, node)));
  }

  /**
   * Returns whether the node did not answer when half of its cluster was down or without an agent,
   * at least {@code timeouts.recovery} after the workload and before the end of its sweep.
   */
  private boolean isSilentWithoutQuorum(Node node) {
    SimulatedDatabase database = node.database();
    long recoveryMillis = truth.run.configuration.timeouts().recovery().toMillis();
    long sweptMillis =
        truth.observer.sweptMillisByCluster.getOrDefault(database.clusterIndex, truth.endMillis);
    return (truth.isBroken(node)
            || failsReads(node)
            || (!database.pinsReads && missesRecovery(node)))
        && streamTicks(truth.observer.workloadEndMillis + recoveryMillis, sweptMillis)
            .anyMatch(
                millis ->
                    2 * truth.streamNodes(database).filter(other -> isAbsent(other, millis)).count()
                        >= database.nodeCount);
  }

  private boolean isAbsent(Node node, long timeMillis) {
    return !isRunning(node, timeMillis)
        || truth
            .observer
            .getSamples(node.machine())
            .agentAway()
            .containsAny(timeMillis, timeMillis);
  }

  private boolean isRunning(Node node, long timeMillis) {
    return truth.getSamples(node).running().containsAny(timeMillis, timeMillis);
  }

  private static LongStream streamTicks(long fromMillis, long toMillis) {
    return LongStream.iterate(
        fromMillis, millis -> millis <= toMillis, millis -> millis + SimulatedFleet.TICK_MILLIS);
  }

  private boolean mayBeOnlyReadNode(Node node) {
    return truth
        .streamNodes(node.database())
        .allMatch(
            other -> other.equals(node) || truth.mayBeExempt(other) || isListedAsStuck(other));
  }

  /** Returns whether {@code failure} takes the node's agent, or one of the machines that try it. */
  private static boolean hindersReads(InjectedFailure failure, Node node) {
    return failure.isLong()
        && (failure.hidesAgent(node.machine())
            || failure.victim() == Victim.WORKER
            || (failure.machine().roles.contains(Role.WORKER)
                && (failure.hidesAgent(failure.machine())
                    || failure.kind() == FailureKind.REFUSAL)));
  }

  /** A successor can still heal a fault after the seal, but adds no evidence about a node. */
  private boolean mayBeUnobserved(Node node) {
    return truth.mayHideAgent(node.machine(), truth.observer.observationEndMillis);
  }

  private boolean followsLogs() {
    return (truth.run.hasCrashPatterns && truth.run.configuration.health().nodeExits())
        || !truth.run.configuration.health().logPatterns().isEmpty();
  }

  private boolean isUndisturbed(Node node) {
    return !truth.hasFailure(failure -> failure.hidesAgent(node.machine()))
        && isStuck(node) == NO
        && !isListedAsStuck(node)
        && keepsFault(node.machine()) == NO;
  }

  Certainty hasStuckFault() {
    return matchAny(truth.nodes.stream(), this::isStuck)
        .or(matchAny(truth.run.fleet.machines.stream(), this::keepsFault));
  }

  /** Returns whether a fault stays on the machine, although that is not lost. */
  Certainty keepsFault(SimulatedMachine machine) {
    boolean mayLackHeal =
        truth.mayHideAgent(machine, truth.endMillis)
            // An agent confirms the heal of an inherited intent only once it has logged that.
            || (truth.log.getCoordinatorStarts().size() > 1
                && truth.hasFailure(
                    truth.endMillis - ReferenceModel.DETECTION_MILLIS,
                    truth.endMillis,
                    failure -> failure.kind() == FailureKind.FULL_DISK && failure.isLong()))
            || truth.hasFailure(
                failure ->
                    failure.kind() == FailureKind.FAILING_UNDO
                        && failure.machine().equals(machine));
    return Certainty.of(
        truth.run.machinesWithFinalEffects.contains(machine) && truth.isLost(machine) == NO,
        mayLackHeal
            && truth.log.getFaults().stream()
                .anyMatch(fault -> fault.agents().contains(machine.name)));
  }

  /** Returns whether a fault's target is not ready again, although its machine is not lost. */
  Certainty isStuck(Node node) {
    SimulatedDatabase database = node.database();
    boolean lacksQuorum =
        (truth.canCommit(database) != Certainty.YES && missesRecovery(node))
            || (database.cutOffMachine != null
                && truth.failures.size() > 1
                && !database.hasOccurred(DatabaseDefect.HANGS));
    boolean isTarget =
        truth.log.getFaults().stream()
            .anyMatch(fault -> fault.specification().targets().contains(node.name()));
    if (!node.isDefective() || database.brokenMillis < 0) {
      return Certainty.of(false, isTarget && (lacksQuorum || missesRecoveryAfterExit(node)));
    }
    return Certainty.of(
        database.isBrokenByFault
            && !truth.hasFailure(failure -> failure.hidesAgent(node.machine())),
        isTarget);
  }

  /** A server that exits in its recovery begins it again, within the same timeout. */
  boolean missesRecoveryAfterExit(Node node) {
    return node.isDefective()
        && node.database().unrequestedExits.stream()
            .anyMatch(
                exit -> !exit.wasKnownReady() && missesRecoveryAround(node, exit.timeMillis()));
  }

  /** Counts from the node's first start in the interval without readiness at {@code exitMillis}. */
  private boolean missesRecoveryAround(Node node, long exitMillis) {
    TickSet ready = truth.getSamples(node).ready();
    long startMillis = exitMillis;
    while (startMillis > 0
        && !ready.containsAny(startMillis - SimulatedFleet.TICK_MILLIS, startMillis)) {
      startMillis -= SimulatedFleet.TICK_MILLIS;
    }
    while (startMillis < exitMillis && !isRunning(node, startMillis + SimulatedFleet.TICK_MILLIS)) {
      startMillis += SimulatedFleet.TICK_MILLIS;
    }
    long timeoutMillis = truth.run.configuration.timeouts().recovery().toMillis();
    long deadlineMillis = startMillis + timeoutMillis - ReferenceModel.DETECTION_MILLIS;
    return deadlineMillis <= truth.endMillis
        && !ready.containsAny(startMillis + SimulatedFleet.TICK_MILLIS, deadlineMillis);
  }

  /** Returns whether the node was not ready for about {@code timeouts.recovery}. */
  boolean missesRecovery(Node node) {
    return truth
            .getSamples(node)
            .ready()
            .measureLongestMillis(
                truth.run.getStartMillis(RunPhase.RUNNING), truth.endMillis, false)
        >= truth.run.configuration.timeouts().recovery().toMillis()
            - ReferenceModel.DETECTION_MILLIS;
  }

  /** Returns, for each enabled check, whether it must fail. */
  Map<String, Certainty> evaluateHealthChecks() {
    return evaluateHealthChecks(truth.run.databases);
  }

  Map<String, Certainty> evaluateHealthChecks(List<SimulatedDatabase> clusters) {
    HealthSection health = truth.run.configuration.health();
    Map<String, Certainty> checks = new LinkedHashMap<>();
    if (health.nodeExits()) {
      checks.put("node-exits", matchAny(clusters.stream(), this::hasFailedExit));
    }
    if (health.convergence() && sweeps()) {
      checks.put("convergence", matchAny(clusters.stream(), this::failsToConverge));
    }
    if (health.maxOutage() != null) {
      checks.put(
          "max-outage",
          matchAny(
              clusters.stream(),
              database ->
                  new ExpectedCoverage(truth)
                      .exceedsOutage(database, health.maxOutage().toMillis())));
    }
    if (!health.logPatterns().isEmpty()) {
      checks.put(
          "log-patterns",
          matchAny(
              clusters.stream(),
              database ->
                  isReported(
                      database, DatabaseDefect.LOGS_ERROR, DatabaseDefect.LOGS_ERROR_IN_SHUTDOWN)));
    }
    return checks;
  }

  /** Every unrequested exit fails, ready or not, unless the plugin declares it normal. */
  private Certainty hasFailedExit(SimulatedDatabase database) {
    SimulatedMachine machine = truth.getDefectiveNode(database).machine();
    return matchAny(
            database.unrequestedExits.stream().filter(exit -> !exit.isDeclaredNormal()),
            exit -> isReported(machine, exit.timeMillis()))
        .or(isReported(database, DatabaseDefect.HANGS_IN_SHUTDOWN))
        .or(
            isReported(database, DatabaseDefect.PANICS_IN_SHUTDOWN)
                .and(Certainty.of(!machine.hidesExitCodes)))
        .or(
            isReported(database, DatabaseDefect.LOGS_CRASH)
                .and(Certainty.of(truth.run.hasCrashPatterns)))
        .or(hangsInRestart(database))
        .or(Certainty.of(false, restartsWithoutQuorum(database)))
        .or(
            isReported(database, DatabaseDefect.EXITS_AFTER_RESTART)
                .and(Certainty.of(endsWithFailedStarts(database), true)));
  }

  /** Returns whether a rebooted node stays unready, because a hung peer completes its majority. */
  private boolean restartsWithoutQuorum(SimulatedDatabase database) {
    // A failure that was logged before a heal still counts, even if the peer then works again.
    return database.brokenMillis >= truth.observer.workloadEndMillis
        && truth
            .streamNodes(database)
            .filter(node -> !node.isDefective() && truth.isInterrupted(node))
            .filter(node -> truth.isLost(node.machine()) == NO)
            .anyMatch(this::missesRecoveryWithRunningMajority);
  }

  /**
   * Returns whether the node was not ready for {@code timeouts.recovery} after the workload, while
   * it and a majority of its cluster ran.
   */
  private boolean missesRecoveryWithRunningMajority(Node node) {
    SimulatedDatabase database = node.database();
    TickSet unready = new TickSet();
    long startMillis = truth.observer.workloadEndMillis;
    streamTicks(startMillis, truth.endMillis)
        .filter(millis -> isRunning(node, millis))
        .filter(millis -> !truth.getSamples(node).ready().containsAny(millis, millis))
        .filter(
            millis ->
                2 * truth.streamNodes(database).filter(other -> isRunning(other, millis)).count()
                    > database.nodeCount)
        .forEach(millis -> unready.addSample(millis, true));
    return unready.measureLongestMillis(startMillis, truth.endMillis, true)
        >= truth.run.configuration.timeouts().recovery().toMillis()
            - ReferenceModel.DETECTION_MILLIS;
  }

  /**
   * Returns whether a node that was once ready had the time to fail three starts, which no stuck
   * fault reports.
   */
  private boolean endsWithFailedStarts(SimulatedDatabase database) {
    long startMillis = truth.observer.observationEndMillis - 3 * ReferenceModel.DETECTION_MILLIS;
    Node node = truth.getDefectiveNode(database);
    boolean wasReady =
        truth.log.getNodeTimeline().hasBeenUp(node.name())
            || truth.getSamples(node).ready().measureLongestMillis(0, truth.endMillis, true)
                >= ReferenceModel.DETECTION_MILLIS;
    return wasReady
        && database.getDefectMillis() < startMillis
        && !truth.mayBeExempt(node)
        && !truth.hasFailure(startMillis, truth.endMillis, _ -> true)
        && truth.log.getStuckFaults().isEmpty();
  }

  /** Returns whether the cluster has one of {@code defects}, and its agent could report that. */
  private Certainty isReported(SimulatedDatabase database, DatabaseDefect... defects) {
    return List.of(defects).contains(database.defect) && database.hasDefectOccurred()
        ? isReported(truth.getDefectiveNode(database).machine(), database.getDefectMillis())
        : NO;
  }

  /** Returns whether the machine's agent could report what happened at {@code defectMillis}. */
  private Certainty isReported(SimulatedMachine machine, long defectMillis) {
    long reportMillis = defectMillis + ReferenceModel.DETECTION_MILLIS;
    boolean isReportedAtOnce =
        !truth.hasFailure(
            defectMillis - ReferenceModel.DETECTION_MILLIS,
            reportMillis,
            failure -> failure.victim() != Victim.WORKER && failure.victim() != Victim.CHECKER);
    // The agent's journal keeps the event, until the agent reports it or loses its disk or power.
    long observedMillis = truth.observer.observationEndMillis;
    boolean isJournalKept =
        defectMillis < observedMillis
            && !truth
                .observer
                .getSamples(machine)
                .agentAway()
                .containsAny(observedMillis - ReferenceModel.DETECTION_MILLIS, observedMillis)
            && !truth.hasFailure(
                defectMillis,
                observedMillis,
                failure -> failure.cutsPower() && failure.machine().equals(machine));
    return Certainty.of(
        defectMillis < truth.endMillis && (isReportedAtOnce || isJournalKept), true);
  }

  /** Returns whether the node lacks appends for good, or does not serve, and a sweep can tell. */
  private boolean isDiverged(Node node) {
    return truth.isBroken(node) || hasDefectiveReads(node);
  }

  /** Returns whether the node's reads fail or lack appends even while it serves. */
  private boolean hasDefectiveReads(Node node) {
    SimulatedDatabase database = node.database();
    return node.isDefective()
        && ((failsReads(node) && !database.hasUnreadableNode)
            || (database.canReadDefectiveNode() && database.lacksRecentAppend()));
  }

  Certainty failsToConverge(SimulatedDatabase database) {
    Node node = truth.getDefectiveNode(database);
    Certainty completes = truth.canCommit(database);
    // Every node has these defects.
    if (database.hasOccurred(DatabaseDefect.HANGS)
        || (database.hasOccurred(DatabaseDefect.HIDES_LAST_APPENDS) && database.pinsReads)) {
      return MAYBE;
    }
    if (database.hasKeyThatNoNodeReads()) {
      return Certainty.of(completes == Certainty.YES && truth.isUndisturbed(), true);
    }
    if (!isDiverged(node)) {
      boolean hidesAppend =
          database.hasOccurred(DatabaseDefect.DIVERGED_REPLICA)
              || database.hasOccurred(DatabaseDefect.STALLED_REPLICA);
      // What a sweep saw before a heal stays in the log.
      boolean wasBroken = database.brokenMillis >= truth.observer.workloadEndMillis;
      return Certainty.of(
          false,
          wasBroken
              || missesRecoveryAfterExit(node)
              || (hidesAppend && database.canReadDefectiveNode()));
    }
    if (isRepairedByRestart(node) && !hasDefectiveReads(node)) {
      // A sweep before the heal may have waited for longer.
      return Certainty.of(false, truth.healed);
    }
    return Certainty.of(
        completes == Certainty.YES
            && !truth.isImpaired(node)
            && isStuck(node) == NO
            && !isListedAsStuck(node)
            && !mayLeaveUnchecked(node)
            && !mayReadKeyElsewhere(node)
            && !isSweepAbandoned(database),
        true);
  }
}
