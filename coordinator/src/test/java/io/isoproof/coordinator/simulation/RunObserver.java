package io.isoproof.coordinator.simulation;

import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunPhase;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Samples the true state of a run's machines and clusters at each tick. */
final class RunObserver {
  /**
   * When a machine answered no other, when it did not answer two others, and when its agent could
   * not report to a coordinator.
   *
   * @param healBlocked when its agent was away, failed to undo faults, or could not log the heal of
   *     a fault that it may not have refused to this coordinator
   */
  record MachineSamples(
      TickSet silent, TickSet unreachable, TickSet agentAway, TickSet healBlocked) {}

  /**
   * When a node's process existed and was not suspended, could serve a client, and also had a
   * quorum.
   */
  record NodeSamples(TickSet running, TickSet serving, TickSet ready) {}

  /**
   * When a cluster had a majority, got the workload's transactions, and committed them.
   *
   * @param planCommits the plan's times of those commits, on their workers' and the coordinator's
   *     clocks
   * @param sweepWithoutRoute when a task of the sweep ran on a machine without a route to an online
   *     node machine, and no reporting agent of another machine had a worker process of the cluster
   */
  record ClusterSamples(
      TickSet quorum,
      TickSet load,
      TickSet commits,
      TickSet planCommits,
      TickSet sweepWithoutRoute,
      List<NodeSamples> nodes) {}

  /** When the start of the workload was logged, or -1. */
  long workloadStartMillis = -1;

  /** When the workload's last phase ended, or -1. */
  long workloadEndMillis = -1;

  /** When the last attempt to end the run began: the workload's end, or the start of a heal. */
  long attemptStartMillis;

  /** When the run's log got its last record. */
  long logEndMillis;

  /** When the log got its last record before the seal began. No node is observed after that. */
  long observationEndMillis;

  /** When the seal that closed the worker streams was requested. Earlier records can be pending. */
  long sealRequestMillis = Long.MAX_VALUE;

  /** Whether the latest coordinator started after the final stop, and so repeats no sweep. */
  boolean isFinalStopInherited;

  long firstRecordMillis = -1;

  /** When each cluster first finished its sweep. */
  final Map<Integer, Long> firstSweptMillisByCluster = new HashMap<>();

  /** When the coordinator had fetched the results, and added the time to the verdict. */
  long resultsMillis;

  /** The queries whose answers were cut to {@link SimulatedRun#pageKeyCount} keys. */
  final Set<Long> truncatedQueryIds = new HashSet<>();

  /** When a coordinator had opened its port, ran, and was not cut off. */
  final TickSet coordinated = new TickSet();

  /** How many requests to stop have reached a worker process after a task of the sweep. */
  int lateStopCount;

  /** The faults that were logged as healed when a finished sweep could no longer be repeated. */
  final Set<Integer> lateHealIds = new HashSet<>();

  final Set<Integer> clustersWithLoggedConfirmation = new HashSet<>();

  /** When each cluster's last result was first logged. A successor logs a copy of it. */
  final Map<Integer, Long> sweptMillisByCluster = new HashMap<>();

  /** The plan's times at which each worker process committed, on its own clock. */
  final Map<SimulatedWorker, TickSet> planCommitsByWorker = new HashMap<>();

  /**
   * When each fault last took effect on a machine that it had not given up as lost. A fault that
   * suspends processes is complete once it is logged as effective.
   */
  final Map<Long, Long> lastEffectMillisByFaultId = new HashMap<>();

  /** When each skip of a fault was first logged. */
  final Map<Integer, Long> skipMillisByFaultId = new HashMap<>();

  private final Map<SimulatedDatabase, Long> commitCountsByCluster = new HashMap<>();

  private final SimulatedRun run;
  private final Map<SimulatedMachine, MachineSamples> samplesByMachine = new HashMap<>();
  private final List<ClusterSamples> clusters;
  private final Set<Long> confirmedFaultIds = new HashSet<>();
  private final Set<Integer> sweptClusters = new HashSet<>();
  private final Set<ClusterSwept> loggedSweeps = new HashSet<>();
  private final Map<Integer, Collection<String>> stuckNodesByFaultId = new HashMap<>();
  private boolean hasFinalStopStarted;
  private boolean stopped;

  RunObserver(SimulatedRun run) {
    this.run = run;
    clusters = run.databases.stream().map(RunObserver::createClusterSamples).toList();
    run.simulator.scheduleAction(0, this::sampleState);
  }

