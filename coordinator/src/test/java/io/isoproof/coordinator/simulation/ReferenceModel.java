package io.isoproof.coordinator.simulation;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.InjectedFailure;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What happened to the machines and nodes of a finished run, whatever the harness says. */
final class ReferenceModel {
  /** The harness notices a failure or a repair within this time after any timeout. */
  static final long DETECTION_MILLIS = 5_000;

  /** The time to move a worker process that gets no answer, and to sweep with its successor. */
  private static final long MOVED_SWEEP_MILLIS = 20_000;

  /** One database node, wherever it ran. */
  record Node(String name, SimulatedDatabase database, int index, SimulatedMachine machine) {
    boolean isDefective() {
      return index == database.defectiveNodeIndex;
    }
  }

  final SimulatedRun run;
  final RunLog log;
  final RunObserver observer;
  final List<InjectedFailure> failures;
  final List<ScheduledFault> schedule;
  final List<Node> nodes;

  /** Whether the run needed {@code isoproof heal}. */
  final boolean healed;

  final long agentTimeoutMillis;
  final long endMillis;
  private final FailureInjector injector;

  ReferenceModel(SimulatedRun run, FailureInjector injector, boolean healed) {
    this.run = run;
    this.injector = injector;
    this.healed = healed;
    log = run.readLog();
    observer = run.observer;
    failures = injector.failures;
    schedule = run.configuration.generateSchedule();
    agentTimeoutMillis = run.configuration.timeouts().agent().toMillis();
    endMillis = observer.logEndMillis;
    List<Placement.Location> locations =
        log.findRunStart().map(start -> start.placement().nodes()).orElse(List.of());
    nodes =
        locations.stream()
            .map(
                location ->
                    new Node(
                        location.name(),
                        run.getDatabase(location.name()),
                        SimulatedNode.parseIndex(location.name()),
                        run.fleet.getMachine(location.agent())))
            .toList();
  }

  Stream<Node> streamNodes(SimulatedDatabase database) {
    return nodes.stream().filter(node -> node.database().equals(database));
  }

  Node getDefectiveNode(SimulatedDatabase database) {
    return streamNodes(database).filter(Node::isDefective).findFirst().orElseThrow();
  }

  RunObserver.NodeSamples getSamples(Node node) {
    return observer.getSamples(node.database()).nodes().get(node.index());
  }

  long getEndMillis(InjectedFailure failure) {
    return injector.getEndMillis(failure);
  }

  /** Returns whether a failure that meets {@code condition} was active at a time in the range. */
  boolean hasFailure(long fromMillis, long toMillis, Predicate<InjectedFailure> condition) {
    return failures.stream()
        .anyMatch(
            failure ->
                failure.startMillis() <= toMillis
                    && getEndMillis(failure) >= fromMillis
                    && condition.test(failure));
  }

  boolean hasFailure(Predicate<InjectedFailure> condition) {
    return failures.stream().anyMatch(condition);
  }

  /** Returns when the monitors of the node's incarnations were killed. */
  LongStream streamMonitorKillMillis(Node node) {
    return injector.unmonitoredNodes.stream()
        .filter(process -> process.name.equals(node.name()))
        .mapToLong(process -> process.monitorKillMillis);
  }

  boolean hasLostMonitor(Node node) {
    return streamMonitorKillMillis(node).findAny().isPresent();
  }

  /** Returns whether the node was ever stopped by a reboot or by the loss of its monitor. */
  boolean isInterrupted(Node node) {
    return hasLostMonitor(node)
        || hasFailure(failure -> failure.cutsPower() && failure.machine().equals(node.machine()));
  }

  /** Returns whether neither a failure, a fault nor the user has hit the harness. */
  boolean isUndisturbed() {
    return failures.isEmpty()
        && !run.isStoppedByUser()
        && schedule.stream().allMatch(fault -> fault.specification().role() == TargetRole.DATABASE);
  }

  boolean hasLateFailure(Predicate<InjectedFailure> condition) {
    return hasFailure(observer.attemptStartMillis - DETECTION_MILLIS, endMillis, condition);
  }

