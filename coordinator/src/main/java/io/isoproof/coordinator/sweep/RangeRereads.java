package io.isoproof.coordinator.sweep;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.history.digest.RangeDigest;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.workload.WorkerRequest;
import java.util.List;
import java.util.TreeMap;

/**
 * Replaces digests that differ from the recorded reads by recorded lists. Each round takes more
 * ranges than the one before, because the first confirmed loss ends the run. Only a run with one
 * cluster has digests. Owned by the event loop.
 */
final class RangeRereads {
  private static final int FIRST_RANGE_COUNT = 64;
  private static final int GROWTH_FACTOR = 16;
  private static final int MAX_ROUND_COUNT = 6;

  private final RunContext context;
  private final WorkerTasks tasks;
  private final SweepSample sample;
  private int rangeLimit = FIRST_RANGE_COUNT;
  private int roundCount;

  RangeRereads(RunContext context, WorkerTasks tasks, SweepSample sample) {
    this.context = context;
    this.tasks = tasks;
    this.sample = sample;
  }

  boolean hasRoundLeft() {
    return roundCount < MAX_ROUND_COUNT;
  }

  /**
   * Adds the tasks of one round, for the keys that have been live up to {@code invocationTotal}.
   */
  void addTasks(List<RangeDigest> mismatches, long invocationTotal) {
    context.printMessage(
        "%d digests differ from the recorded reads; recording the lists of %d"
            .formatted(mismatches.size(), Math.min(mismatches.size(), rangeLimit)));
    // Another node's lists would hide what the node of a digest lacks, unless it has failed
    // already.
    List<Integer> nodes = sample.defaultToAllNodes(sample.listConvergingNodes());
    mismatches.stream()
        .limit(rangeLimit)
        .collect(
            groupingBy(
                digest ->
                    nodes.contains(digest.node())
                        ? digest.node()
                        : nodes.get(digest.range() % nodes.size()),
                TreeMap::new,
                mapping(RangeDigest::range, toList())))
        .forEach(
            (node, ranges) ->
                tasks.addTask(
                    0,
                    taskId -> new WorkerRequest.ReadRanges(taskId, node, invocationTotal, ranges),
                    _ -> clearDigests(ranges)));
    roundCount++;
    rangeLimit *= GROWTH_FACTOR;
  }

  private void clearDigests(List<Integer> ranges) {
    context
        .log()
        .appendRecord(
            new ControlRecord.RangesDigested(
                context.getWallTimeMillis(),
                ranges.stream().map(RangeDigest::createEmpty).toList()));
  }
}