  private static ClusterSamples createClusterSamples(SimulatedDatabase database) {
    return new ClusterSamples(
        new TickSet(),
        new TickSet(),
        new TickSet(),
        new TickSet(),
        new TickSet(),
        Stream.generate(() -> new NodeSamples(new TickSet(), new TickSet(), new TickSet()))
            .limit(database.nodeCount)
            .toList());
  }

  MachineSamples getSamples(SimulatedMachine machine) {
    return samplesByMachine.computeIfAbsent(
        machine,
        _ -> new MachineSamples(new TickSet(), new TickSet(), new TickSet(), new TickSet()));
  }

  ClusterSamples getSamples(SimulatedDatabase database) {
    return clusters.get(database.clusterIndex);
  }

  void observeTransaction(SimulatedDatabase database, boolean committed) {
    commitCountsByCluster.merge(database, committed ? 1L : 0L, Long::sum);
    getSamples(database).load().addSample(run.simulator.getNowMillis(), true);
    getSamples(database).commits().addSample(run.simulator.getNowMillis(), committed);
  }

  void observeEffect(long faultId, SimulatedMachine machine) {
    run.observeEffect(faultId, machine);
    if (!confirmedFaultIds.contains(faultId)) {
      lastEffectMillisByFaultId.put(faultId, run.simulator.getNowMillis());
    }
  }

  /** Takes a commit's time on the clock of its worker, which a pause of the plan does not stop. */
  void observePlanCommit(SimulatedWorker worker, long workloadMillis) {
    planCommitsByWorker.computeIfAbsent(worker, _ -> new TickSet()).addSample(workloadMillis, true);

    TickSet commits = getSamples(worker.database).planCommits();
    commits.addSample(workloadMillis, true);
    commits.addSample(
        run.simulator.getNowMillis() - run.getStartMillis(RunPhase.RUNNING) - run.clockPauseMillis,
        true);
  }

  void observeSweepAttempt(SimulatedWorker worker) {
    long nowMillis = run.simulator.getNowMillis();
    boolean lacksRoute =
        IntStream.range(0, worker.database.nodeCount)
            .mapToObj(worker.database::getNode)
            .anyMatch(
                node ->
                    node != null
                        && node.machine.isOnline()
                        && worker.machine.isOnline()
                        && !worker.machine.hasRoute(node.machine));
    getSamples(worker.database)
        .sweepWithoutRoute()
        .addSample(
            nowMillis,
            lacksRoute
                && run.fleet.listProcesses(SimulatedWorker.class).stream()
                    .filter(other -> other.database.equals(worker.database))
                    .filter(other -> !other.machine.equals(worker.machine))
                    .allMatch(
                        other ->
                            getSamples(other.machine)
                                .agentAway()
                                .containsAny(nowMillis - SimulatedFleet.TICK_MILLIS, nowMillis)));
  }

  long countCommits(SimulatedDatabase database) {
    return commitCountsByCluster.getOrDefault(database, 0L);
  }

  void observeRecord(ControlRecord record) {
    logEndMillis = run.simulator.getNowMillis();
    if (!run.recorders.areWorkerStreamsClosed()) {
      observationEndMillis = logEndMillis;
    }
    firstRecordMillis = firstRecordMillis < 0 ? logEndMillis : firstRecordMillis;
    hasFinalStopStarted |= record instanceof ControlRecord.FinalStopStarted;
    isFinalStopInherited |=
        hasFinalStopStarted && record instanceof ControlRecord.CoordinatorStarted;
    if (record instanceof FaultRecord fault
        && endsOnSomeNode(fault)
        && sweptClusters.contains(fault.specification().computeClusterIndex())
        && (hasFinalStopStarted || run.recorders.areWorkerStreamsClosed() || !hasFinalStop())) {
      lateHealIds.add(fault.id());
    }
    if (record instanceof FaultRecord fault
        && fault.effective()
        && (fault.specification().effect().haltsTargets()
            || fault.stuckParts().stream().anyMatch(FaultRecord.StuckPart::lost))) {
      confirmedFaultIds.add((long) fault.id());
    }
    if (record instanceof FaultSkipped skip) {
      skipMillisByFaultId.putIfAbsent(skip.faultId(), logEndMillis);
    }
    if (record instanceof ClusterSwept sweep) {
      if (loggedSweeps.add(sweep)) {
        sweptMillisByCluster.put(sweep.clusterIndex(), logEndMillis);
        run.databases
            .get(sweep.clusterIndex())
            .reads
            .recordResult(sweep.failure() == null && sweep.lostKey() != null);
      }
      if (sweep.failure() == null) {
        sweptClusters.add(sweep.clusterIndex());
        firstSweptMillisByCluster.putIfAbsent(sweep.clusterIndex(), logEndMillis);
      }
      if (sweep.revealedKey() != null) {
        clustersWithLoggedConfirmation.add(sweep.clusterIndex());
      }
    }
    if (workloadStartMillis < 0
        && record instanceof ControlRecord.PhaseStarted start
        && start.phase() == RunPhase.RUNNING) {
      workloadStartMillis = logEndMillis;
    }
    if (workloadEndMillis < 0
        && record instanceof ControlRecord.PhaseStarted start
        && start.phase().compareTo(RunPhase.RUNNING) > 0) {
      workloadEndMillis = logEndMillis;
      attemptStartMillis = logEndMillis;
    }
  }