  /** Returns whether the machine is lost at the end of the log. */
  Certainty isLost(SimulatedMachine machine) {
    RunObserver.MachineSamples samples = observer.getSamples(machine);
    // A successor keeps the losses with which a predecessor began the seal.
    long sealMillis = Math.min(observer.observationEndMillis, observer.sealRequestMillis);
    boolean possible =
        (samples.unreachable().containsAny(endMillis - DETECTION_MILLIS, endMillis)
                || samples.unreachable().containsAny(sealMillis - DETECTION_MILLIS, sealMillis))
            && samples.agentAway().measureMillis(0, endMillis) >= agentTimeoutMillis - 2_000;
    long sinceMillis = sealMillis - agentTimeoutMillis - DETECTION_MILLIS;
    boolean certain =
        samples.silent().containsAll(sinceMillis, sealMillis)
            && !hasJustReturned(machine, sealMillis)
            && !hasFailure(sinceMillis, sealMillis, this::disturbsCoordinator);
    return Certainty.of(certain && hasWitnesses(), possible);
  }

  /** Returns whether the machine returned too shortly before {@code timeMillis} to be sampled. */
  private boolean hasJustReturned(SimulatedMachine machine, long timeMillis) {
    return failures.stream()
        .filter(failure -> failure.silencesMachine() && failure.machine().equals(machine))
        .mapToLong(this::getEndMillis)
        .anyMatch(
            millis ->
                millis >= timeMillis - 2 * SimulatedFleet.TICK_MILLIS && millis <= timeMillis);
  }

  long computeMaxLostCount() {
    Integer configured = run.configuration.maxLostCount();
    return configured != null
        ? configured
        : Math.max(1, nodes.stream().map(Node::machine).distinct().count() / 5);
  }

  /** Returns whether two machines with agents answered during the whole run. */
  private boolean hasWitnesses() {
    return run.fleet.machines.stream()
            .filter(machine -> !machine.roles.isEmpty())
            .filter(machine -> !hasFailure(failure -> failure.hidesAgent(machine)))
            .count()
        >= 2;
  }

  boolean disturbsCoordinator(InjectedFailure failure) {
    return failure.victim() == Victim.COORDINATOR
        || failure.victim() == Victim.HARNESS
        || (failure.silencesMachine() && run.fleet.coordinatorMachines.contains(failure.machine()));
  }

  boolean hitsRecorder(InjectedFailure failure) {
    return failure.victim() == Victim.RECORDER
        || ((failure.silencesMachine() || failure.kind() == FailureKind.BROKEN_ROUTE)
            && failure.machine().roles.contains(Role.RECORDER));
  }

  /** Returns whether the machine lost its agent's directory before the end of the log. */
  boolean hasLostDisk(SimulatedMachine machine) {
    return hasFailure(
        0,
        endMillis,
        failure -> failure.kind() == FailureKind.EMPTY_DISK && failure.machine().equals(machine));
  }

  /**
   * Returns whether the agent of an answering machine may be away for longer than a step that ends
   * at {@code deadlineMillis} waits, so that its faults stay or its nodes are unobserved.
   */
  boolean mayHideAgent(SimulatedMachine machine, long deadlineMillis) {
    long recoveryMillis =
        run.databases.stream().mapToLong(database -> database.recoveryMillis).max().orElseThrow();
    return hasFailure(
        deadlineMillis - 2 * DETECTION_MILLIS - recoveryMillis,
        deadlineMillis,
        failure -> failure.isLong() && failure.hidesAgent(machine) && !isLoss(failure));
  }

  /** Returns whether the machine may have been lost at some time after the workload. */
  boolean mayHaveBeenLost(SimulatedMachine machine) {
    RunObserver.MachineSamples samples = observer.getSamples(machine);
    return samples
            .unreachable()
            .containsAny(observer.workloadEndMillis - DETECTION_MILLIS, endMillis)
        && samples.agentAway().measureLongestMillis(0, endMillis, true)
            >= agentTimeoutMillis - 2_000;
  }

  /** Returns whether the sweep need not read the node, whatever its plugin can do. */
  boolean mayBeExempt(Node node) {
    return mayHaveBeenLost(node.machine()) || hasLostDisk(node.machine());
  }

