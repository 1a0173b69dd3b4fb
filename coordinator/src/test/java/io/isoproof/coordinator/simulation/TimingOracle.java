package io.isoproof.coordinator.simulation;

import static io.isoproof.coordinator.simulation.Invariants.require;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.InjectedFailure;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.OptionalLong;

/** Checks that no phase of a finished run waited for a lost machine or for another cluster. */
record TimingOracle(SimulatedRun run, ReferenceModel truth) {
  private static final long START_MILLIS = 11_000;

  /** From the end of the workload to a cluster's result, with a short lag. */
  private static final long SWEEP_MILLIS = 10_000;

  private static final long VERDICT_MILLIS = 7_000;

  /** From the start of {@code isoproof heal} until the recorders, workers and nodes run again. */
  private static final long RESTART_MILLIS = 6_000;

  /** The round trip for each further page, where production has a thousand times as many keys. */
  private static final long PAGE_MILLIS = 2L * SimulatedFleet.TICK_MILLIS;

  /** How long a node must be silent before the sweep moves a worker process to another machine. */
  private static final long MOVE_DELAY_MILLIS = 10_000;

  /** When the first standby replaces a coordinator whose machine does not answer. */
  private static final long TAKEOVER_MILLIS = 12_000;

  private enum Step {
    START,
    WORKLOAD,
    SWEEP,
    VERDICT
  }

  void checkDurations() {
    long startMillis = run.getStartMillis(RunPhase.RUNNING);
    // The fleet's join timeout is a wait that the user has asked for.
    requireDuration(
        Step.START, run.observer.firstRecordMillis, startMillis, START_MILLIS, run.databases);
    long attemptMillis = truth.observer.attemptStartMillis;
    if (!truth.healed) {
      requireDuration(
          Step.WORKLOAD,
          startMillis,
          attemptMillis,
          run.configuration.duration().toMillis() + 2_000,
          List.of());
    }
    long lastSweptMillis = attemptMillis;
    for (SimulatedDatabase database : run.databases) {
      long sweptMillis =
          truth.observer.sweptMillisByCluster.getOrDefault(database.clusterIndex, attemptMillis);
      lastSweptMillis = Math.max(lastSweptMillis, sweptMillis);
      if (isPrompt(database)) {
        checkSweep(database, findSweepStartMillis(database, sweptMillis), sweptMillis);
      }
    }
    if (run.configuration.durability() && run.databases.stream().allMatch(this::isPrompt)) {
      requireDuration(
          Step.VERDICT,
          lastSweptMillis,
          run.getStartMillis(RunPhase.FINISHED),
          VERDICT_MILLIS
              + (truth.healed ? RESTART_MILLIS : 0)
              + measureRestartWaitMillis(lastSweptMillis),
          run.databases);
    }
  }

  /**
   * The final stop waits for up to {@code timeouts.recovery} for a node that runs again after an
   * interruption, and is not ready.
   */
  private long measureRestartWaitMillis(long startMillis) {
    long endMillis = startMillis + run.configuration.timeouts().recovery().toMillis();
    return truth.nodes.stream()
        .filter(truth::isInterrupted)
        .map(truth::getSamples)
        .mapToLong(
            samples ->
                samples.running().measureMillis(startMillis, endMillis)
                    - samples.ready().measureMillis(startMillis, endMillis))
        .reduce(0, Math::max);
  }

  /**
   * While exactly half of the nodes are silent, the database cannot commit, and is awaited for up
   * to {@code timeouts.recovery}.
   */
  private long findSweepStartMillis(SimulatedDatabase database, long sweptMillis) {
    long attemptMillis = truth.observer.attemptStartMillis;
    for (long millis = sweptMillis; millis > attemptMillis; millis -= SimulatedFleet.TICK_MILLIS) {
      if (2 * countSilentNodes(database, millis) == database.nodeCount) {
        return Math.min(millis, attemptMillis + run.configuration.timeouts().recovery().toMillis());
      }
    }
    return attemptMillis;
  }

  private long countSilentNodes(SimulatedDatabase database, long millis) {
    return truth
        .streamNodes(database)
        .filter(
            node -> truth.observer.getSamples(node.machine()).silent().containsAny(millis, millis))
        .count();
  }

