package io.isoproof.run.outcome;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord.ActivityRecorded;
import io.isoproof.run.log.ControlRecord.CountsRecorded;
import io.isoproof.run.log.ControlRecord.PlanResumed;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.PlanPass;
import io.isoproof.run.log.RunLog;
import io.isoproof.workload.WorkerCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Creates the timelines of one cluster from the records of its worker processes. */
record ClusterTimelines(
    TestConfiguration configuration,
    RunLog log,
    long workloadMillis,
    int clusterIndex,
    List<CountsRecorded> counts,
    List<ActivityRecorded> activities) {

  /** Returns an element for each cluster, in order. */
  static List<ClusterTimelines> groupRecords(
      TestConfiguration configuration, RunLog log, long workloadMillis) {
    Map<Integer, List<CountsRecorded>> counts =
        log.groupByCluster(log.getCounts(), CountsRecorded::streamId);
    Map<Integer, List<ActivityRecorded>> activities =
        log.groupByCluster(log.getActivities(), ActivityRecorded::streamId);
    return IntStream.range(0, configuration.database().countClusters())
        .mapToObj(
            index ->
                new ClusterTimelines(
                    configuration,
                    log,
                    workloadMillis,
                    index,
                    counts.getOrDefault(index, List.of()),
                    activities.getOrDefault(index, List.of())))
        .toList();
  }

  List<WorkerCounts> listCounts() {
    return counts.stream().map(CountsRecorded::counts).toList();
  }

  /** Returns the timeline of all passes over the plan together. */
  WorkloadTimeline createTimeline() {
    return createTimeline(_ -> true, Map.of(), log.getSamples());
  }

  /** Returns a timeline for each {@link PlanPass}. It has earlier passes up to its own start. */
  List<WorkloadTimeline> createPassTimelines() {
    List<WorkloadTimeline> timelines = new ArrayList<>();
    Map<Integer, Long> limitMillisByStream = new HashMap<>();
    for (PlanPass pass : log.getEndedPasses()) {
      PlanResumed resumption = pass.resumption();
      Set<Integer> streamIds = Set.copyOf(resumption.formerStreamIds());
      List<MetricsSample> samples =
          log.getSamples().stream()
              .filter(sample -> sample.elapsedMillis() <= resumption.elapsedMillis())
              .toList();
      timelines.add(createTimeline(streamIds::contains, limitMillisByStream, samples));
      streamIds.forEach(id -> limitMillisByStream.putIfAbsent(id, resumption.elapsedMillis()));
    }
    timelines.add(createTimeline(_ -> true, limitMillisByStream, log.getWorkloadSamples()));
    return timelines;
  }

  /** Only a run of an earlier release uses {@code samples}. */
  private WorkloadTimeline createTimeline(
      IntPredicate includesStream,
      Map<Integer, Long> limitMillisByStream,
      List<MetricsSample> samples) {
    if (!log.hasReleasedCounts()) {
      RecordedTimeline timeline = new RecordedTimeline(workloadMillis);
      for (CountsRecorded record : counts) {
        if (includesStream.test(record.streamId())) {
          timeline.addCounts(
              record.counts(), limitMillisByStream.getOrDefault(record.streamId(), Long.MAX_VALUE));
        }
      }
      return timeline;
    }
    ReleasedTimeline timeline =
        new ReleasedTimeline(
            configuration.workload().processCount() / configuration.database().countClusters(),
            workloadMillis);
    List<ActivityRecorded> included =
        activities.stream().filter(record -> includesStream.test(record.streamId())).toList();
    timeline.addSamples(samples, clusterIndex, !included.isEmpty());
    for (ActivityRecorded record : included) {
      timeline.addActivity(
          record.activity(), limitMillisByStream.getOrDefault(record.streamId(), Long.MAX_VALUE));
    }
    return timeline;
  }
}
