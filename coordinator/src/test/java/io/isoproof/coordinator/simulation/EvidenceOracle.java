package io.isoproof.coordinator.simulation;

import static io.isoproof.coordinator.simulation.Invariants.require;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fault.FaultLog;
import io.isoproof.coordinator.run.ReadinessMonitor;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.InjectedFailure;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.coordinator.simulation.ReferenceModel.Node;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.MachineLog;
import io.isoproof.run.log.MachineRecord.LostMachine;
import io.isoproof.run.log.NodeInterval;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Compares what a finished run's log says about machines, nodes and faults with the truth. */
record EvidenceOracle(SimulatedRun run, ReferenceModel truth) {
  /** The error of a time in a node's timeline. */
  private static final long TOLERANCE_MILLIS = 3_000;

  private static final long MAX_EFFECT_DELAY_MILLIS = 2_000;

  void checkEvidence() {
    checkLostMachines();
    truth.nodes.forEach(this::checkTimeline);
    truth.log.getSkippedFaults().forEach(this::checkSkip);
    truth.log.getStuckFaults().forEach(fault -> fault.stuckParts().forEach(this::checkStuckPart));
    for (int id = 1; id <= truth.schedule.size(); id++) {
      checkFault(id, truth.schedule.get(id - 1));
    }
  }

  private void checkLostMachines() {
    MachineLog machines = truth.log.getMachines();
    for (SimulatedMachine machine : run.fleet.machines) {
      boolean isNamed = machines.isLost(machine.name);
      boolean hasJoined = machines.getAddressesByAgent().containsKey(machine.name);
      require(
          truth.isLost(machine).permits(isNamed)
              || (!isNamed && !hasJoined && listNodes(machine).isEmpty()),
          isNamed ? "%s is named as lost, but is not" : "%s is lost, but is not named",
          machine);
    }
    for (LostMachine lost : machines.getLostMachines()) {
      require(
          lost.nodes().equals(listNodes(run.fleet.getMachine(lost.agent()))),
          "%s has other nodes",
          lost);
    }
    for (LostMachine returned : machines.listReturnedMachines()) {
      require(
          truth
                  .observer
                  .getSamples(run.fleet.getMachine(returned.agent()))
                  .unreachable()
                  .containsAny(0, truth.endMillis)
              || truth.hasFailure(truth::disturbsCoordinator),
          "%s always answered",
          returned);
    }
  }

  private List<String> listNodes(SimulatedMachine machine) {
    return truth.nodes.stream()
        .filter(node -> node.machine().equals(machine))
        .map(Node::name)
        .toList();
  }

  private long toVirtualMillis(long elapsedMillis) {
    return run.getStartMillis(RunPhase.RUNNING) + elapsedMillis;
  }

  /** Returns for how long a hang of its machine kept the agent from detecting the node's exit. */
  private long measureDetectionDelayMillis(Node node) {
    return truth.failures.stream()
        .filter(
            failure ->
                node.database().hasNodeExited
                    && failure.victim() == Victim.MACHINE
                    && failure.kind() == FailureKind.HANG
                    && failure.machine().equals(node.machine())
                    && !truth
                        .getSamples(node)
                        .running()
                        .containsAll(
                            failure.startMillis(),
                            failure.startMillis() + failure.durationMillis()))
        .mapToLong(InjectedFailure::durationMillis)
        .sum();
  }

  /**
   * Returns for how long in the range an agent could not see its node's exit, or a coordinator how
   * long a report had waited.
   */
  private long measureReportDelayMillis(Node node, long fromMillis, long toMillis) {
    return truth.failures.stream()
        .filter(
            failure ->
                (truth.disturbsCoordinator(failure) && failure.kind() != FailureKind.CRASH)
                    || (node.database().hasNodeExited
                        && failure.victim() == Victim.AGENT
                        && failure.hidesAgent(node.machine())))
        .mapToLong(
            failure ->
                Math.min(toMillis, truth.getEndMillis(failure))
                    - Math.max(fromMillis, failure.startMillis()))
        .filter(overlapMillis -> overlapMillis > 0)
        .sum();
  }