  /** A finished sweep starts again if a machine returns while another cluster is being swept. */
  private void checkSweep(SimulatedDatabase database, long startMillis, long endMillis) {
    boolean needsMove =
        truth.observer.getSamples(database).sweepWithoutRoute().containsAny(startMillis, endMillis);
    long limitMillis =
        computeSweepLimitMillis(database)
            + computeRepeatedRereadMillis(database, startMillis, endMillis)
            + (needsMove ? MOVE_DELAY_MILLIS : 0);
    long firstEndMillis =
        Math.max(
            startMillis,
            run.observer.firstSweptMillisByCluster.getOrDefault(database.clusterIndex, endMillis));
    OptionalLong returnMillis =
        truth.failures.stream()
            .filter(
                failure ->
                    truth
                        .streamNodes(database)
                        .anyMatch(node -> failure.hidesAgent(node.machine())))
            .mapToLong(truth::getEndMillis)
            .filter(millis -> millis > firstEndMillis && millis < endMillis)
            .max();
    if (returnMillis.isPresent()) {
      requireDuration(Step.SWEEP, startMillis, firstEndMillis, limitMillis, List.of(database));
    }
    requireDuration(
        Step.SWEEP, returnMillis.orElse(startMillis), endMillis, limitMillis, List.of(database));
  }

  private long computeSweepLimitMillis(SimulatedDatabase database) {
    return SWEEP_MILLIS
        + run.observer.truncatedQueryIds.stream()
                .filter(id -> run.history.clustersByQueryId.get(id).contains(database.clusterIndex))
                .count()
            * PAGE_MILLIS
        + (truth.healed ? RESTART_MILLIS : 0)
        + (database.hasOccurred(DatabaseDefect.LOST_WRITE)
            ? run.configuration.timeouts().resolveReread().toMillis()
            : 0);
  }

  /** A successor repeats an unfinished sweep, and waits for the lost appends again. */
  private long computeRepeatedRereadMillis(
      SimulatedDatabase database, long startMillis, long endMillis) {
    boolean isRepeated =
        database.hasOccurred(DatabaseDefect.LOST_WRITE)
            && truth.hasFailure(
                failure ->
                    truth.disturbsCoordinator(failure)
                        && failure.startMillis() > startMillis
                        && failure.startMillis() < endMillis);
    return isRepeated ? run.configuration.timeouts().resolveReread().toMillis() : 0;
  }

  private long computeReplacementDelayMillis() {
    return run.configuration.timeouts().recorderMajority().toMillis()
        - 2 * truth.agentTimeoutMillis;
  }

  /** Returns whether nothing in the cluster itself needs one of the long timeouts. */
  private boolean isPrompt(SimulatedDatabase database) {
    return (!database.hasDefectOccurred()
            || database.defect == DatabaseDefect.LOST_WRITE
            || database.defect == DatabaseDefect.ANOMALY)
        && database.lagMillis + database.recoveryMillis + database.publishDelayMillis <= 2_500
        && !database.alsoStalls
        && !truth.losesHalfOfNodes(database)
        && !database.hasUnreadableKey()
        && database.cutOffMachine == null
        && (!truth.healed
            || (database.hasMarker()
                && !truth
                    .streamNodes(database)
                    .anyMatch(node -> truth.hasLostDisk(node.machine()))));
  }

  /**
   * Each failure may cost the time to notice it, and to start its processes elsewhere. One that
   * nothing can make up for may also cost its own duration.
   *
   * @param clusters those whose nodes the step needs
   */
  private void requireDuration(
      Step step,
      long startMillis,
      long endMillis,
      long limitMillis,
      List<SimulatedDatabase> clusters) {
    long detectionMillis = truth.agentTimeoutMillis + ReferenceModel.DETECTION_MILLIS;
    long delayMillis =
        detectionMillis
            * truth.schedule.stream()
                .filter(fault -> fault.specification().role() != TargetRole.DATABASE)
                .count();
    for (InjectedFailure failure : truth.failures) {
      long delayEndMillis =
          (isAwaited(failure, clusters) && !isBypassed(failure, step, startMillis, clusters))
                  || (step == Step.START
                      && clusters.stream()
                          .anyMatch(database -> takesHalfOfNodes(failure, database)))
              ? truth.getEndMillis(failure)
              : failure.startMillis();
      if (delaysRecorderReplacement(failure)) {
        delayEndMillis =
            Math.max(delayEndMillis, failure.startMillis() + computeReplacementDelayMillis());
      }
      if (hasSuccessor(failure)) {
        delayEndMillis = Math.min(delayEndMillis, failure.startMillis() + TAKEOVER_MILLIS);
      }
      if (step == Step.VERDICT && hidesReplaceableAgent(failure)) {
        delayEndMillis =
            Math.min(
                delayEndMillis,
                Math.max(startMillis, failure.startMillis()) + computeFinalWaitMillis());
      }
      if (failure.startMillis() < endMillis && delayEndMillis > startMillis - detectionMillis) {
        delayMillis +=
            detectionMillis
                + Math.max(
                    0,
                    Math.min(endMillis, delayEndMillis)
                        - Math.max(startMillis, failure.startMillis()));
      }
      long repairMillis = truth.getEndMillis(failure);
      if (isAwaited(failure, clusters)
          && repairMillis > Math.max(startMillis, delayEndMillis)
          && repairMillis < endMillis) {
        // The step may have waited until the repair, or may start again for the returned nodes.
        delayMillis += Math.min(detectionMillis, repairMillis - failure.startMillis());
      }
      if (failure.victim() == Victim.STANDBY) {
        // The run needs its standby only while it has no other coordinator.
        delayMillis +=
            truth.observer.coordinated.measureLongestMillis(
                Math.max(startMillis, failure.startMillis()),
                Math.min(endMillis, truth.getEndMillis(failure)),
                false);
      }
    }
    require(
        endMillis - startMillis <= limitMillis + delayMillis,
        "step %s takes %d ms",
        step,
        endMillis - startMillis);
  }