  /** Only the loss of most nodes shortens a wait, because some databases commit with half. */
  boolean losesHalfOfNodes(SimulatedDatabase database) {
    return database.nodeCount % 2 == 0
        && 2 * streamNodes(database).filter(this::mayBeExempt).count() >= database.nodeCount
        && 2
                * streamNodes(database)
                    .filter(
                        node ->
                            hasLostDisk(node.machine()) || isLost(node.machine()) == Certainty.YES)
                    .count()
            <= database.nodeCount;
  }

  /** Returns whether {@code failure} silences its machine until the end of the log. */
  boolean isLoss(InjectedFailure failure) {
    return failure.silencesMachine() && getEndMillis(failure) >= endMillis && hasWitnesses();
  }

  /** Returns whether the harness is to blame if the node does not serve at the end of the run. */
  boolean isImpaired(Node node) {
    return isImpaired(node, observer.attemptStartMillis);
  }

  private boolean isImpaired(Node node, long sinceMillis) {
    return hasLostDisk(node.machine())
        || hasFailure(
            sinceMillis - DETECTION_MILLIS,
            endMillis,
            failure ->
                failure.isLong()
                    && (failure.hidesAgent(node.machine())
                        || (failure.kind() == FailureKind.FAILING_UNDO
                            && failure.machine().equals(node.machine()))));
  }

  /** Returns whether a defect kept the node from serving at some time after the workload. */
  boolean isBroken(Node node) {
    return node.isDefective() && node.database().brokenMillis >= observer.attemptStartMillis;
  }

  /** A heal after the start of the final stop keeps the result of the earlier sweep. */
  private boolean mayMissLastSweep(Node node) {
    long startMillis =
        observer.isFinalStopInherited ? observer.workloadEndMillis : observer.attemptStartMillis;
    return isImpaired(node, startMillis)
        || (node.isDefective() && node.database().brokenMillis >= startMillis);
  }

  /** Returns whether a sweep of the cluster can commit after the workload. */
  Certainty canCommit(SimulatedDatabase database) {
    if (database.hasOccurred(DatabaseDefect.HANGS)
        || !observer
            .getSamples(database)
            .quorum()
            .containsAny(observer.workloadEndMillis, endMillis)) {
      return Certainty.NO;
    }
    return Certainty.of(
        streamNodes(database).filter(this::mayMissLastSweep).count() <= (database.nodeCount - 1) / 2
            && !lacksRouteToOnlyNode(database)
            && (!healed
                || (database.hasMarker()
                    && database.lagMillis < run.configuration.timeouts().recovery().toMillis())),
        true);
  }

  /**
   * Returns whether no worker machine with a route to the only node can take a process for {@link
   * #MOVED_SWEEP_MILLIS} within the probe's timeout.
   */
  private boolean lacksRouteToOnlyNode(SimulatedDatabase database) {
    if (database.nodeCount > 1
        || database.cutOffMachine == null
        || database.cutOffMachine.equals(getDefectiveNode(database).machine())) {
      return false;
    }
    long recoveryMillis = run.configuration.timeouts().recovery().toMillis();
    return LongStream.iterate(
            0, millis -> millis + MOVED_SWEEP_MILLIS <= recoveryMillis, millis -> millis + 1_000)
        .map(millis -> observer.attemptStartMillis + millis)
        .noneMatch(
            millis ->
                listWorkerMachines(millis, millis + MOVED_SWEEP_MILLIS).stream()
                    .anyMatch(
                        machine ->
                            !machine.equals(database.cutOffMachine)
                                && !isAvoided(machine, millis)));
  }

  /** A machine on which workers could not start or record gets none for half of the timeout. */
  private boolean isAvoided(SimulatedMachine machine, long timeMillis) {
    return hasFailure(
        timeMillis - run.configuration.timeouts().recovery().toMillis() / 2,
        timeMillis,
        failure ->
            failure.isLong() && failure.stopsWorkers(machine) && !failure.hidesAgent(machine));
  }

  /** Returns the machines on which no long failure stops workers at any time in the range. */
  List<SimulatedMachine> listWorkerMachines(long fromMillis, long toMillis) {
    return run.fleet.machines.stream()
        .filter(machine -> machine.roles.contains(Role.WORKER))
        .filter(
            machine ->
                !hasFailure(
                    fromMillis,
                    toMillis,
                    failure -> failure.isLong() && failure.stopsWorkers(machine)))
        .toList();
  }