  /** Returns by how much the timeline's clock, which needs a worker, can be behind. */
  private long measureClockPauseMillis() {
    long unsampledMillis =
        truth.observer.workloadEndMillis - toVirtualMillis(truth.log.getWorkloadMillis());
    // If a coordinator fails before it starts a worker, its successor moves the origin.
    long originShiftMillis = Math.max(0, toVirtualMillis(0) - truth.observer.workloadStartMillis);
    return originShiftMillis
        + Math.max(
            run.hasClockPaused ? run.clockPauseMillis : 0, truth.healed ? unsampledMillis : 0);
  }

  private void checkTimeline(Node node) {
    List<NodeInterval> intervals = truth.log.getNodeTimeline().listIntervals(node.name());
    for (NodeInterval interval : intervals) {
      require(
          isExplained(node, interval)
              || Objects.equals(interval.endMillis(), interval.startMillis()),
          "nothing explains %s",
          interval);
      long endMillis =
          interval.endMillis() == null
              ? truth.observer.workloadEndMillis
              : Math.min(truth.observer.workloadEndMillis, toVirtualMillis(interval.endMillis()));
      require(
          interval.state() != NodeState.UP
              // After the workload, the timeline's clock pauses for as long as no coordinator runs.
              || interval.startMillis() > truth.log.getWorkloadMillis()
              || truth
                      .getSamples(node)
                      .running()
                      .measureLongestMillis(
                          toVirtualMillis(interval.startMillis()), endMillis, false)
                  <= TOLERANCE_MILLIS
                      + measureDetectionDelayMillis(node)
                      + measureReportDelayMillis(
                          node, toVirtualMillis(interval.startMillis()), endMillis)
                      + measureClockPauseMillis(),
          "the node did not run during %s",
          interval);
    }
    for (InjectedFailure failure : truth.failures) {
      if (failure.cutsPower()
          && failure.machine().equals(node.machine())
          && failure.phase() == RunPhase.RUNNING
          && !isHeldNear(node, failure)) {
        require(
            truth.log.getNodeTimeline().listInterruptions().stream()
                .anyMatch(interval -> interval.node().equals(node.name())),
            "no interruption of %s is listed for %s",
            node.name(),
            failure);
      }
    }
  }

  /** A reboot does not interrupt a node that is down already. */
  private boolean isHeldNear(Node node, InjectedFailure failure) {
    return !truth
            .getSamples(node)
            .serving()
            .containsAll(failure.startMillis() - TOLERANCE_MILLIS, failure.startMillis())
        || hasJustExited(node, failure.startMillis())
        || run.effectMillisByFaultId.values().stream()
            .anyMatch(
                millis ->
                    millis <= failure.startMillis()
                        && millis >= failure.startMillis() - 2 * SimulatedFleet.TICK_MILLIS);
  }

  /** Returns whether the node exited too shortly before {@code timeMillis} to be sampled. */
  private boolean hasJustExited(Node node, long timeMillis) {
    SimulatedDatabase database = node.database();
    long exitMillis =
        database.hasOccurred(DatabaseDefect.NODE_EXIT)
            ? database.getDefectMillis()
            : toVirtualMillis(database.defectDelayMillis);
    return node.isDefective()
        && database.hasNodeExited
        && Math.abs(timeMillis - exitMillis) <= 2 * SimulatedFleet.TICK_MILLIS;
  }

  private boolean isExplained(Node node, NodeInterval interval) {
    boolean isAgentHit = truth.hasFailure(failure -> failure.hidesAgent(node.machine()));
    return switch (interval.state()) {
      case UP -> true;
      case HELD ->
          truth.log.getFaults().stream()
              .map(FaultRecord::specification)
              .anyMatch(
                  fault -> fault.effect().haltsTargets() && fault.targets().contains(node.name()));
      case EXITED -> (node.isDefective() && node.database().hasNodeExited) || isAgentHit;
      case STOPPED ->
          isAgentHit
              || truth.hasLostMonitor(node)
              || truth.healed
              || failsStopWithoutStart(node, interval);
      case UNOBSERVED ->
          isAgentHit
              || truth.hasFailure(truth::disturbsCoordinator)
              || !truth.log.isClusterStarted(node.database().clusterIndex);
    };
  }

