package io.isoproof.run.outcome;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord.ActivityRecorded;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.ClusterNames;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.workload.WorkerActivity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The coverage of one cluster under test. */
public record ClusterCoverage(String name, Coverage coverage) {
  private static final int MAX_DESCRIBED_CLUSTER_COUNT = 3;

  /** Measures each cluster against its own faults and those of the harness. */
  static List<ClusterCoverage> measureClusters(
      TestConfiguration configuration, RunLog log, RunDuration duration) {
    List<ScheduledFault> schedule = configuration.generateSchedule();
    Set<ScheduledFault> effectiveFaults = Collections.newSetFromMap(new IdentityHashMap<>());
    log.getFaults().stream()
        .filter(fault -> fault.effective() && fault.id() >= 1 && fault.id() <= schedule.size())
        .forEach(fault -> effectiveFaults.add(schedule.get(fault.id() - 1)));
    Map<Integer, List<ScheduledFault>> faultsByClusterNumber =
        schedule.stream().collect(Collectors.groupingBy(fault -> fault.specification().cluster()));
    Map<Integer, List<WorkerActivity>> activities = groupActivities(configuration, log);
    List<ClusterCoverage> clusters = new ArrayList<>();
    for (int index = 0; index < configuration.database().countClusters(); index++) {
      List<ScheduledFault> clusterSchedule =
          Stream.of(0, index + 1)
              .flatMap(number -> faultsByClusterNumber.getOrDefault(number, List.of()).stream())
              .sorted(Comparator.comparingLong(ScheduledFault::startMillis))
              .toList();
      var timeline =
          new WorkloadTimeline(
              log.getSamples(),
              activities.getOrDefault(index, List.of()),
              index,
              duration.actualMillis());
      clusters.add(
          new ClusterCoverage(
              ClusterNames.formatName(index),
              Coverage.measureCoverage(
                  configuration, duration, clusterSchedule, effectiveFaults::contains, timeline)));
    }
    return clusters;
  }

  private static Map<Integer, List<WorkerActivity>> groupActivities(
      TestConfiguration configuration, RunLog log) {
    Map<Integer, Integer> clusterIndexByStream = new HashMap<>();
    log.getWorkerAssignments()
        .forEach(
            assignment ->
                clusterIndexByStream.put(
                    assignment.streamId(),
                    configuration.computeClusterShare(assignment.processIndex()).clusterIndex()));
    int defaultIndex = configuration.database().countClusters() == 1 ? 0 : -1;
    return log.getActivities().stream()
        .collect(
            Collectors.groupingBy(
                record -> clusterIndexByStream.getOrDefault(record.streamId(), defaultIndex),
                Collectors.mapping(ActivityRecorded::activity, Collectors.toList())));
  }

  /** Returns the ways in which clusters were tested too little. No cluster makes up for another. */
  static List<String> listShortfalls(List<ClusterCoverage> clusters) {
    if (clusters.size() == 1) {
      return clusters.getFirst().coverage.listShortfalls();
    }
    List<ClusterCoverage> failing =
        clusters.stream().filter(cluster -> !cluster.coverage.listShortfalls().isEmpty()).toList();
    List<String> shortfalls = new ArrayList<>();
    failing.stream()
        .limit(MAX_DESCRIBED_CLUSTER_COUNT)
        .forEach(
            cluster ->
                shortfalls.add(
                    "Cluster "
                        + cluster.name
                        + ": "
                        + String.join(" ", cluster.coverage.listShortfalls())));
    if (failing.size() > MAX_DESCRIBED_CLUSTER_COUNT) {
      shortfalls.add(
          "In all, %d of %d clusters were tested too little. results.json has the coverage of each."
              .formatted(failing.size(), clusters.size()));
    }
    return shortfalls;
  }
}