  /**
   * Returns whether the run must start, sweep and get its verdict. A heal follows the repair of all
   * failures, and at most one disk is erased, so only a failed start excuses it.
   */
  boolean mustFinish() {
    return !mayPreventStart();
  }

  /** Returns whether some cluster kept most of its machines while the run started. */
  boolean canStart() {
    return failures.stream().filter(failure -> failure.phase() == RunPhase.STARTING).count() <= 1
        && !run.isStoppedByUser();
  }

  /**
   * A run that has not started has no standby, and nothing to heal. It also needs one machine for
   * each recorder, and most nodes of some cluster.
   */
  private boolean mayPreventStart() {
    List<InjectedFailure> early =
        failures.stream().filter(failure -> failure.phase() == RunPhase.STARTING).toList();
    return !run.hasWorkloadStarted()
        && (early.size() > 1
            || early.stream()
                .anyMatch(
                    failure ->
                        !isTolerated(failure)
                            || lacksRecorder(failure)
                            || run.databases.stream()
                                .allMatch(database -> preventsQuorum(failure, database))));
  }

  /** Returns whether {@code failure} keeps at least half of the cluster's nodes from starting. */
  private boolean preventsQuorum(InjectedFailure failure, SimulatedDatabase database) {
    return failure.isLong()
        && 2 * streamNodes(database).filter(node -> failure.hidesAgent(node.machine())).count()
            >= database.nodeCount;
  }

  /** Returns whether the failure took one of only three recorder machines before the run did. */
  private boolean lacksRecorder(InjectedFailure failure) {
    return failure.isLong()
        && (failure.victim() == Victim.RECORDER
            || (failure.hidesAgent(failure.machine())
                && failure.machine().roles.contains(Role.RECORDER)
                && run.fleet.machines.stream()
                        .filter(machine -> machine.roles.contains(Role.RECORDER))
                        .count()
                    <= run.configuration.recording().recorderCount()));
  }

  /**
   * Returns whether a scheduled fault hit a recorder before the coordinator could know that {@code
   * failure} had taken another, so that the majority is down until the repair.
   */
  boolean coincidesWithRecorderFault(InjectedFailure failure) {
    return failure.isLong()
        && failure.machine().roles.contains(Role.RECORDER)
        && (failure.hidesAgent(failure.machine()) || failure.victim() == Victim.RECORDER)
        && IntStream.range(0, schedule.size())
            .filter(index -> schedule.get(index).specification().role() == TargetRole.RECORDER)
            .mapToObj(index -> run.effectMillisByFaultId.get(index + 1L))
            .anyMatch(millis -> millis != null && Math.abs(millis - failure.startMillis()) < 7_000);
  }

  /** The results of a pass, and on a fleet proofs, are left to a heal if they do not fit. */
  private boolean mayPreventResultFiles(InjectedFailure fullDisk) {
    return getEndMillis(fullDisk) >= observer.sealRequestMillis
        && (run.decidedKinds.contains(RunOutcome.Kind.VALID)
            || (run.fleet.layout != SimulatedFleet.Layout.LOCAL
                && run.decidedKinds.contains(RunOutcome.Kind.INVALID)));
  }

  /** Returns whether the run has what it needs to finish without a heal despite {@code failure}. */
  boolean isTolerated(InjectedFailure failure) {
    boolean hasStandby =
        run.fleet.coordinatorMachines.size() > 1
            && failure.phase() != RunPhase.STARTING
            && failure.phase() != RunPhase.FINISHED;
    boolean hitsCoordinator = failure.machine().equals(run.fleet.coordinatorMachines.getFirst());
    return switch (failure.victim()) {
      case MACHINE ->
          switch (failure.kind()) {
            case CRASH, EMPTY_DISK, HANG, PARTITION -> hasStandby || !hitsCoordinator;
            case FULL_DISK -> !failure.isLong() && !mayPreventResultFiles(failure);
            case LOW_SPACE, FAILING_UNDO, REFUSAL, BROKEN_ROUTE -> true;
          };
      case COORDINATOR, STANDBY -> hasStandby || failure.kind() != FailureKind.PARTITION;
      case AGENT -> run.fleet.layout != SimulatedFleet.Layout.LOCAL || !failure.isLong();
      case RECORDER, WORKER, CHECKER, NODE -> true;
      case HARNESS -> false;
    };
  }
}