  /** A node that was never ready has no earlier state, so its failed stop begins an interval. */
  private boolean failsStopWithoutStart(Node node, NodeInterval interval) {
    return node.isDefective()
        && interval.endMillis() == null
        && !truth.log.getNodeTimeline().hasBeenUp(node.name())
        && !truth.log.isClusterStarted(node.database().clusterIndex)
        && (node.database().hasOccurred(DatabaseDefect.HANGS_IN_SHUTDOWN)
            || node.database().hasOccurred(DatabaseDefect.PANICS_IN_SHUTDOWN));
  }

  private void checkStuckPart(FaultRecord.StuckPart part) {
    SimulatedMachine machine = run.fleet.getMachine(part.agent());
    ExpectedFindings expected = new ExpectedFindings(truth);
    require(
        part.lost()
            ? truth.isLost(machine) != Certainty.NO || truth.hasLostDisk(machine)
            : expected.keepsFault(machine) != Certainty.NO
                || truth.nodes.stream()
                    .anyMatch(
                        node ->
                            node.machine().equals(machine)
                                && expected.isStuck(node) != Certainty.NO),
        "nothing explains %s",
        part);
  }

  private void checkSkip(FaultSkipped skip) {
    ScheduledFault fault = truth.schedule.get(skip.faultId() - 1);
    require(fault.skippable(), "only random faults are skipped, unlike %s", skip);
    SimulatedDatabase database = run.databases.get(fault.specification().computeClusterIndex());
    long dueMillis = toVirtualMillis(fault.startMillis());
    long decisionMillis = computeLatestStartMillis(fault);
    List<Node> remainingNodes =
        truth
            .streamNodes(database)
            .filter(node -> !isLostBefore(node.machine(), dueMillis))
            .toList();
    require(
        database.hungChecks.containsAny(dueMillis - ReferenceModel.DETECTION_MILLIS, decisionMillis)
            || awaitsAgentToStart(database, dueMillis)
            || meetsRecoveryWhileAwaitingTarget(skip, database, remainingNodes)
            || remainingNodes.stream()
                .anyMatch(
                    node ->
                        !truth
                            .getSamples(node)
                            .ready()
                            .containsAll(findCheckStartMillis(node, dueMillis), decisionMillis))
            || truth.log.getFaults().stream()
                .filter(
                    earlier ->
                        earlier.specification().role() == TargetRole.DATABASE
                            && earlier.specification().computeClusterIndex()
                                == database.clusterIndex)
                .anyMatch(
                    earlier ->
                        mayAwaitHeal(earlier, dueMillis, decisionMillis)
                            || mayAwaitRepeatedHeal(earlier, skip, dueMillis)
                            || mayAwaitAgentCheck(earlier, dueMillis)),
        "the cluster had recovered before %s",
        skip);
  }