  /** Returns whether a step that needs the nodes of {@code clusters} may wait for its repair. */
  private boolean isAwaited(InjectedFailure failure, List<SimulatedDatabase> clusters) {
    boolean isLoss =
        failure.silencesMachine()
            && failure.durationMillis() == FailureInjector.PERMANENT
            && !truth.disturbsCoordinator(failure);
    boolean hitsOtherNodes =
        failure.machine().roles.equals(List.of(Role.NODE))
            && failure.kind() != FailureKind.FULL_DISK
            && failure.kind() != FailureKind.LOW_SPACE
            && clusters.stream()
                .flatMap(truth::streamNodes)
                .noneMatch(node -> node.machine().equals(failure.machine()));
    boolean isReplaced =
        failure.victim() == Victim.STANDBY
            || (failure.victim() == Victim.WORKER && !cutsOffAllWorkers(failure))
            || (failure.victim() == Victim.RECORDER && !overlapsOtherRecorderFailure(failure))
            || (failure.victim() == Victim.CHECKER
                && run.fleet.layout != SimulatedFleet.Layout.LOCAL);
    return !isLoss && !hitsOtherNodes && !isReplaced;
  }

  /** Returns whether {@code step} must go on without the agent that {@code failure} hides. */
  private boolean isBypassed(
      InjectedFailure failure, Step step, long startMillis, List<SimulatedDatabase> clusters) {
    SimulatedMachine machine = failure.machine();
    if (!hidesReplaceableAgent(failure)) {
      return false;
    }
    List<ReferenceModel.Node> nodes =
        clusters.stream()
            .flatMap(truth::streamNodes)
            .filter(node -> failure.hidesAgent(node.machine()))
            .toList();
    return switch (step) {
      case START ->
          !machine.roles.contains(Role.RECORDER) && (failure.silencesMachine() || nodes.isEmpty());
      case WORKLOAD -> true;
      case SWEEP ->
          failure.silencesMachine()
              || nodes.stream()
                  .allMatch(
                      node ->
                          canCheckWithoutAgent(node, startMillis)
                              && truth
                                  .getSamples(node)
                                  .ready()
                                  .containsAll(
                                      startMillis,
                                      truth.observer.sweptMillisByCluster.getOrDefault(
                                          node.database().clusterIndex, startMillis)));
      case VERDICT ->
          failure.silencesMachine()
              || (nodes.isEmpty()
                  && truth.log.getFaults().stream()
                      .noneMatch(fault -> fault.agents().contains(machine.name)));
    };
  }

  /** Without a pinned read, a node must be ready, which its agent has to confirm once. */
  private boolean canCheckWithoutAgent(ReferenceModel.Node node, long timeMillis) {
    long elapsedMillis = timeMillis - run.getStartMillis(RunPhase.RUNNING);
    return (node.database().pinsReads && !node.database().isUnreadable(node.index()))
        || truth.log.getNodeTimeline().listIntervals(node.name()).stream()
            .anyMatch(
                interval ->
                    interval.state() == NodeState.UP && interval.startMillis() <= elapsedMillis);
  }

  /** Only the loss of most nodes ends a cluster's start, because some databases run with half. */
  private boolean takesHalfOfNodes(InjectedFailure failure, SimulatedDatabase database) {
    return truth.streamNodes(database).anyMatch(node -> failure.hidesAgent(node.machine()))
        && 2
                * truth
                    .streamNodes(database)
                    .filter(
                        node ->
                            truth.hasFailure(
                                0,
                                run.getStartMillis(RunPhase.RUNNING),
                                other -> other.isLong() && other.hidesAgent(node.machine())))
                    .count()
            == database.nodeCount;
  }

