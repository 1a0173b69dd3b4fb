package io.isoproof.run.log;

import static java.util.Objects.requireNonNullElseGet;

import io.isoproof.history.HistorySource;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord.ActivityRecorded;
import io.isoproof.run.log.ControlRecord.CoordinatorStarted;
import io.isoproof.run.log.ControlRecord.CountsRecorded;
import io.isoproof.run.log.ControlRecord.DatabaseInterrupted;
import io.isoproof.run.log.ControlRecord.LogsSearched;
import io.isoproof.run.log.ControlRecord.PhaseStarted;
import io.isoproof.run.log.ControlRecord.ProcessExited;
import io.isoproof.run.log.ControlRecord.RecorderReplaced;
import io.isoproof.run.log.ControlRecord.RereadsEnded;
import io.isoproof.run.log.ControlRecord.SweepEnded;
import io.isoproof.run.log.ControlRecord.WorkerAssigned;
import io.isoproof.run.schedule.TargetRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the control streams say about a run. Immutable after construction. */
public final class RunLog {
  /** A workload ends at most this long after its last sample. */
  private static final long MAX_UNSAMPLED_MILLIS = 2_000;

  private final List<CoordinatorStarted> coordinatorStarts = new ArrayList<>();
  private final List<PhaseStarted> phases = new ArrayList<>();
  private final List<PlanPass> endedPasses = new ArrayList<>();
  private final Map<String, String> directoriesByAgent = new HashMap<>();
  private final List<RecorderReplaced> recorderReplacements = new ArrayList<>();
  private final List<WorkerAssigned> workerAssignments = new ArrayList<>();
  private final List<CountsRecorded> counts = new ArrayList<>();
  private final List<ActivityRecorded> activities = new ArrayList<>();
  private final List<ProcessExited> processExits = new ArrayList<>();
  private final Set<List<?>> exitKeys = new HashSet<>();
  private final NodeTimeline nodeTimeline = new NodeTimeline();
  private final MachineLog machines = new MachineLog();
  private final Map<Integer, ClusterStartEnded> startsByClusterIndex = new HashMap<>();
  private final Map<Integer, Map<String, String>> serverFactsByClusterIndex = new HashMap<>();
  private final List<MetricsSample> samples = new ArrayList<>();

  private List<VolumesChecked.StuckVolume> stuckVolumes = List.of();
  private final LoggedFaults faults = new LoggedFaults();
  private final FaultTimes healTimes = new FaultTimes(FaultRecord::healedAtMillis);

  /** A record of an early end may be a successor's, with the predecessor's wall-clock time. */
  private final FaultTimes startTimes =
      new FaultTimes(
          fault ->
              fault.state() == FaultState.APPLIED
                      && fault.effective()
                      && fault.earlyEnds().isEmpty()
                  ? fault.computeStartMillis()
                  : null);

  private final SortedMap<Integer, FaultSkipped> skippedFaultsById = new TreeMap<>();
  private final Map<List<?>, LogMatched> logMatchesByKey = new LinkedHashMap<>();
  private final Map<Integer, ClusterSwept> sweepsByClusterIndex = new HashMap<>();
  private final LegacyRecords legacyRecords = new LegacyRecords(this::applyRecord);
  private ControlRecord.@Nullable DurabilityUndecided undecidedDurability;
  private @Nullable LogsRead logsRead;
  private @Nullable Long workloadStartMillis;
  private long workloadMillis;
  private long maxWorkloadMillis = Long.MAX_VALUE;
  private int workloadSampleCount;
  private boolean finalStopStarted;
  private final Set<String> lateHealedTargets = new TreeSet<>();
  private final List<AnnouncedAnomaly> announcedAnomalies = new ArrayList<>();

  /** Whether a coordinator ended the workload early, at a time that its own samples tell. */
  private boolean hasMeasuredEarlyEnd;

  /** The worker streams whose processes may have run past that end. */
  private final Set<Integer> unreachableStreamIds = new HashSet<>();

  private boolean lacksSeal;

  /** The time of the current coordinator's last sample or phase, on its own wall clock. */
  private @Nullable Long progressTimeMillis;