  /** Returns whether {@code fault} is healed, or no longer stuck on one of its nodes. */
  private boolean endsOnSomeNode(FaultRecord fault) {
    Collection<String> earlierNodes = stuckNodesByFaultId.put(fault.id(), fault.listStuckNodes());
    return fault.state() == FaultState.HEALED
        || (earlierNodes != null && !fault.listStuckNodes().containsAll(earlierNodes));
  }

  private boolean hasFinalStop() {
    return run.configuration.health().nodeExits()
        || !run.configuration.health().logPatterns().isEmpty();
  }

  boolean hasFinishedSweep(int clusterIndex) {
    return sweptClusters.contains(clusterIndex);
  }

  void stopSampling() {
    stopped = true;
  }

  private int countBrokenRoutes(SimulatedMachine machine) {
    int count = 0;
    for (SimulatedMachine other : run.fleet.machines) {
      count += other.isOnline() && !other.hasRoute(machine) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether a takeover or an absence of the agent may have lost its reply to a fault. */
  private boolean mayHaveMissedRefusal(SimulatedMachine machine) {
    return run.recorders.getEpoch() > 1
        || (run.hasWorkloadStarted()
            && getSamples(machine)
                .agentAway()
                .containsAny(run.getStartMillis(RunPhase.RUNNING), run.simulator.getNowMillis()));
  }

  private void sampleState() {
    long nowMillis = run.simulator.getNowMillis();
    coordinated.addSample(
        nowMillis,
        run.fleet.listenersByMachine.values().stream()
            .anyMatch(
                coordinator ->
                    coordinator.isRunning()
                        && !coordinator.isolated
                        && coordinator.machine.isOnline()));
    for (SimulatedMachine machine : run.fleet.machines) {
      SimulatedAgent agent = machine.getAgent();
      MachineSamples samples = getSamples(machine);
      samples.silent().addSample(nowMillis, !machine.isOnline());
      samples
          .unreachable()
          .addSample(nowMillis, !machine.isOnline() || countBrokenRoutes(machine) >= 2);
      samples
          .agentAway()
          .addSample(
              nowMillis,
              agent == null
                  || !machine.isOnline()
                  || !agent.isRunning()
                  || run.fleet.listenersByMachine.values().stream().noneMatch(agent::canReach));
      samples
          .healBlocked()
          .addSample(
              nowMillis,
              machine.undoFails
                  || (machine.diskFull && mayHaveMissedRefusal(machine))
                  || samples.agentAway().containsAny(nowMillis, nowMillis));
    }
    for (SimulatedDatabase database : run.databases) {
      ClusterSamples samples = getSamples(database);
      for (int index = 0; index < database.nodeCount; index++) {
        SimulatedNode node = database.getNode(index);
        NodeSamples nodeSamples = samples.nodes().get(index);
        nodeSamples
            .running()
            .addSample(nowMillis, node != null && node.isAlive() && !node.suspended);
        nodeSamples.serving().addSample(nowMillis, node != null && node.isServing());
        boolean isReady = database.hasQuorum(index);
        nodeSamples.ready().addSample(nowMillis, isReady);
        samples.quorum().addSample(nowMillis, isReady);
      }
    }
    if (!stopped) {
      run.simulator.scheduleAction(SimulatedFleet.TICK_MILLIS, this::sampleState);
    }
  }
}
