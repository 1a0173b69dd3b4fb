package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.FaultType;
import io.isoproof.api.ReadPattern;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.CheckOutcome;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.state.RunManifest;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.KeyDistribution;
import io.isoproof.workload.shape.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One run on a simulated fleet, with what really happened in it. It checks P4 at each effect, at
 * each record of a heal, and when results are written.
 */
final class SimulatedRun {
  static final FixedShape SHAPE =
      FixedShape.createCustom(1, 2, 0.7, 4, KeyDistribution.UNIFORM, 0, 4);

  /** Exceeds the sum of the timeouts that one run can reach. */
  private static final long TIME_LIMIT_MILLIS = 15 * 60_000;

  /** The settings of a test file that most simulated tests leave at their defaults. */
  record TestOptions(
      boolean durability,
      boolean sweepAllNodes,
      boolean failFast,
      HealthSection health,
      Integer maxLostCount) {
    static final TestOptions DEFAULT =
        new TestOptions(true, true, false, HealthSection.DEFAULT, null);
  }

  final Simulator simulator;
  final SimulatedFleet fleet;
  final String runId;
  final TestConfiguration configuration;
  final SimulatedRecorders recorders;
  final List<SimulatedDatabase> databases;

  /** The last cluster. */
  final SimulatedDatabase database;

  final SimulatedHistory history;

  /** Every outcome that a coordinator or a standby has printed. */
  final List<RunOutcome> outcomes = new ArrayList<>();

  /** Every outcome that a checker has decided. */
  final List<RunOutcome.Kind> decidedKinds = new ArrayList<>();

  final RunObserver observer;

  /** The worker streams that the recorders refuse before the seal. */
  final Set<Integer> closedStreamIds = new HashSet<>();

  /** When each fault first had an effect. */
  final Map<Long, Long> effectMillisByFaultId = new TreeMap<>();

  /** The machines on which a fault was in effect when the last results were written. */
  List<SimulatedMachine> machinesWithFinalEffects = List.of();

  /** About how many retired keys the sweep records as lists, without digests. */
  int recentKeyCount = SimulatedWorker.MAX_KEY_COUNT;

  /** Whether the sweep counts as large enough for a reader beside each node. */
  boolean usesReaders;

  /** How many incomplete keys of a cluster a checker lists at once. */
  int pageKeyCount = SimulatedWorker.MAX_KEY_COUNT;

  /** Whether a successor resumed the plan where it had been left, so that it ends later. */
  boolean hasClockPaused;

  /** Whether a heal started a recorder at a location from which it had been moved. */
  boolean hasHealStartedReplacedRecorder;

  /** Whether a majority of the recorders was active when a heal began. */
  boolean hadRecorderMajorityAtHeal;

  /** For how long the worker process that was started last is to catch up. */
  long lastStartLagMillis;

  /** By how much the successors have delayed the plan in total. */
  long clockPauseMillis;

  private final NavigableMap<Long, Long> clockPauseMillisByTime = new TreeMap<>(Map.of(0L, 0L));

  /** The workers' statuses count each committed append of the workload this many times. */
  int transactionWeight = SimulatedWorker.TRANSACTIONS_PER_TICK;

  /** Whether the plugin declares log lines that show a crash. */
  boolean hasCrashPatterns;

  RestartExit restartExit = RestartExit.NONE;

  /** Whether every agent finds that its firewall rules cut nothing. */
  boolean failsPartitions;

  final List<FaultType> customFaultTypes = new ArrayList<>();

  /** The machine of each checker that was started, in order. */
  final List<SimulatedMachine> checkerMachines = new ArrayList<>();

  Map<String, Long> millisByVerdictPhase = Map.of();

  /** Whether a task of reads takes a random, unbounded number of a worker's ticks, or one. */
  boolean delaysReads = true;

  /** How late a tick of a coordinator's event loop may end. */
  int maxTickDelayMillis = 300;

  /** How long one worker process takes to read all keys of a cluster. */
  int sweepReadMillis;

  /** How long a task with older keys takes at least. */
  int olderReadMillis;

  /** How long the next probe's transaction takes. Neither a stop nor another task ends it. */
  int nextProbeMillis;

  /** Runs before a worker process handles a request. */
  BiConsumer<SimulatedWorker, WorkerRequest> beforeWorkerRequest = (_, _) -> {};

  /** How long a checker takes to answer a query. */
  int queryMillis;

  /** How long a successor takes to read its predecessors' log. */
  int logReadMillis;

  /** Whether a checker with gaps is always the first to list keys. */
  boolean delaysGaplessListings;