  /** Replays {@code records}, which are ordered by epoch and then by position in their stream. */
  public RunLog(List<? extends ControlRecord> records) {
    records.forEach(this::applyRecord);
  }

  /** Replays JSON-encoded records, which are ordered as for the constructor. */
  public static RunLog decodeRecords(List<String> records) {
    return new RunLog(records.stream().map(ControlRecord::decodeJson).toList());
  }

  /** As {@link #decodeRecords}, but faster. {@link #getSamples} has only the last of each phase. */
  public static RunLog decodeLatestState(List<String> records) {
    return decodeRecords(SupersededRecords.selectLatestRecords(records));
  }

  /** Replays a history's control streams. The log of an imported history has no run start. */
  public static RunLog readFromHistory(HistorySource history) {
    return createForHistory(history, ControlStreams.readRecords(history));
  }

  /** Replays {@code records} as the log of {@code history}, whose seal it takes into account. */
  public static RunLog createForHistory(
      HistorySource history, List<? extends ControlRecord> records) {
    RunLog log = new RunLog(records);
    log.lacksSeal = history.lacksSeal();
    return log;
  }

  /** Returns whether the run predates the floors on its faults and windows. */
  public boolean hasReleasedRules() {
    return findRunStart().filter(start -> start.rulesVersion() == 0).isPresent();
  }

  /** Returns whether the run predates {@link CountsRecorded}. */
  public boolean hasReleasedCounts() {
    return !activities.isEmpty() || !(samples.isEmpty() || samples.getFirst().clusters().isEmpty());
  }

  /** Returns whether the log was read from a history that {@link HistorySource#lacksSeal}. */
  public boolean lacksSeal() {
    return lacksSeal;
  }