  /**
   * A fault waits for its target's agent for at most its duration and {@code timeouts.agent}.
   * Returns whether {@code skip} ended such a wait, while a node was not ready or another fault of
   * {@code database} had just ended.
   */
  private boolean meetsRecoveryWhileAwaitingTarget(
      FaultSkipped skip, SimulatedDatabase database, List<Node> remainingNodes) {
    ScheduledFault fault = truth.schedule.get(skip.faultId() - 1);
    long dueMillis = toVirtualMillis(fault.startMillis());
    long skipMillis = truth.observer.skipMillisByFaultId.getOrDefault(skip.faultId(), dueMillis);
    long sinceMillis = Math.max(dueMillis, skipMillis - FaultLog.MAX_TOLERATED_LATENESS_MILLIS);
    boolean awaitsTarget =
        skipMillis - computeLatestStartMillis(fault)
                <= Math.min(fault.durationMillis(), truth.agentTimeoutMillis)
            && truth
                .streamNodes(database)
                .filter(node -> skip.specification().targets().contains(node.name()))
                .map(node -> truth.observer.getSamples(node.machine()).agentAway())
                .anyMatch(
                    away ->
                        // A restarted agent needs about a second to connect.
                        away.containsAny(dueMillis - 1_000, dueMillis)
                            && away.containsAll(dueMillis, skipMillis - MAX_EFFECT_DELAY_MILLIS));
    return awaitsTarget
        && (remainingNodes.stream()
                .anyMatch(
                    node -> !truth.getSamples(node).ready().containsAll(sinceMillis, skipMillis))
            || hasFaultEnded(database, sinceMillis, skipMillis));
  }

  /** Returns whether the duration of an effective fault of {@code database} ends in the range. */
  private boolean hasFaultEnded(SimulatedDatabase database, long fromMillis, long toMillis) {
    return run.effectMillisByFaultId.entrySet().stream()
        .anyMatch(
            effect -> {
              ScheduledFault fault = truth.schedule.get(effect.getKey().intValue() - 1);
              return fault.specification().role() == TargetRole.DATABASE
                  && fault.specification().computeClusterIndex() == database.clusterIndex
                  && toVirtualMillis(fault.startMillis()) + fault.durationMillis() <= toMillis
                  && effect.getValue() + fault.durationMillis() >= fromMillis;
            });
  }

  /**
   * Returns the start of the last interval before {@code dueMillis} in which a coordinator ran for
   * long enough to find {@code node} ready.
   */
  private long findCheckStartMillis(Node node, long dueMillis) {
    long delayMillis = computeCheckDelayMillis(node);
    long millis = dueMillis;
    while (millis > 0 && !truth.observer.coordinated.containsAll(millis - delayMillis, millis)) {
      millis -= SimulatedFleet.TICK_MILLIS;
    }
    return millis - delayMillis;
  }

  /** If a coordinator's machine cannot reach the node, its agent may be the first to try next. */
  private long computeCheckDelayMillis(Node node) {
    return TOLERANCE_MILLIS
        + (isCutOffFromCoordinator(node) ? ReadinessMonitor.AGENT_CHECK_INTERVAL_MILLIS : 0);
  }

  private boolean isCutOffFromCoordinator(Node node) {
    return node.isDefective()
        && run.fleet.coordinatorMachines.stream()
            .anyMatch(machine -> machine.equals(node.database().cutOffMachine));
  }

  /** Only agents can find a target ready if the coordinator's route to it is broken. */
  private boolean mayAwaitAgentCheck(FaultRecord fault, long dueMillis) {
    ScheduledFault scheduled = truth.schedule.get(fault.id() - 1);
    long endMillis = toVirtualMillis(scheduled.startMillis() + scheduled.durationMillis());
    return endMillis <= dueMillis
        && dueMillis - endMillis <= TOLERANCE_MILLIS + ReadinessMonitor.AGENT_CHECK_INTERVAL_MILLIS
        && truth.nodes.stream()
            .filter(node -> fault.specification().targets().contains(node.name()))
            .anyMatch(
                node ->
                    isCutOffFromCoordinator(node)
                        || truth.hasFailure(
                            endMillis,
                            dueMillis,
                            failure ->
                                failure.kind() == FailureKind.BROKEN_ROUTE
                                    && failure.hidesAgent(node.machine())));
  }

  private boolean awaitsAgentToStart(SimulatedDatabase database, long dueMillis) {
    return !truth.observer.getSamples(database).load().containsAny(0, dueMillis)
        && Stream.concat(
                truth.streamNodes(database).map(Node::machine),
                run.fleet.machines.stream().filter(machine -> machine.roles.contains(Role.WORKER)))
            .map(machine -> truth.observer.getSamples(machine).agentAway())
            .anyMatch(
                away -> away.containsAny(dueMillis - ReferenceModel.DETECTION_MILLIS, dueMillis));
  }

