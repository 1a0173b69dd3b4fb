package io.isoproof.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.api.PluginOption;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.ClusterOutcome;
import io.isoproof.run.outcome.Coverage;
import io.isoproof.run.outcome.RunEvidence;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.TargetRole;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One cluster in a report, with the fields of {@code clusters} in results.json.
 *
 * @param cell null in the report of a single history
 * @param outcome the keyword of an outcome, or {@code undecided}
 * @param coverage null if the cluster's cell has no result
 * @param proofs the paths of its proofs, if the run has several clusters
 * @param options those that override the run's in this cluster
 * @param server what the plugin reports about its servers, such as their version
 * @param versions each node's versions in order, if the run has an upgrade
 */
public record ClusterRow(
    String name,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cell,
    String outcome,
    String reason,
    @Nullable Coverage coverage,
    int nodeCount,
    long readNodeCount,
    List<String> proofs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, String> options,
    SortedMap<String, String> server,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> versions) {
  public ClusterRow {
    versions = Objects.requireNonNullElse(versions, Map.of());
  }

  static List<ClusterRow> listRows(CheckReport report, RunEvidence evidence) {
    Map<String, List<String>> pathsByCluster = new HashMap<>();
    for (ProofFile file : report.listProofFiles()) {
      for (String name : report.listClusterNames(file)) {
        pathsByCluster.computeIfAbsent(name, _ -> new ArrayList<>()).add(file.path());
      }
    }
    TestConfiguration configuration = report.runLog().findRunStart().orElseThrow().configuration();
    List<Map<String, String>> options = configuration.database().clusterOptions();
    List<String> nodes =
        configuration.faults().streamFaults().anyMatch(fault -> fault.hasType(FaultTypes.UPGRADE))
            ? configuration.listProcessNames(TargetRole.DATABASE)
            : List.of();
    List<ClusterRow> rows = new ArrayList<>();
    for (ClusterOutcome cluster : evidence.clusters()) {
      int clusterIndex = rows.size();
      rows.add(
          new ClusterRow(
              cluster.name(),
              null,
              cluster.formatOutcome(),
              cluster.formatReason(),
              cluster.coverage(),
              cluster.nodeCount(),
              cluster.readNodeCount(),
              pathsByCluster.getOrDefault(cluster.name(), List.of()),
              new TreeMap<>(options.get(clusterIndex)),
              new TreeMap<>(report.runLog().getServerFacts(clusterIndex)),
              listVersions(report.runLog(), configuration.database(), nodes, clusterIndex)));
    }
    return rows;
  }

  private static Map<String, List<String>> listVersions(
      RunLog log,
      TestConfiguration.DatabaseSection database,
      List<String> nodes,
      int clusterIndex) {
    Map<String, List<String>> versionsByNode = new LinkedHashMap<>();
    String initialVersion = database.resolveOptions(clusterIndex).get(PluginOption.VERSION);
    if (initialVersion != null) {
      for (String node : database.selectClusterPart(nodes, clusterIndex)) {
        versionsByNode.put(node, log.getNodeTimeline().listVersions(node, initialVersion));
      }
    }
    return versionsByNode;
  }

  /** Returns empty if the cluster is undecided. */
  Optional<RunOutcome.Kind> findKind() {
    return RunOutcome.Kind.findByKeyword(outcome);
  }

  public String formatCoverage() {
    return coverage == null ? "" : coverage.formatSummary();
  }
}
