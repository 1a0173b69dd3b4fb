package io.isoproof.run.log;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.ControlRecord.DatabaseInterrupted;
import io.isoproof.run.log.ControlRecord.LogsSearched;
import io.isoproof.run.log.ControlRecord.ProcessExited;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts the control records that only earlier releases logged into the current types. */
final class LegacyRecords {
  private static final String UNFINISHED = "the run ended before its final sweep did";

  private final Consumer<ControlRecord> output;
  private ControlRecord.@Nullable SweepEnded sweepEnd;
  private ControlRecord.@Nullable RereadsEnded rereadsEnd;
  private ConvergenceSampled sample = new ConvergenceSampled(0, 0, List.of(), List.of());

  LegacyRecords(Consumer<ControlRecord> output) {
    this.output = output;
  }

  /** Outputs what replaces {@code record}, or keeps it for {@link #convertSweep}. */
  void convertRecord(ControlRecord record, long elapsedMillis) {
    switch (record) {
      case ProcessExited exit ->
          outputWithRestart(
              new NodeChanged(
                  exit.timeMillis(),
                  elapsedMillis,
                  exit.name(),
                  exit.agent(),
                  NodeState.EXITED,
                  null,
                  exit.reason(),
                  !exit.normal(),
                  false));
      case DatabaseInterrupted(long timeMillis, List<String> stoppedNodes) -> {
        String reason = "stopped together with its agent or its run";
        for (String node : stoppedNodes) {
          outputWithRestart(
              new NodeChanged(
                  timeMillis,
                  elapsedMillis,
                  node,
                  "",
                  NodeState.STOPPED,
                  null,
                  reason,
                  false,
                  false));
        }
      }
      case LogsSearched search -> convertSearch(search);
      case ControlRecord.SweepEnded end -> sweepEnd = end;
      case ControlRecord.RereadsEnded end -> rereadsEnd = end;
      case ConvergenceSampled sampled -> sample = sampled;
      default -> throw new IllegalArgumentException(record + " is not a legacy record");
    }
  }

  /** Those releases logged no restart, so each {@code end} gives an empty interval. */
  private void outputWithRestart(NodeChanged end) {
    output.accept(end);
    output.accept(
        new NodeChanged(
            end.timeMillis(),
            end.elapsedMillis(),
            end.node(),
            end.agent(),
            NodeState.UP,
            null,
            "was started again",
            false,
            false));
  }

  private void convertSearch(LogsSearched search) {
    for (String failure : search.failures()) {
      String[] fields = failure.split(": ", 2);
      output.accept(new LogMatched(search.timeMillis(), fields[0], false, fields[1]));
    }
    SortedMap<String, String> problemsByNode = new TreeMap<>();
    for (String error : search.errors()) {
      String[] fields = error.split(": ", 2);
      problemsByNode.put(fields[0], fields[1]);
    }
    output.accept(
        new LogsRead(
            search.timeMillis(), false, search.nodeCount(), null, List.of(), problemsByNode));
  }

  /** Without any record, the result is a sweep that never finished. */
  ClusterSwept convertSweep(TestConfiguration configuration, int clusterIndex) {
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
            .map(LegacyRecords::convertSample)
            .toList(),
        List.of(),
        /* hasProbeCommitted= */ false,
        /* lostKey= */ null,
        /* revealedKey= */ null,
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