  /** Returns whether the harness must have found {@code machine} lost at {@code timeMillis}. */
  private boolean isLostBefore(SimulatedMachine machine, long timeMillis) {
    long sinceMillis = timeMillis - truth.agentTimeoutMillis - ReferenceModel.DETECTION_MILLIS;
    return !truth.hasFailure(sinceMillis, timeMillis, truth::disturbsCoordinator)
        && truth.hasFailure(
            0, sinceMillis, failure -> failure.machine().equals(machine) && truth.isLoss(failure));
  }

  /**
   * Returns whether an agent of {@code fault} was unable to confirm its heal, from its scheduled
   * end until shortly before {@code dueMillis}.
   */
  private boolean mayAwaitHeal(FaultRecord fault, long dueMillis, long decisionMillis) {
    ScheduledFault scheduled = truth.schedule.get(fault.id() - 1);
    long endMillis = toVirtualMillis(scheduled.startMillis() + scheduled.durationMillis());
    return endMillis <= decisionMillis
        && fault.agents().stream()
            .map(run.fleet::getMachine)
            .filter(machine -> !isLostBefore(machine, dueMillis))
            .map(machine -> truth.observer.getSamples(machine).healBlocked())
            .anyMatch(
                blocked ->
                    blocked.containsAny(
                            Math.max(endMillis, dueMillis - TOLERANCE_MILLIS), decisionMillis)
                        && blocked.measureLongestMillis(
                                endMillis + run.clockPauseMillis, dueMillis, false)
                            <= TOLERANCE_MILLIS);
  }

  /** A successor asks every agent of an open fault to heal it, also one that had confirmed that. */
  private boolean mayAwaitRepeatedHeal(FaultRecord fault, FaultSkipped skip, long dueMillis) {
    ScheduledFault scheduled = truth.schedule.get(fault.id() - 1);
    return toVirtualMillis(scheduled.startMillis() + scheduled.durationMillis()) <= dueMillis
        && isInheritedAndUnhealed(fault.id(), skip)
        && fault.agents().stream()
            .map(run.fleet::getMachine)
            .filter(machine -> !isLostBefore(machine, dueMillis))
            .anyMatch(
                machine ->
                    truth.hasFailure(
                        dueMillis - TOLERANCE_MILLIS,
                        dueMillis,
                        failure -> failure.hidesAgent(machine)));
  }

  /**
   * Returns whether a successor inherited the open fault, and had not healed it at {@code skip}.
   */
  private boolean isInheritedAndUnhealed(int faultId, FaultSkipped skip) {
    List<ControlRecord> records = run.recorders.getRecords();
    for (ControlRecord record : records.subList(0, records.indexOf(skip)).reversed()) {
      if (record instanceof FaultRecord fault
          && fault.id() == faultId
          && fault.state() == FaultState.HEALED) {
        return false;
      }
      if (record instanceof ControlRecord.CoordinatorStarted start
          && start.faults().stream()
              .anyMatch(fault -> fault.id() == faultId && fault.state() != FaultState.HEALED)) {
        return true;
      }
    }
    return false;
  }

  private long computeLatestStartMillis(ScheduledFault fault) {
    return toVirtualMillis(fault.startMillis())
        + FaultLog.MAX_TOLERATED_LATENESS_MILLIS
        + (run.hasClockPaused ? run.clockPauseMillis : 0);
  }

  private boolean hasFailureNear(ScheduledFault fault, Predicate<InjectedFailure> condition) {
    return truth.hasFailure(
        toVirtualMillis(fault.startMillis()) - ReferenceModel.DETECTION_MILLIS,
        computeLatestStartMillis(fault),
        condition);
  }