  /**
   * While a rebooted peer may have an old disk, a lost recorder is not replaced at once. A peer
   * that has lost power together with the coordinator is down until the takeover.
   */
  private boolean delaysRecorderReplacement(InjectedFailure failure) {
    return failure.isLong()
        && truth.hitsRecorder(failure)
        && truth.hasFailure(
            other ->
                !other.machine().equals(failure.machine())
                    && other.cutsPower()
                    && truth.hitsRecorder(other)
                    && other.startMillis() <= truth.getEndMillis(failure)
                    && failure.startMillis()
                        <= Math.max(
                                truth.getEndMillis(other),
                                other.startMillis()
                                    + (truth.disturbsCoordinator(other) ? TAKEOVER_MILLIS : 0))
                            + ReferenceModel.DETECTION_MILLIS);
  }

  /** Returns whether {@code failure} takes one coordinator's machine, and the other must go on. */
  private boolean hasSuccessor(InjectedFailure failure) {
    return failure.silencesMachine()
        && truth.disturbsCoordinator(failure)
        && run.fleet.coordinatorMachines.size() > 1
        && truth.isTolerated(failure)
        && !lacksSubstitute(failure)
        && !truth.hasFailure(
            other ->
                !other.equals(failure)
                    && (truth.disturbsCoordinator(other) || other.victim() == Victim.STANDBY));
  }

  private boolean hidesReplaceableAgent(InjectedFailure failure) {
    return failure.hidesAgent(failure.machine())
        && !truth.disturbsCoordinator(failure)
        && !lacksSubstitute(failure);
  }

  /** Returns how long the last heals, the final stop and the logs wait for an absent agent. */
  private long computeFinalWaitMillis() {
    return run.configuration.timeouts().heal().toMillis()
        + (truth.agentTimeoutMillis + 15_000)
        + (2 * truth.agentTimeoutMillis + 30_000);
  }

  /** Returns whether no other machine may be able to take a role of the failed one. */
  private boolean lacksSubstitute(InjectedFailure failure) {
    return run.fleet.layout == SimulatedFleet.Layout.LOCAL
        || truth.coincidesWithRecorderFault(failure)
        || (truth.hitsRecorder(failure) && !hasSpare() && overlapsOtherRecorderFailure(failure))
        || truth.hasFailure(
            failure.startMillis(),
            truth.getEndMillis(failure),
            other ->
                other.isLong()
                    && !other.machine().equals(failure.machine())
                    && (truth.hitsRecorder(other)
                        || other.hidesAgent(other.machine())
                        || other.kind() == FailureKind.REFUSAL
                        || other.victim() == Victim.WORKER)
                    && sharesRole(other.machine(), failure.machine()));
  }

  private boolean hasSpare() {
    return run.fleet.machines.stream()
            .filter(machine -> machine.roles.contains(Role.RECORDER))
            .count()
        > run.configuration.recording().recorderCount();
  }

  /** Returns whether both have nodes of one cluster, or another role in common. */
  private boolean sharesRole(SimulatedMachine first, SimulatedMachine second) {
    return first.roles.stream().anyMatch(role -> role != Role.NODE && second.roles.contains(role))
        || run.databases.stream()
            .anyMatch(
                database ->
                    truth
                        .streamNodes(database)
                        .map(ReferenceModel.Node::machine)
                        .toList()
                        .containsAll(List.of(first, second)));
  }

  private boolean cutsOffAllWorkers(InjectedFailure failure) {
    return failure.kind() == FailureKind.PARTITION
        && truth.listWorkerMachines(failure.startMillis(), truth.getEndMillis(failure)).isEmpty();
  }

  /**
   * Without a majority, no recorder is replaced. A recorder that was killed is active only once it
   * has restarted and caught up, for which it needs the others unless a spare exists.
   */
  private boolean overlapsOtherRecorderFailure(InjectedFailure failure) {
    return truth.hasFailure(
        failure.startMillis() - ReferenceModel.DETECTION_MILLIS,
        truth.getEndMillis(failure),
        other ->
            !other.equals(failure)
                && (truth.getEndMillis(other) >= failure.startMillis()
                    || (!hasSpare()
                        && (other.kind() == FailureKind.CRASH || other.cutsPower())
                        && !other.machine().equals(failure.machine())))
                && (other.victim() == Victim.RECORDER
                    || (other.silencesMachine() && other.machine().roles.contains(Role.RECORDER))));
  }
}
