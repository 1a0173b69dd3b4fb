package io.isoproof.report.html;

import io.isoproof.report.CheckReport;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.ProofClusters;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.WorkerCounts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Plots when each node of one cluster committed transactions other than as a replica. Unlike an
 * answer of the database, this also shows two primaries at once.
 */
final class PrimaryPlot {
  private static final int MAX_NODE_COUNT = 20;
  private static final int MAX_POINT_COUNT = 2_000;

  private PrimaryPlot() {}

  /** Returns the plot for the cluster of the leading proof, or else for the first cluster. */
  static Plot createPlot(CheckReport report) {
    RunLog log = report.runLog();
    TestConfiguration configuration = log.findRunStart().orElseThrow().configuration();
    TestConfiguration.DatabaseSection database = configuration.database();
    int clusterIndex =
        report
            .findLeadingProof()
            .filter(_ -> database.namesClusters())
            .map(file -> ProofClusters.computeClusterIndex(file.proof()))
            .orElse(0);
    long stepMillis =
        Math.max(
            WorkerCounts.INTERVAL_MILLIS, Math.ceilDiv(log.getWorkloadMillis(), MAX_POINT_COUNT));
    int pointCount = (int) Math.ceilDiv(log.getWorkloadMillis(), stepMillis);
    Map<String, BitSet> pointsByNode = new LinkedHashMap<>();
    database
        .selectClusterPart(configuration.listProcessNames(TargetRole.DATABASE), clusterIndex)
        .forEach(node -> pointsByNode.put(node, new BitSet()));
    for (ControlRecord.CountsRecorded recorded : log.getCounts()) {
      WorkerCounts counts = recorded.counts();
      int from = Math.clamp(Math.round((double) counts.startMillis() / stepMillis), 0, pointCount);
      int to =
          Math.clamp(
              Math.round((double) counts.endMillis() / stepMillis), from + 1, pointCount + 1);
      counts.selectPrimaries().stream()
          .map(pointsByNode::get)
          .filter(Objects::nonNull)
          .forEach(points -> points.set(from, to));
    }
    List<Integer> indexes = IntStream.range(0, pointCount).boxed().toList();
    List<Plot.Series> series = new ArrayList<>();
    pointsByNode.forEach(
        (node, points) -> {
          int row = series.size();
          if (!points.isEmpty() && row < MAX_NODE_COUNT) {
            series.add(
                Plot.Series.create(
                    node, "blue", indexes, index -> points.get(index) ? row : Double.NaN));
          }
        });
    return new Plot(
        "Primaries: the nodes that committed transactions, other than as a replica",
        Plot.Style.MARKERS,
        indexes.stream().map(index -> (index + 0.5) * stepMillis / 1e3).toList(),
        series);
  }
}