  /** A fault waits only for a coordinator, a majority of the recorders, and its nodes' agents. */
  private boolean mayDelayFault(
      InjectedFailure failure, ScheduledFault fault, SimulatedDatabase database) {
    boolean hitsNodeMachine =
        truth
            .streamNodes(database)
            .anyMatch(
                node ->
                    failure.hidesAgent(node.machine())
                        || ((failure.victim() == Victim.NODE
                                || failure.kind() == FailureKind.FAILING_UNDO)
                            && failure.machine().equals(node.machine())));
    return hitsNodeMachine
        || truth.disturbsCoordinator(failure)
        // A standby that was cut off may take over from a working coordinator when it returns.
        || (failure.victim() == Victim.STANDBY
            && failure.kind() == FailureKind.PARTITION
            && run.recorders.hasEpochStarted(
                failure.startMillis(), computeLatestStartMillis(fault)))
        // A coordinator that a fault has restarted is a standby until it has taken over.
        || (failure.victim() == Victim.STANDBY
            && !truth.observer.coordinated.containsAll(
                Math.max(
                    failure.startMillis(),
                    toVirtualMillis(fault.startMillis()) - ReferenceModel.DETECTION_MILLIS),
                Math.min(truth.getEndMillis(failure), computeLatestStartMillis(fault))))
        || failure.kind() == FailureKind.FULL_DISK
        || truth.coincidesWithRecorderFault(failure)
        || (truth.hitsRecorder(failure)
            && truth.hasFailure(other -> !other.equals(failure) && truth.hitsRecorder(other)));
  }

  private boolean hasFixedFaultNear(
      ScheduledFault fault, Long effectMillis, Set<TargetRole> roles) {
    // A fault that awaits a delayed recovery can meet a later fixed fault.
    long latestStartMillis =
        Math.max(
            fault.startMillis() + FaultLog.MAX_TOLERATED_LATENESS_MILLIS,
            effectMillis == null
                ? 0
                : Math.min(
                    effectMillis - toVirtualMillis(0),
                    fault.startMillis() + MAX_EFFECT_DELAY_MILLIS));
    return truth.schedule.stream()
        .anyMatch(
            other ->
                !other.skippable()
                    && roles.contains(other.specification().role())
                    && other.startMillis() <= latestStartMillis
                    && other.startMillis()
                            + other.durationMillis()
                            + ReferenceModel.DETECTION_MILLIS
                        >= fault.startMillis());
  }

  /** A takeover can come long after the coordinator's failure has ended. */
  private boolean lacksCoordinator(SimulatedDatabase database, long fromMillis, long toMillis) {
    return truth.hasFailure(0, toMillis, truth::disturbsCoordinator)
        && truth
            .streamNodes(database)
            .map(node -> truth.observer.getSamples(node.machine()).agentAway())
            .anyMatch(samples -> samples.containsAny(fromMillis, toMillis));
  }

  /**
   * If the coordinator loses power together with one recorder while a fault holds another, no
   * successor has a majority until that fault's lease expires.
   */
  private boolean awaitsRecorderLease(long dueMillis) {
    return truth.hasFailure(
        0,
        dueMillis,
        failure ->
            failure.cutsPower()
                && truth.disturbsCoordinator(failure)
                && truth.hitsRecorder(failure)
                && !run.recorders.hasEpochStarted(failure.startMillis(), dueMillis)
                && holdsRecorder(failure.startMillis(), dueMillis));
  }

  /**
   * Returns whether a fault of a recorder is in effect at {@code fromMillis}, and has a lease until
   * {@code toMillis}.
   */
  private boolean holdsRecorder(long fromMillis, long toMillis) {
    return run.effectMillisByFaultId.entrySet().stream()
        .anyMatch(
            effect -> {
              ScheduledFault fault = truth.schedule.get(effect.getKey().intValue() - 1);
              long endMillis = effect.getValue() + fault.durationMillis();
              return fault.specification().role() == TargetRole.RECORDER
                  && effect.getValue() <= fromMillis
                  && fromMillis <= endMillis
                  && toMillis <= endMillis + ScheduledFault.LEASE_MARGIN_MILLIS;
            });
  }

