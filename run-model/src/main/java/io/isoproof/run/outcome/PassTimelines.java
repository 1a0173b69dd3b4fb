package io.isoproof.run.outcome;

import io.isoproof.run.log.ControlRecord.ActivityRecorded;
import io.isoproof.run.log.ControlRecord.PlanResumed;
import io.isoproof.run.log.PlanPass;
import io.isoproof.run.log.RunLog;
import io.isoproof.workload.WorkerActivity;
import io.isoproof.workload.WorkerActivity.Period;
import io.isoproof.workload.WorkerActivity.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Separates the activity of passes over the plan whose times overlap. */
final class PassTimelines {
  private PassTimelines() {}

  /** Returns {@link ClusterWorkload#passTimelines}. They have no recorded counts of appends. */
  static List<WorkloadTimeline> listTimelines(
      RunLog log, List<ActivityRecorded> activities, int clusterIndex, long workloadMillis) {
    List<WorkloadTimeline> timelines = new ArrayList<>();
    Map<Integer, Long> endMillisByStream = new HashMap<>();
    for (PlanPass pass : log.getEndedPasses()) {
      PlanResumed resumption = pass.resumption();
      Set<Integer> streamIds = Set.copyOf(resumption.formerStreamIds());
      timelines.add(
          new WorkloadTimeline(
              log.getSamples().stream()
                  .filter(sample -> sample.elapsedMillis() <= resumption.elapsedMillis())
                  .toList(),
              activities.stream()
                  .filter(record -> streamIds.contains(record.streamId()))
                  .map(record -> truncateActivity(record, endMillisByStream))
                  .toList(),
              clusterIndex,
              workloadMillis));
      streamIds.forEach(
          streamId -> endMillisByStream.putIfAbsent(streamId, resumption.elapsedMillis()));
    }
    // The sweep's samples can have times of the plan, if the last pass ended before an earlier one.
    timelines.add(
        new WorkloadTimeline(
            log.getWorkloadSamples(),
            activities.stream().map(record -> truncateActivity(record, endMillisByStream)).toList(),
            clusterIndex,
            workloadMillis));
    return timelines;
  }

  private static WorkerActivity truncateActivity(
      ActivityRecorded record, Map<Integer, Long> endMillisByStream) {
    long endMillis = endMillisByStream.getOrDefault(record.streamId(), Long.MAX_VALUE);
    List<Span> spans = record.activity().commitSpans();
    return new WorkerActivity(
        record.activity().periods().stream()
            .filter(period -> period.startMillis() < endMillis)
            .map(
                period ->
                    new Period(
                        period.startMillis(),
                        Math.min(period.endMillis(), endMillis),
                        period.level(),
                        period.lacksReads()))
            .toList(),
        /* appendOkCount= */ 0,
        spans == null
            ? null
            : spans.stream()
                .map(span -> new Span(span.startMillis(), Math.min(span.endMillis(), endMillis)))
                .toList());
  }
}
