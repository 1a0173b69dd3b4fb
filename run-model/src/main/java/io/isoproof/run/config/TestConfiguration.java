package io.isoproof.run.config;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.recorder.ClockFault;
import io.isoproof.run.schedule.ClusterNames;
import io.isoproof.run.schedule.ScheduleGenerator;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.ClusterShare;
import io.isoproof.workload.WorkloadOptions;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a run tests. It is stored with the history and sent over the network, so it holds no secret,
 * and no command or path that a process uses: those are in {@link LocalSettings}.
 *
 * @param durability whether the run ends with the final sweep, which detects lost writes
 * @param sweepAllNodes whether the sweep reads every key on every node, not only the recent keys
 * @param failFast whether the first proven anomaly that is not known ends the workload
 * @param maxLostCount {@code fleet.max-lost}, or null for its default
 * @param skipsOtherModels whether the check gives a verdict only for {@code consistencyModels}
 */
public record TestConfiguration(
    String name,
    Duration duration,
    long seed,
    List<ConsistencyModel> consistencyModels,
    boolean durability,
    boolean sweepAllNodes,
    boolean failFast,
    DatabaseSection database,
    WorkloadSection workload,
    RecordingSection recording,
    ScheduleOptions faults,
    Timeouts timeouts,
    HealthSection health,
    @Nullable Integer maxLostCount,
    RunLaunch launch,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<KnownAnomaly> knownAnomalies,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean skipsOtherModels) {
  public static final String CHECKER_NAME = "checker";
  public static final String COORDINATOR_NAME = "coordinator";
  static final String RECORDER_PREFIX = "r";
  static final String WORKER_PREFIX = "w";

  public TestConfiguration {
    health = requireNonNullElse(health, HealthSection.NONE); // Release 0.1.0 had no health checks.
    launch = requireNonNullElse(launch, RunLaunch.UNKNOWN);
    knownAnomalies = requireNonNullElse(knownAnomalies, List.of());
  }

  /** Creates the configuration of a test file. */
  public TestConfiguration(
      String name,
      Duration duration,
      long seed,
      List<ConsistencyModel> consistencyModels,
      boolean durability,
      boolean sweepAllNodes,
      boolean failFast,
      DatabaseSection database,
      WorkloadSection workload,
      RecordingSection recording,
      ScheduleOptions faults,
      Timeouts timeouts,
      HealthSection health,
      @Nullable Integer maxLostCount) {
    this(
        name,
        duration,
        seed,
        consistencyModels,
        durability,
        sweepAllNodes,
        failFast,
        database,
        workload,
        recording,
        faults,
        timeouts,
        health,
        maxLostCount,
        RunLaunch.UNKNOWN,
        List.of(),
        false);
  }

  /**
   * The database under test.
   *
   * @param nodeCount the nodes of each cluster
   * @param attachedAddresses {@code host:port} of running nodes; empty if agents start the nodes
   * @param firstPort the port of the first node on each machine, or 0 for the agent's choice
   * @param options the plugin's options of scope TEST
   * @param clusterOptions for each cluster, the options that override {@code options}
   * @param firstClusterIndex in a cell, the run-wide index of its first cluster; otherwise null
   * @param requiresOnePrimary whether the run's model is a default that holds only if one of the
   *     attached nodes accepts writes
   * @param volumeBytes the size of each node's volume, if a fault needs volumes
   */
  public record DatabaseSection(
      String plugin,
      int nodeCount,
      List<String> attachedAddresses,
      int firstPort,
      Map<String, String> options,
      boolean leaveRunning,
      List<Map<String, String>> clusterOptions,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer firstClusterIndex,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean requiresOnePrimary,
      long volumeBytes) {
    static final long DEFAULT_VOLUME_BYTES = 2L << 30;

    public DatabaseSection {
      clusterOptions = requireNonNullElse(clusterOptions, List.of(Map.of())); // Absent from 0.1.0.
      volumeBytes = volumeBytes == 0 ? DEFAULT_VOLUME_BYTES : volumeBytes; // The same.
    }

    /** Creates the section of a whole run. */
    public DatabaseSection(
        String plugin,
        int nodeCount,
        List<String> attachedAddresses,
        int firstPort,
        Map<String, String> options,
        boolean leaveRunning,
        List<Map<String, String>> clusterOptions) {
      this(
          plugin,
          nodeCount,
          attachedAddresses,
          firstPort,
          options,
          leaveRunning,
          clusterOptions,
          null,
          false,
          DEFAULT_VOLUME_BYTES);
    }

    DatabaseSection requireOnePrimary() {
      return new DatabaseSection(
          plugin,
          nodeCount,
          attachedAddresses,
          firstPort,
          options,
          leaveRunning,
          clusterOptions,
          firstClusterIndex,
          true,
          volumeBytes);
    }

    /** Returns {@code options} with the overrides of one cluster. */
    public Map<String, String> resolveOptions(int clusterIndex) {
      Map<String, String> resolved = new HashMap<>(options);
      resolved.putAll(clusterOptions.get(clusterIndex));
      return resolved;
    }

    public boolean belongsToCell() {
      return firstClusterIndex != null;
    }

    /** Returns whether the whole run has several clusters, which then have names. */
    public boolean namesClusters() {
      return countClusters() > 1 || belongsToCell();
    }

    /** Returns the index that one of these clusters has in the whole run. */
    public int computeRunWideIndex(int clusterIndex) {
      return requireNonNullElse(firstClusterIndex, 0) + clusterIndex;
    }

    public String formatClusterName(int clusterIndex) {
      return ClusterNames.formatName(computeRunWideIndex(clusterIndex));
    }

    public int countClusters() {
      return clusterOptions.size();
    }

    /** Returns one cluster's part of a list that has an equal part for each, in cluster order. */
    public <T> List<T> selectClusterPart(List<T> elements, int clusterIndex) {
      int size = elements.size() / countClusters();
      return elements.subList(clusterIndex * size, (clusterIndex + 1) * size);
    }

    /** Returns the node count, after the cluster count if that exceeds 1. */
    public String formatNodeCount() {
      return (countClusters() == 1 ? "" : countClusters() + " clusters of ") + nodeCount;
    }

    private List<String> listNodeNames() {
      return IntStream.range(0, countClusters())
          .mapToObj(index -> namesClusters() ? formatClusterName(index) : "")
          .flatMap(prefix -> createNames(prefix + "n", nodeCount).stream())
          .toList();
    }

    public boolean managesNodes() {
      return attachedAddresses.isEmpty();
    }
  }

  /**
   * The clients.
   *
   * @param rate transactions a second over all workers, or 0 for no limit
   */
  public record WorkloadSection(
      int workerCount, int processCount, double rate, WorkloadOptions options) {}

  /**
   * The recorders.
   *
   * @param maxBytes the limit for each recorder's directory, at which the run ends early
   * @param retainedRunCount how many runs to keep, this one included, or 0 to keep all
   * @param clockFaults by the name of a worker process or a recorder
   */
  public record RecordingSection(
      int recorderCount, long maxBytes, int retainedRunCount, Map<String, ClockFault> clockFaults) {
    public RecordingSection {
      clockFaults = requireNonNullElse(clockFaults, Map.of()); // Absent from the oldest histories.
    }

    public RecordingSection(int recorderCount, long maxBytes, int retainedRunCount) {
      this(recorderCount, maxBytes, retainedRunCount, Map.of());
    }

    public ClockFault getClockFault(String processName) {
      return clockFaults.getOrDefault(processName, ClockFault.NONE);
    }
  }

  /**
   * The deadlines of the run's waits.
   *
   * @param startup for the recorders, the database and the workers to start, each
   * @param recorderMajority for a lost majority of recorders to return
   * @param agent for an unreachable agent to return, before its workers and checker are replaced
   * @param heal for a heal to be confirmed, before the fault is reported as stuck
   * @param recovery for the database to commit again after the last heal
   * @param settle the delay between that commit and the final sweep
   * @param reread for the next key that lacks a committed append to catch up; null in a history
   *     that predates this setting
   */
  public record Timeouts(
      Duration startup,
      Duration recorderMajority,
      Duration agent,
      Duration heal,
      Duration recovery,
      Duration settle,
      Duration sweep,
      @Nullable Duration reread,
      Duration check) {
    static final Duration DEFAULT_REREAD = Duration.ofSeconds(30);

    public Duration resolveReread() {
      return requireNonNullElse(reread, DEFAULT_REREAD);
    }

    /** Returns a time after which every heal is complete or stuck. */
    public Duration computeHealTimeout() {
      // Both the restart of a node and its readiness may wait for its recovery.
      return heal.plus(recovery.multipliedBy(2));
    }
  }

  public TestConfiguration withFaults(ScheduleOptions newFaults) {
    return withSections(newFaults, timeouts, launch, knownAnomalies, skipsOtherModels);
  }

  public TestConfiguration withLaunch(RunLaunch newLaunch) {
    return withSections(faults, timeouts, newLaunch, knownAnomalies, skipsOtherModels);
  }

  public TestConfiguration withKnownAnomalies(List<KnownAnomaly> declarations) {
    return withSections(faults, timeouts, launch, declarations, skipsOtherModels);
  }

  public TestConfiguration withAllModels(boolean allModels) {
    return withSections(faults, timeouts, launch, knownAnomalies, !allModels);
  }

  /** Returns the distinct patterns of {@code knownAnomalies}, for the checker. */
  public List<AnomalyPattern> listKnownPatterns() {
    return knownAnomalies.stream().map(KnownAnomaly::getPattern).distinct().toList();
  }

  public TestConfiguration withCheckTimeout(Duration checkTimeout) {
    return withSections(
        faults,
        new Timeouts(
            timeouts.startup(),
            timeouts.recorderMajority(),
            timeouts.agent(),
            timeouts.heal(),
            timeouts.recovery(),
            timeouts.settle(),
            timeouts.sweep(),
            timeouts.reread(),
            checkTimeout),
        launch,
        knownAnomalies,
        skipsOtherModels);
  }

  private TestConfiguration withSections(
      ScheduleOptions newFaults,
      Timeouts newTimeouts,
      RunLaunch newLaunch,
      List<KnownAnomaly> declarations,
      boolean newSkipsOtherModels) {
    return new TestConfiguration(
        name,
        duration,
        seed,
        consistencyModels,
        durability,
        sweepAllNodes,
        failFast,
        database,
        workload,
        recording,
        newFaults,
        newTimeouts,
        health,
        maxLostCount,
        newLaunch,
        declarations,
        newSkipsOtherModels);
  }

  /** Returns how many of the machines that have nodes a run may lose, and still pass. */
  public long resolveMaxLostCount(long nodeMachineCount) {
    return maxLostCount == null ? Math.max(1, nodeMachineCount / 5) : maxLostCount;
  }

  /** Returns the process names of every role except agents, which are known only at run time. */
  public Map<TargetRole, List<String>> listProcessNames() {
    Map<TargetRole, List<String>> names =
        new EnumMap<>(listUnqualifiedNames(database, workload, recording));
    names.put(TargetRole.DATABASE, database.listNodeNames());
    return names;
  }

  /** Returns the cluster of a worker process. Each cluster has equally many processes. */
  public ClusterShare computeClusterShare(int processIndex) {
    int clusterCount = database.countClusters();
    return ClusterShare.divideWorkers(
        workload.workerCount(),
        processIndex / (workload.processCount() / clusterCount),
        clusterCount);
  }

  /** Returns the names that a test file uses, in which a node's lacks its cluster. */
  static Map<TargetRole, List<String>> listUnqualifiedNames(
      DatabaseSection database, WorkloadSection workload, RecordingSection recording) {
    return Map.of(
        TargetRole.DATABASE, createNames("n", database.nodeCount()),
        TargetRole.RECORDER, createNames(RECORDER_PREFIX, recording.recorderCount()),
        TargetRole.WORKER, createNames(WORKER_PREFIX, workload.processCount()),
        TargetRole.CHECKER, List.of(CHECKER_NAME),
        TargetRole.COORDINATOR, List.of(COORDINATOR_NAME));
  }

  public List<String> listProcessNames(TargetRole role) {
    return listProcessNames().getOrDefault(role, List.of());
  }

  public List<ScheduledFault> generateSchedule() {
    Map<TargetRole, List<String>> names = listUnqualifiedNames(database, workload, recording);
    return database.namesClusters()
        ? ScheduleGenerator.generateClusterSchedules(
            faults,
            names,
            duration,
            seed,
            database.computeRunWideIndex(0),
            database.countClusters())
        : ScheduleGenerator.generateSchedule(faults, names, duration, seed);
  }

  static List<String> createNames(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> prefix + number).toList();
  }
}
