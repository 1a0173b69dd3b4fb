package io.isoproof.run.config;

import io.isoproof.run.config.TestConfiguration.DatabaseSection;
import io.isoproof.run.config.TestConfiguration.RecordingSection;
import io.isoproof.run.config.TestConfiguration.WorkloadSection;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import io.isoproof.workload.ClusterShare;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Derives one cell's test from the whole run's.
 *
 * @param firstClusterIndex the index in {@code run} of the first of the cell's clusters
 * @param agents the names of the cell's agents
 */
public record CellConfiguration(
    TestConfiguration run, int firstClusterIndex, int clusterCount, List<String> agents) {
  public TestConfiguration createConfiguration() {
    DatabaseSection database = run.database();
    return new TestConfiguration(
        run.name(),
        run.duration(),
        run.seed(),
        run.consistencyModels(),
        run.durability(),
        run.sweepAllNodes(),
        run.failFast(),
        new DatabaseSection(
            database.plugin(),
            database.nodeCount(),
            database.attachedAddresses(),
            database.firstPort(),
            database.options(),
            database.leaveRunning(),
            database.clusterOptions().subList(firstClusterIndex, firstClusterIndex + clusterCount),
            firstClusterIndex,
            database.requiresOnePrimary(),
            database.volumeBytes()),
        selectWorkload(),
        selectRecording(),
        selectFaults(),
        run.timeouts(),
        run.health(),
        run.maxLostCount(),
        run.launch(),
        run.knownAnomalies(),
        run.skipsOtherModels());
  }

  private WorkloadSection selectWorkload() {
    WorkloadSection workload = run.workload();
    int runClusterCount = run.database().countClusters();
    return new WorkloadSection(
        IntStream.range(firstClusterIndex, firstClusterIndex + clusterCount)
            .map(
                index ->
                    ClusterShare.divideWorkers(workload.workerCount(), index, runClusterCount)
                        .workerCount())
            .sum(),
        countProcessesPerCluster() * clusterCount,
        workload.rate() * clusterCount / runClusterCount,
        workload.options());
  }

  private int countProcessesPerCluster() {
    return run.workload().processCount() / run.database().countClusters();
  }

  /** Returns the cell's name for each of the run's worker processes that it has. */
  private Map<String, String> mapWorkerNames() {
    Map<String, String> names = new HashMap<>();
    int offset = firstClusterIndex * countProcessesPerCluster();
    for (int number = 1; number <= clusterCount * countProcessesPerCluster(); number++) {
      names.put(
          TestConfiguration.WORKER_PREFIX + (offset + number),
          TestConfiguration.WORKER_PREFIX + number);
    }
    return names;
  }

  private RecordingSection selectRecording() {
    RecordingSection recording = run.recording();
    var clockFaults = new HashMap<>(recording.clockFaults());
    clockFaults.keySet().retainAll(run.listProcessNames(TargetRole.RECORDER));
    mapWorkerNames()
        .forEach(
            (runName, cellName) -> {
              if (recording.clockFaults().containsKey(runName)) {
                clockFaults.put(cellName, recording.getClockFault(runName));
              }
            });
    return new RecordingSection(recording.recorderCount(), recording.maxBytes(), 0, clockFaults);
  }

  /** The harness's faults are taken from the run's schedule, so that a replay has the same. */
  private ScheduleOptions selectFaults() {
    ScheduleOptions options = run.faults().filterFaults(this::concernsClusters);
    List<ScheduledFault> fixedFaults = new ArrayList<>(options.fixedFaults());
    TestConfiguration harnessTest =
        run.withFaults(run.faults().filterFaults(fault -> fault.role() != TargetRole.DATABASE));
    for (ScheduledFault fault : harnessTest.generateSchedule()) {
      selectTargets(fault.specification())
          .map(
              specification ->
                  new ScheduledFault(
                      fault.startMillis(),
                      fault.durationMillis(),
                      specification,
                      fault.skippable()))
          .ifPresent(fixedFaults::add);
    }
    return new ScheduleOptions(
        options.randomFaults(),
        options.interval(),
        options.duration(),
        fixedFaults,
        options.defaultKinds(),
        options.concurrency());
  }

  private boolean concernsClusters(FaultSpecification fault) {
    return fault.role() == TargetRole.DATABASE
        && (fault.cluster() == 0
            || (fault.cluster() > firstClusterIndex
                && fault.cluster() <= firstClusterIndex + clusterCount));
  }

  /** Worker processes and agents belong to one cell. Every cell has the other roles' names. */
  private Optional<FaultSpecification> selectTargets(FaultSpecification fault) {
    if (fault.targets().isEmpty()
        || (fault.role() != TargetRole.WORKER && fault.role() != TargetRole.AGENT)) {
      return Optional.of(fault);
    }
    Map<String, String> workerNames = mapWorkerNames();
    List<String> targets =
        fault.role() == TargetRole.AGENT
            ? fault.targets().stream().filter(agents::contains).toList()
            : fault.targets().stream()
                .filter(workerNames::containsKey)
                .map(workerNames::get)
                .toList();
    return targets.isEmpty()
        ? Optional.empty()
        : Optional.of(fault.withTargets(TargetSelector.NAMED, targets));
  }
}