  private void applyRecord(ControlRecord record) {
    switch (record) {
      case CoordinatorStarted start -> {
        coordinatorStarts.add(start);
        progressTimeMillis = null;
        faults.addTakeover(start.faults());
        healTimes.addTakeover();
        startTimes.addTakeover();
      }
      case ControlRecord.Checkpoint _ -> faults.addCheckpoint();
      case FaultRecord fault -> {
        faults.addRecord(fault);
        healTimes.addRecord(fault);
        startTimes.addRecord(fault);
        if (finalStopStarted && fault.state() == FaultState.HEALED) {
          lateHealedTargets.addAll(fault.specification().targets());
        }
      }
      case FaultSkipped skip -> {
        faults.removeFault(skip.faultId());
        skippedFaultsById.put(skip.faultId(), skip);
      }
      case ControlRecord.IntentWithdrawn withdrawal -> faults.removeFault(withdrawal.faultId());
      case PhaseStarted phase -> {
        if (getLastPhase() == RunPhase.RUNNING && progressTimeMillis != null) {
          // Earlier releases logged only the wall clock, which can step.
          long unsampledMillis =
              phase.elapsedMillis() == null
                  ? phase.timeMillis() - progressTimeMillis
                  : phase.elapsedMillis() - workloadMillis;
          workloadMillis += Math.clamp(unsampledMillis, 0, MAX_UNSAMPLED_MILLIS);
          hasMeasuredEarlyEnd = phase.reason() != null && unsampledMillis <= MAX_UNSAMPLED_MILLIS;
        } else if (getLastPhase() == RunPhase.RUNNING
            && phase.requestedByUser()
            && phase.elapsedMillis() != null
            && endedPasses.isEmpty()) {
          // A successor has no sample yet, but it has the workers' clock.
          maxWorkloadMillis = phase.elapsedMillis();
        }
        unreachableStreamIds.addAll(phase.unreachableStreamIds());
        progressTimeMillis = phase.timeMillis();
        phases.add(phase);
      }
      case ControlRecord.PlanResumed resumption ->
          endedPasses.add(
              new PlanPass(
                  resumption,
                  faults.getFaults().stream()
                      .filter(FaultRecord::effective)
                      .map(FaultRecord::id)
                      .collect(Collectors.toSet())));
      case ControlRecord.FinalStopStarted _ -> finalStopStarted = true;
      case ControlRecord.AnomalyAnnounced anomaly ->
          announcedAnomalies.add(
              new AnnouncedAnomaly(anomaly.anomalyType(), anomaly.clusterIndex()));
      case ControlRecord.AgentLocated location ->
          directoriesByAgent.put(location.agent(), location.directory());
      case MachineRecord machineRecord -> machines.applyRecord(machineRecord);
      case ClusterStartEnded end -> startsByClusterIndex.put(end.clusterIndex(), end);
      case ServerDescribed server ->
          serverFactsByClusterIndex.put(server.clusterIndex(), server.facts());
      case VolumesChecked check -> stuckVolumes = check.stuckVolumes();
      case RecorderReplaced replacement -> recorderReplacements.add(replacement);
      case WorkerAssigned assignment -> workerAssignments.add(assignment);
      case CountsRecorded recorded -> counts.add(recorded);
      case ActivityRecorded activity -> activities.add(activity);
      case NodeChanged change -> applyNodeChange(change);
      case ProcessExited exit when exit.role() == TargetRole.DATABASE ->
          legacyRecords.convertRecord(exit, workloadMillis);
      case ProcessExited exit -> {
        Long eventId = exit.eventId();
        if (eventId == null || exitKeys.add(List.of(exit.agent(), exit.name(), eventId))) {
          processExits.add(exit);
        }
      }
      case MetricsSample sample -> {
        samples.add(sample);
        progressTimeMillis = sample.timeMillis();
        if (getLastPhase() == RunPhase.RUNNING) {
          if (workloadStartMillis == null && coordinatorStarts.size() == 1) {
            workloadStartMillis = sample.timeMillis() - sample.elapsedMillis();
          }
          healTimes.addSample(sample);
          startTimes.addSample(sample);
          workloadMillis = sample.elapsedMillis();
          workloadSampleCount = samples.size();
        }
      }
      case ClusterSwept sweep -> sweepsByClusterIndex.put(sweep.clusterIndex(), sweep);
      case DatabaseInterrupted _,
          LogsSearched _,
          SweepEnded _,
          RereadsEnded _,
          ConvergenceSampled _ ->
          legacyRecords.convertRecord(record, workloadMillis);
      case ControlRecord.RangesDigested _ -> {}
      case ControlRecord.DurabilityUndecided undecided -> undecidedDurability = undecided;
      case LogMatched match ->
          logMatchesByKey.putIfAbsent(List.of(match.node(), match.crash()), match);
      case LogsRead read -> logsRead = read;
    }
  }

  private void applyNodeChange(NodeChanged change) {
    if (nodeTimeline.addChange(change) && change.describesExit()) {
      processExits.add(
          new ProcessExited(
              change.timeMillis(),
              TargetRole.DATABASE,
              change.node(),
              change.agent(),
              change.reason(),
              false,
              !change.failed()));
    }
  }

  /** Returns the run's ID, configuration and placement; empty for an imported history. */
  public Optional<CoordinatorStarted> findRunStart() {
    return coordinatorStarts.stream().findFirst();
  }

  /** Returns one record for each coordinator incarnation. Each after the first is a takeover. */
  public List<CoordinatorStarted> getCoordinatorStarts() {
    return Collections.unmodifiableList(coordinatorStarts);
  }

  public List<PhaseStarted> getPhases() {
    return Collections.unmodifiableList(phases);
  }

  /**
   * Returns the wall time of 0 on the axis of {@link MetricsSample#elapsedMillis} and of the
   * schedule, or else the nearest logged one.
   */
  public Optional<Long> findWorkloadStartMillis() {
    return Optional.ofNullable(workloadStartMillis)
        .or(
            () ->
                phases.stream()
                    .filter(phase -> phase.phase() == RunPhase.RUNNING)
                    .map(PhaseStarted::timeMillis)
                    .findFirst())
        .or(() -> findRunStart().map(CoordinatorStarted::timeMillis));
  }