  private void checkFault(int id, ScheduledFault fault) {
    if (fault.specification().role() != TargetRole.DATABASE) {
      return;
    }
    Long effectMillis = run.effectMillisByFaultId.get((long) id);
    boolean isEffective =
        truth.log.getFaults().stream().anyMatch(logged -> logged.id() == id && logged.effective());
    require(
        effectMillis != null || !isEffective, "fault %d is logged as effective, but was not", id);
    SimulatedDatabase database = run.databases.get(fault.specification().computeClusterIndex());
    long dueMillis = toVirtualMillis(fault.startMillis());
    if (!fault.skippable()
        || computeLatestStartMillis(fault) >= truth.observer.workloadEndMillis
        || hasFailureNear(fault, failure -> mayDelayFault(failure, fault, database))
        || hasFixedFaultNear(
            fault,
            effectMillis,
            EnumSet.complementOf(EnumSet.of(TargetRole.CHECKER, TargetRole.WORKER)))
        || truth.streamNodes(database).anyMatch(node -> truth.hasLostDisk(node.machine()))
        || lacksCoordinator(database, dueMillis - ReferenceModel.DETECTION_MILLIS, dueMillis)
        || (effectMillis == null && awaitsRecorderLease(dueMillis))
        || run.isStoppedByUser()) {
      return;
    }
    boolean isSkipped =
        truth.log.getSkippedFaults().stream().anyMatch(skip -> skip.faultId() == id);
    long startMillis =
        dueMillis + run.getClockPauseMillis(Objects.requireNonNullElse(effectMillis, dueMillis));
    boolean hasRecovered =
        hasEveryNodeServed(database, startMillis - 1_000, startMillis + 1_000)
            || (effectMillis != null
                && followsLateFault(id, database)
                && hasEveryNodeServed(database, effectMillis - 1_000, effectMillis));
    if (!database.hasDefectOccurred() && !database.hasNodeExited) {
      require(hasRecovered || isSkipped, "fault %d is not skipped during a recovery", id);
      require(
          isSkipped
              || run.failsPartitions
              || (isEffective && effectMillis - startMillis < MAX_EFFECT_DELAY_MILLIS),
          "fault %d of an undisturbed cluster is late, or has no effect",
          id);
    }
  }

  private boolean hasEveryNodeServed(SimulatedDatabase database, long fromMillis, long toMillis) {
    return truth
        .streamNodes(database)
        .allMatch(node -> truth.getSamples(node).serving().containsAny(fromMillis, toMillis));
  }

  /**
   * If the cluster's previous fault was late, or a successor had to heal it, fault {@code id} waits
   * for the delayed recovery.
   */
  private boolean followsLateFault(int id, SimulatedDatabase database) {
    for (int earlierId = id - 1; earlierId > 0; earlierId--) {
      ScheduledFault earlier = truth.schedule.get(earlierId - 1);
      Long effectMillis = run.effectMillisByFaultId.get((long) earlierId);
      if (effectMillis != null
          && earlier.specification().role() == TargetRole.DATABASE
          && earlier.specification().computeClusterIndex() == database.clusterIndex) {
        long dueMillis = toVirtualMillis(truth.schedule.get(id - 1).startMillis());
        long endMillis = toVirtualMillis(earlier.startMillis()) + earlier.durationMillis();
        // A successor delays the heal only if no coordinator ran at the fault's planned end.
        return (run.recorders.hasEpochStarted(endMillis, dueMillis)
                && !truth.observer.coordinated.containsAll(
                    endMillis, endMillis + FaultLog.MAX_TOLERATED_LATENESS_MILLIS))
            || effectMillis
                    - toVirtualMillis(earlier.startMillis())
                    - run.getClockPauseMillis(effectMillis)
                > FaultLog.MAX_TOLERATED_LATENESS_MILLIS;
      }
    }
    return false;
  }
}
