package io.isoproof.run.log;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The results of the final sweep, from {@link ClusterSwept} or from earlier releases' records. */
final class SweepLog {
  private static final String UNFINISHED = "the run ended before its final sweep did";

  private final Map<Integer, ClusterSwept> resultByCluster = new HashMap<>();
  private ControlRecord.@Nullable SweepEnded sweepEnd;
  private ControlRecord.@Nullable RereadsEnded rereadsEnd;
  private ConvergenceSampled sample = new ConvergenceSampled(0, 0, List.of(), List.of());

  void applyRecord(ControlRecord record) {
    switch (record) {
      case ClusterSwept result -> resultByCluster.put(result.clusterIndex(), result);
      case ControlRecord.SweepEnded end -> sweepEnd = end;
      case ControlRecord.RereadsEnded end -> rereadsEnd = end;
      case ConvergenceSampled sampled -> sample = sampled;
      default -> throw new IllegalArgumentException(record + " is not a record of the sweep");
    }
  }

  List<ClusterSwept> listResults(TestConfiguration configuration) {
    return IntStream.range(
            0, configuration.durability() ? configuration.database().countClusters() : 0)
        .mapToObj(
            index ->
                Objects.requireNonNullElseGet(
                    resultByCluster.get(index), () -> convertRecords(configuration, index)))
        .toList();
  }

  /** Without any record, that is a sweep that never finished. */
  private ClusterSwept convertRecords(TestConfiguration configuration, int clusterIndex) {
    String failure = sweepEnd == null ? UNFINISHED : sweepEnd.failure();
    // The oldest histories have no reread timeout, and no rereads.
    if (failure == null && configuration.timeouts().reread() != null) {
      failure = rereadsEnd == null ? UNFINISHED : rereadsEnd.failure();
    }
    return new ClusterSwept(
        sweepEnd == null ? 0 : sweepEnd.timeMillis(),
        clusterIndex,
        sweepEnd == null ? 0 : sweepEnd.durationMillis(),
        sample.keyCount(),
        configuration.database().selectClusterPart(sample.nodes(), clusterIndex).stream()
            .map(SweepLog::convertSample)
            .toList(),
        null,
        failure);
  }

  private static NodeResult convertSample(ConvergenceSampled.NodeSample node) {
    if (node.failure() != null) {
      return new NodeResult(node.node(), node.readKeyCount(), Status.FAILED, node.failure());
    }
    return node.readKeyCount() == 0
        ? new NodeResult(node.node(), 0, Status.EXEMPT, "was not read")
        : new NodeResult(node.node(), node.readKeyCount(), Status.PASSED, "lacks no append");
  }
}