  /** Returns every pass over the plan but the last, in order. Most runs have only one pass. */
  public List<PlanPass> getEndedPasses() {
    return Collections.unmodifiableList(endedPasses);
  }

  public RunPhase getLastPhase() {
    return phases.isEmpty() ? RunPhase.STARTING : phases.getLast().phase();
  }

  public List<AnnouncedAnomaly> getAnnouncedAnomalies() {
    return Collections.unmodifiableList(announcedAnomalies);
  }

  public boolean hasFinalStopStarted() {
    return finalStopStarted;
  }

  /**
   * Returns the nodes whose fault was healed in or after the final stop, where a heal needs no
   * readiness, and that were not found ready since that fault.
   */
  public List<String> listUnrecoveredNodes() {
    return lateHealedTargets.stream()
        .filter(node -> nodeTimeline.getState(node) == NodeState.HELD)
        .toList();
  }

  public MachineLog getMachines() {
    return machines;
  }

  /**
   * In the logs of earlier releases, all clusters started with the workload, and none has a record.
   */
  public boolean isClusterStarted(int clusterIndex) {
    return startsByClusterIndex.isEmpty()
        ? phases.stream().anyMatch(start -> start.phase() == RunPhase.RUNNING)
        : startsByClusterIndex.containsKey(clusterIndex)
            && findStartFailure(clusterIndex).isEmpty();
  }

  /** Returns why the cluster got no workload, if its start-up failed. */
  public Optional<String> findStartFailure(int clusterIndex) {
    return Optional.ofNullable(startsByClusterIndex.get(clusterIndex))
        .map(ClusterStartEnded::failure);
  }

  /** Returns the facts of the cluster's {@link ServerDescribed}, or none. */
  public Map<String, String> getServerFacts(int clusterIndex) {
    return serverFactsByClusterIndex.getOrDefault(clusterIndex, Map.of());
  }

  public Map<String, String> getDirectoriesByAgent() {
    return Collections.unmodifiableMap(directoriesByAgent);
  }

  public List<WorkerAssigned> getWorkerAssignments() {
    return Collections.unmodifiableList(workerAssignments);
  }

  public List<CountsRecorded> getCounts() {
    return Collections.unmodifiableList(counts);
  }

  /** Groups the {@code records} of a run's worker streams by the index of their cluster. */
  public <T> Map<Integer, List<T>> groupByCluster(List<T> records, ToIntFunction<T> streamId) {
    TestConfiguration configuration = findRunStart().orElseThrow().configuration();
    Map<Integer, Integer> clusterIndexByStream = new HashMap<>();
    for (WorkerAssigned assignment : getWorkerAssignments()) {
      clusterIndexByStream.put(
          assignment.streamId(),
          configuration.computeClusterShare(assignment.processIndex()).clusterIndex());
    }
    int defaultIndex = configuration.database().countClusters() == 1 ? 0 : -1;
    return records.stream()
        .collect(
            Collectors.groupingBy(
                record ->
                    clusterIndexByStream.getOrDefault(streamId.applyAsInt(record), defaultIndex)));
  }

  public List<ActivityRecorded> getActivities() {
    return Collections.unmodifiableList(activities);
  }

  /** Returns the timeline, which a caller copies before it adds a change. */
  public NodeTimeline getNodeTimeline() {
    return nodeTimeline;
  }

  public List<RecorderReplaced> getRecorderReplacements() {
    return List.copyOf(recorderReplacements);
  }

  public List<ProcessExited> getProcessExits() {
    return Collections.unmodifiableList(processExits);
  }

  public List<MetricsSample> getSamples() {
    return Collections.unmodifiableList(samples);
  }

  /** Returns the samples up to the last one of phase {@link RunPhase#RUNNING}. */
  public List<MetricsSample> getWorkloadSamples() {
    return getSamples().subList(0, workloadSampleCount);
  }

  /** Returns the result of each cluster's final sweep, or none if the test has no sweep. */
  public List<ClusterSwept> listSweeps() {
    ExemptNodes exemptNodes = getExemptNodes();
    return listLoggedSweeps().stream()
        .map(sweep -> sweep.resolveStuckNodes(exemptNodes::isExempt))
        .toList();
  }