  private final List<SimulatedRunDirectory> directories = new ArrayList<>();
  private final List<SimulatedSupervisor> supervisors = new ArrayList<>();
  private final NavigableMap<RunPhase, List<Runnable>> actionsByPhase = new TreeMap<>();
  private final Set<Integer> streamIds = new HashSet<>();
  private final Map<RunPhase, Long> startMillisByPhase = new EnumMap<>(RunPhase.class);
  private RunPhase phase = RunPhase.STARTING;
  private boolean hasStartedWorker;

  /** Starts a run in which only the last cluster has {@code defect}. */
  SimulatedRun(SimulatedFleet fleet, TestConfiguration configuration, DatabaseDefect defect) {
    this(
        fleet,
        configuration,
        Stream.concat(
                Collections.nCopies(
                    configuration.database().countClusters() - 1, DatabaseDefect.NONE)
                    .stream(),
                Stream.of(defect))
            .toList());
  }

  /** Starts the coordinator and any standby. {@code defects} has one element for each cluster. */
  SimulatedRun(
      SimulatedFleet fleet, TestConfiguration configuration, List<DatabaseDefect> defects) {
    this.fleet = fleet;
    this.configuration = configuration;
    simulator = fleet.simulator;

    runId = "run_" + (fleet.runsById.size() + 1);
    history = new SimulatedHistory(this);
    recorders = new SimulatedRecorders(configuration.recording().recorderCount(), history);
    databases =
        IntStream.range(0, defects.size())
            .mapToObj(index -> new SimulatedDatabase(this, index, defects.get(index)))
            .toList();
    database = databases.getLast();

    observer = new RunObserver(this);
    fleet.runsById.put(runId, this);
    int agentCount =
        (int) fleet.machines.stream().filter(machine -> !machine.roles.isEmpty()).count();
    LocalSettings.FleetSection section =
        fleet.layout == SimulatedFleet.Layout.LOCAL
            ? null
            : new LocalSettings.FleetSection(
                fleet.coordinatorMachines.stream().map(machine -> machine.name).toList(),
                null,
                agentCount,
                Duration.ofSeconds(60));
    LocalSettings settings =
        new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, section, 0);
    for (SimulatedMachine machine : fleet.coordinatorMachines) {
      directories.add(
          new SimulatedRunDirectory(
              machine,
              new RunManifest(
                  runId,
                  configuration,
                  settings,
                  section == null ? null : machine.name,
                  null,
                  !directories.isEmpty())));
      supervisors.add(new SimulatedSupervisor(this, directories.getLast()));
    }
  }

  /** Returns a test of three nodes and three recorders, with short timeouts. */
  static TestConfiguration createConfiguration(
      long seed, int durationSeconds, int workerProcessCount, ScheduleOptions faults) {
    return createConfiguration(seed, durationSeconds, workerProcessCount, faults, 1);
  }

  static TestConfiguration createConfiguration(
      long seed,
      int durationSeconds,
      int workerProcessCount,
      ScheduleOptions faults,
      int clusterCount) {
    return createConfiguration(
        seed, durationSeconds, workerProcessCount, faults, clusterCount, TestOptions.DEFAULT);
  }

  static TestConfiguration createConfiguration(
      long seed,
      int durationSeconds,
      int workerProcessCount,
      ScheduleOptions faults,
      int clusterCount,
      TestOptions options) {
    return createConfiguration(
        seed,
        durationSeconds,
        workerProcessCount,
        faults,
        clusterCount,
        options,
        SimulatedDatabase.NODE_COUNT);
  }

  static TestConfiguration createConfiguration(
      long seed,
      int durationSeconds,
      int workerProcessCount,
      ScheduleOptions faults,
      int clusterCount,
      TestOptions options,
      int nodeCount) {
    return new TestConfiguration(
        "simulation",
        Duration.ofSeconds(durationSeconds),
        seed,
        List.of(ConsistencyModel.SNAPSHOT_ISOLATION),
        options.durability(),
        options.sweepAllNodes(),
        options.failFast(),
        new TestConfiguration.DatabaseSection(
            "simulated",
            nodeCount,
            List.of(),
            0,
            Map.of(),
            false,
            Collections.nCopies(clusterCount, Map.of())),
        new TestConfiguration.WorkloadSection(
            8 * clusterCount,
            workerProcessCount,
            100,
            new WorkloadOptions(List.of(SHAPE), 0, 2_000)),
        new TestConfiguration.RecordingSection(3, Long.MAX_VALUE, 0),
        faults,
        new TestConfiguration.Timeouts(
            /* startup= */ Duration.ofSeconds(90),
            /* recorderMajority= */ Duration.ofSeconds(45),
            /* agent= */ Duration.ofSeconds(6),
            /* heal= */ Duration.ofSeconds(20),
            /* recovery= */ Duration.ofSeconds(60),
            /* settle= */ Duration.ofMillis(500),
            /* sweep= */ Duration.ofSeconds(90),
            /* reread= */ Duration.ofSeconds(3),
            /* check= */ Duration.ofSeconds(120)),
        options.health(),
        options.maxLostCount());
  }

  boolean readsEveryKeyOnEveryNode() {
    return configuration.sweepAllNodes() || recentKeyCount == SimulatedWorker.MAX_KEY_COUNT;
  }

  SimulatedDatabase getDatabase(String nodeName) {
    return nodeName.startsWith("n")
        ? database
        : databases.get(Integer.parseInt(nodeName.substring(1, nodeName.indexOf('n'))) - 1);
  }

  String getNodeName(SimulatedDatabase cluster, int nodeIndex) {
    return (databases.size() == 1 ? "" : "c" + (cluster.clusterIndex + 1)) + "n" + (nodeIndex + 1);
  }

  RunPhase getPhase() {
    return phase;
  }

  boolean hasWorkloadStarted() {
    return hasStartedPhase(RunPhase.RUNNING);
  }

  boolean hasStartedPhase(RunPhase candidate) {
    return startMillisByPhase.containsKey(candidate);
  }

  long getStartMillis(RunPhase startedPhase) {
    return startMillisByPhase.get(startedPhase);
  }

  RunLog readLog() {
    return new RunLog(recorders.getRecords());
  }

  /** Does what {@code isoproof check} does. */
  CheckOutcome checkStoredHistory() {
    return CheckOutcome.decideOutcome(
        history.checkHistory(),
        new RunLog(
            Stream.<ControlRecord>concat(
                    recorders.getRecords().stream(), history.activities.stream())
                .toList()));
  }

  SimulatedRunHost getHost(SimulatedMachine machine) {
    return machine.runHostsById.get(runId);
  }

  Stream<SimulatedRunHost> streamHosts() {
    return fleet.machines.stream().map(this::getHost).filter(Objects::nonNull);
  }

  /**
   * Runs {@code action} {@code delayMillis} after the run has reached or skipped {@code trigger}.
   */
  void scheduleInPhase(RunPhase trigger, long delayMillis, Runnable action) {
    actionsByPhase
        .computeIfAbsent(trigger, _ -> new ArrayList<>())
        .add(() -> simulator.scheduleAction(delayMillis, action));
    observePhase(phase);
  }

  /** Does what {@code isoproof stop} does. */
  void requestStop() {
    directories.getFirst().stopRequested = true;
  }

  boolean isStoppedByUser() {
    return directories.getFirst().stopRequested
        || (configuration.failFast()
            && databases.stream().anyMatch(SimulatedDatabase::isAbortedValueRead));
  }

  boolean isActive() {
    return supervisors.stream()
        .anyMatch(supervisor -> supervisor.isAlive() && !supervisor.machine.hung);
  }

  /** Waits until every supervisor has exited, is dead or is on a hung machine. */
  void awaitEnd() {
    long deadlineMillis =
        simulator.getNowMillis() + configuration.duration().toMillis() + TIME_LIMIT_MILLIS;
    while (isActive()) {
      assertThat(simulator.getNowMillis() < deadlineMillis)
          .as("the run ends in bounded time")
          .isTrue();
      simulator.sleepMillis(1_000);
    }
  }

  /** Returns the outcome in the run directories, preferring one that needs no heal. */
  Optional<RunOutcome> findOutcome() {
    return directories.stream()
        .map(directory -> directory.outcome)
        .filter(Objects::nonNull)
        .min(Comparator.comparing(RunOutcome::needsHeal));
  }

  boolean needsHeal() {
    return directories.getFirst().manifest.placement() != null
        && findOutcome().map(RunOutcome::needsHeal).orElse(true);
  }

  /** Does what {@code isoproof heal} does to an unfinished run, and returns whether it was one. */
  boolean healRun() {
    if (!needsHeal()) {
      return false;
    }
    SimulatedRunDirectory directory = directories.getFirst();
    if (!recorders.areWorkerStreamsClosed()) {
      observer.attemptStartMillis = simulator.getNowMillis();
    }
    simulator.addTrace("isoproof heal");
    int previousStartCount = recorders.replacedRecorderStartCount;
    hadRecorderMajorityAtHeal = recorders.hasActiveMajority();
    directory.finishRequested = true;
    supervisors.add(new SimulatedSupervisor(this, directory));
    awaitEnd();
    assertThat(directory.outcome).as("the outcome after heal").isNotNull();
    hasHealStartedReplacedRecorder = recorders.replacedRecorderStartCount > previousStartCount;
    return true;
  }

  void observePhase(RunPhase newPhase) {
    phase = Collections.max(List.of(phase, newPhase));
    startMillisByPhase.putIfAbsent(newPhase, simulator.getNowMillis());
    Map<RunPhase, List<Runnable>> dueActions = actionsByPhase.headMap(phase, true);
    dueActions.values().forEach(actions -> actions.forEach(Runnable::run));
    dueActions.clear();
  }

  /** Receives each control record when a majority has it. */
  void observeRecord(ControlRecord record) {
    if (record instanceof ControlRecord.PhaseStarted start) {
      observePhase(start.phase());
    } else if (record instanceof FaultRecord fault && fault.state() == FaultState.HEALED) {
      assertThat(listEffectiveFaultIds())
          .as("P4: the faults in effect when one is logged as healed")
          .doesNotContain((long) fault.id());
    }
    observer.observeRecord(record);
  }

  /** A coordinator that fails before it starts a worker delays the whole plan. */
  void observeWorkerStart(long originMillis) {
    if (!hasStartedWorker) {
      startMillisByPhase.put(RunPhase.RUNNING, originMillis);
    }
    hasStartedWorker = true;
    clockPauseMillis =
        Math.max(clockPauseMillis, Math.abs(originMillis - getStartMillis(RunPhase.RUNNING)));
    hasClockPaused = clockPauseMillis > 1_000;
    if (hasClockPaused) {
      clockPauseMillisByTime.put(simulator.getNowMillis(), clockPauseMillis);
    }
  }

  /** Returns by how much the successors had delayed the plan until {@code timeMillis}. */
  long getClockPauseMillis(long timeMillis) {
    return clockPauseMillisByTime.floorEntry(timeMillis).getValue();
  }

  void observeEffect(long faultId, SimulatedMachine machine) {
    FaultRecord logged =
        (FaultRecord)
            recorders.getRecords().reversed().stream()
                .filter(record -> record instanceof FaultRecord fault && fault.id() == faultId)
                .findFirst()
                .orElse(null);
    if (logged == null
        || logged.state() == FaultState.HEALED
        || !logged.agents().contains(machine.name)) {
      throw new AssertionError(
          "P4: fault %d takes effect on %s, but the log has %s"
              .formatted(faultId, machine, logged));
    }
    effectMillisByFaultId.putIfAbsent(faultId, simulator.getNowMillis());
  }

  void observeResults(RunLog log, RunOutcome.Kind kind) {
    assertThat(log.getStuckFaults().stream().map(fault -> (long) fault.id()).toList())
        .as("P4: the faults reported as stuck")
        .containsAll(listEffectiveFaultIds());
    decidedKinds.add(kind);
    machinesWithFinalEffects =
        fleet.machines.stream()
            .filter(
                machine ->
                    getHost(machine) != null && !getHost(machine).listEffectiveFaultIds().isEmpty())
            .toList();
    observePhase(RunPhase.FINISHED);
  }

  void observeStream(int streamId) {
    assertThat(streamIds.add(streamId)).as("stream %d has one writer", streamId).isTrue();
  }

  void observeTransaction(SimulatedDatabase cluster, boolean committed) {
    if (!hasWorkloadStarted()) {
      throw new AssertionError("the workload runs before its start is logged");
    }
    observer.observeTransaction(cluster, committed);
  }

  List<Long> listEffectiveFaultIds() {
    return streamHosts().flatMap(host -> host.listEffectiveFaultIds().stream()).toList();
  }

  /** Returns the first cluster's key with {@code index}; see {@link #findKeyIndex}. */
  static long getKey(int index) {
    return KeyRanges.getFirstKeyOfKeySpace(0)
        + index % SHAPE.liveKeyCount() * KeyRanges.KEYS_PER_LANE
        + index / SHAPE.liveKeyCount();
  }

  /**
   * Numbers the keys of {@link #SHAPE}, which has a lane for each slot, in the order of creation.
   */
  static long findKeyIndex(long key) {
    long offset = key % KeyRanges.KEYS_PER_CLUSTER - KeyRanges.getFirstKeyOfKeySpace(0);
    return KeyRanges.findKeySpace(key) == 0
        ? offset % KeyRanges.KEYS_PER_LANE * SHAPE.liveKeyCount() + offset / KeyRanges.KEYS_PER_LANE
        : Long.MAX_VALUE;
  }

  static TestConfiguration replaceShapes(TestConfiguration base, List<Shape> shapes) {
    TestConfiguration.WorkloadSection workload = base.workload();
    return new TestConfiguration(
        base.name(),
        base.duration(),
        base.seed(),
        base.consistencyModels(),
        base.durability(),
        base.sweepAllNodes(),
        base.failFast(),
        base.database(),
        new TestConfiguration.WorkloadSection(
            workload.workerCount(),
            workload.processCount(),
            workload.rate(),
            new WorkloadOptions(
                shapes,
                workload.options().lookahead(),
                workload.options().timeoutMillis(),
                Set.of(ReadPattern.values()))),
        base.recording(),
        base.faults(),
        base.timeouts(),
        base.health(),
        base.maxLostCount());
  }
}
