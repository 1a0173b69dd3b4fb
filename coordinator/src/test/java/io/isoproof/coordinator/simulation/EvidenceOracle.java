package io.isoproof.coordinator.simulation;

import static io.isoproof.coordinator.simulation.Invariants.require;

import io.isoproof.coordinator.simulation.FailureInjector.InjectedFailure;
import io.isoproof.coordinator.simulation.RunTruth.Node;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.MachineLog;
import io.isoproof.run.log.MachineRecord.LostMachine;
import io.isoproof.run.log.NodeInterval;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.Objects;

/** Compares what a finished run's log says about machines, nodes and faults with the truth. */
record EvidenceOracle(SimulatedRun run, RunTruth truth) {
  /** The error of a time in a node's timeline. */
  private static final long TOLERANCE_MILLIS = 3_000;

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
                  .silent()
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
                    && failure.victim() == FailureInjector.Victim.MACHINE
                    && failure.kind() == FailureInjector.FailureKind.HANG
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

  private void checkTimeline(Node node) {
    List<NodeInterval> intervals = truth.log.getNodeTimeline().listIntervals(node.name());
    // An agent that hangs cannot know when its node exited meanwhile, nor a coordinator that hangs
    // how long a report has waited.
    boolean hasExactTimes =
        !run.hasClockPaused
            && !truth.healed
            && !truth.hasFailure(
                failure ->
                    truth.disturbsCoordinator(failure)
                        && failure.kind() != FailureInjector.FailureKind.CRASH)
            && !(node.database().hasNodeExited
                && truth.hasFailure(
                    failure ->
                        failure.victim() == FailureInjector.Victim.AGENT
                            && failure.hidesAgent(node.machine())));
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
              || !hasExactTimes
              || truth
                      .getSamples(node)
                      .running()
                      .measureLongestMillis(
                          toVirtualMillis(interval.startMillis()), endMillis, false)
                  <= TOLERANCE_MILLIS + measureDetectionDelayMillis(node),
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
        || run.effectMillisByFaultId.values().stream()
            .anyMatch(
                millis ->
                    millis <= failure.startMillis()
                        && millis >= failure.startMillis() - 2 * SimulatedFleet.TICK_MILLIS);
  }

  private boolean isExplained(Node node, NodeInterval interval) {
    boolean isAgentHit = truth.hasFailure(failure -> failure.hidesAgent(node.machine()));
    return switch (interval.state()) {
      case UP -> true;
      case HELD ->
          truth.log.getFaults().stream()
              .map(FaultRecord::specification)
              .anyMatch(
                  fault -> fault.kind().suspendsProcess() && fault.targets().contains(node.name()));
      case EXITED -> (node.isDefective() && node.database().hasNodeExited) || isAgentHit;
      case STOPPED -> isAgentHit || truth.healed || failsStopWithoutStart(node, interval);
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
    SimulatedDatabase database = run.databases.get(fault.specification().computeClusterIndex());
    long dueMillis = toVirtualMillis(fault.startMillis());
    require(
        !truth.failures.isEmpty()
            || database.hasHungCheck
            || (fault.skippable()
                && truth
                    .streamNodes(database)
                    .anyMatch(
                        node ->
                            !truth
                                .getSamples(node)
                                .ready()
                                .containsAll(dueMillis - TOLERANCE_MILLIS, dueMillis + 1_000)))
            || truth.schedule.stream().anyMatch(other -> !other.skippable()),
        "the cluster had recovered before %s",
        skip);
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
    if (!truth.failures.isEmpty()
        || run.isStoppedByUser()
        || !truth.schedule.stream().allMatch(ScheduledFault::skippable)) {
      return;
    }
    long dueMillis = toVirtualMillis(fault.startMillis());
    boolean isSkipped =
        truth.log.getSkippedFaults().stream().anyMatch(skip -> skip.faultId() == id);
    boolean hasRecovered =
        truth
            .streamNodes(database)
            .allMatch(
                node ->
                    truth
                        .getSamples(node)
                        .serving()
                        .containsAny(dueMillis - 1_000, dueMillis + 1_000));
    if (!database.hasDefectOccurred() && !database.hasNodeExited) {
      require(hasRecovered || isSkipped, "fault %d is not skipped during a recovery", id);
      require(
          isSkipped || run.failsPartitions || (isEffective && effectMillis - dueMillis < 2_000),
          "fault %d of an undisturbed cluster is late, or has no effect",
          id);
    }
  }
}