  /** As {@link #listSweeps}, but keeps the status of stuck nodes, whose faults may yet heal. */
  public List<ClusterSwept> listLoggedSweeps() {
    TestConfiguration configuration =
        findRunStart().map(CoordinatorStarted::configuration).orElse(null);
    if (configuration == null || !configuration.durability()) {
      return List.of();
    }
    return IntStream.range(0, configuration.database().countClusters())
        .mapToObj(
            index ->
                requireNonNullElseGet(
                    sweepsByClusterIndex.get(index),
                    () -> legacyRecords.convertSweep(configuration, index)))
        .toList();
  }

  /** Returns the nodes that are lost or stuck at the end of the log. */
  public ExemptNodes getExemptNodes() {
    return new ExemptNodes(machines::isNodeLost, nodeTimeline, getStuckFaults());
  }

  public Optional<ControlRecord.DurabilityUndecided> findUndecidedDurability() {
    return Optional.ofNullable(undecidedDurability);
  }

  /** Returns each node's first match of each kind of pattern. */
  public List<LogMatched> getLogMatches() {
    return List.copyOf(logMatchesByKey.values());
  }

  public Optional<LogsRead> findLogsRead() {
    return Optional.ofNullable(logsRead);
  }

  /**
   * Returns the time from the start of the workload to its end, or to its last sample or recorded
   * activity.
   */
  public long getWorkloadMillis() {
    // A worker process that has learned of the end records activity until its last transaction
    // ends.
    IntPredicate mayExtend = id -> !hasMeasuredEarlyEnd || unreachableStreamIds.contains(id);
    return LongStream.concat(
            counts.stream()
                .filter(recorded -> mayExtend.test(recorded.streamId()))
                .mapToLong(recorded -> recorded.counts().computeRunningEndMillis()),
            activities.stream()
                .filter(recorded -> mayExtend.test(recorded.streamId()))
                .flatMap(recorded -> recorded.activity().periods().stream())
                .mapToLong(WorkerActivity.Period::endMillis))
        .map(endMillis -> Math.min(endMillis, maxWorkloadMillis))
        .reduce(workloadMillis, Math::max);
  }

  /** Returns the last logged state of each fault, in schedule order. */
  public List<FaultRecord> getLoggedFaults() {
    return List.copyOf(faults.getFaults());
  }

  /** Returns the {@link CoordinatorStarted#faults} of a coordinator that has read this log. */
  public List<FaultRecord> listInheritedFaults() {
    return faults.listInheritedFaults();
  }

  /** Returns the faults of a run that has ended. Each is either healed or stuck. */
  public List<FaultRecord> getFaults() {
    return faults.getFaults().stream()
        .map(
            fault ->
                switch (fault.state()) {
                  case HEALED, STUCK -> fault;
                  case INTENDED, APPLIED ->
                      fault.toStuck(
                          "the log ends before a heal was confirmed",
                          "isoproof heal RUN_DIRECTORY");
                })
        .toList();
  }

  /**
   * Returns the faults that left the plan. A successor that missed a skip may have overruled it.
   */
  public List<FaultSkipped> getSkippedFaults() {
    return skippedFaultsById.values().stream()
        .filter(skip -> !faults.containsFault(skip.faultId()))
        .toList();
  }

  /**
   * Returns the time from the workload's start to a fault's heal. Empty if the fault is not healed,
   * or if the coordinator that healed it logged no sample of the workload.
   */
  public Optional<Long> findHealElapsedMillis(int faultId) {
    return healTimes.findElapsedMillis(faultId);
  }

  /** As {@link #findHealElapsedMillis}, for the request of a fault that had an effect. */
  public Optional<Long> findStartElapsedMillis(int faultId) {
    return startTimes.findElapsedMillis(faultId);
  }

  public List<VolumesChecked.StuckVolume> getStuckVolumes() {
    return stuckVolumes;
  }

  public List<FaultRecord> getStuckFaults() {
    return getFaults().stream().filter(fault -> fault.state() == FaultState.STUCK).toList();
  }
}
