package io.isoproof.report.explain;

import io.isoproof.proof.Proof;
import io.isoproof.report.ClusterRow;
import io.isoproof.report.IncidentRow;
import io.isoproof.report.RunDetails;
import io.isoproof.report.RunResults;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestConfiguration.DatabaseSection;
import io.isoproof.run.outcome.Finding;
import io.isoproof.run.outcome.ProofClusters;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a bundle is about: a proof, an incident or both, or else a finding.
 *
 * @param results those of the history that has it, which in a run with cells is one cell's
 */
public record BugSubject(
    RunResults results,
    @Nullable Proof proof,
    @Nullable IncidentRow incident,
    @Nullable Finding finding) {

  /** Returns the index of the subject's cluster among those of its history. */
  public int findClusterIndex(TestConfiguration configuration) {
    if (proof != null) {
      return ProofClusters.computeClusterIndex(proof);
    }
    DatabaseSection database = configuration.database();
    String name =
        incident != null
            ? incident.incident().cluster()
            : finding != null ? finding.cluster() : null;
    for (int index = 0; index < database.countClusters(); index++) {
      if (database.formatClusterName(index).equals(name)) {
        return index;
      }
    }
    List<String> nodes = configuration.listProcessNames(TargetRole.DATABASE);
    return finding == null || finding.node() == null
        ? 0
        : Math.max(0, nodes.indexOf(finding.node())) / database.nodeCount();
  }

  /** Returns what the plugin reported about the servers of a cluster. */
  public Map<String, String> getServerFacts(int clusterIndex) {
    List<ClusterRow> clusters = results.findDetails().map(RunDetails::clusters).orElse(List.of());
    return clusterIndex < clusters.size() ? clusters.get(clusterIndex).server() : Map.of();
  }

  /** Returns the wall time from which the reports count, if a run recorded the history. */
  Optional<Long> findOriginMillis() {
    return results.findDetails().map(details -> details.run().workloadStartTimeMillis());
  }

  /** Returns the wall times from the run's start to that of its last phase, or else zeros. */
  TimeWindow findRunPeriod() {
    RunDetails details = results.details();
    if (details == null) {
      return new TimeWindow(0, 0);
    }
    long startMillis = Objects.requireNonNullElse(details.run().startTimeMillis(), 0L);
    return new TimeWindow(
        startMillis,
        details.phases().stream()
            .mapToLong(phase -> phase.value().timeMillis())
            .reduce(startMillis, Math::max));
  }

  /** Returns the anomaly's type, or the finding's check or kind. */
  public String formatName() {
    if (proof != null) {
      return proof.type().toString();
    }
    if (incident != null) {
      return incident.incident().anomalies().getFirst().type().toString();
    }
    return Optional.ofNullable(finding)
        .map(
            reason ->
                reason.check() != null ? reason.check() : Keywords.formatKeyword(reason.kind()))
        .orElseThrow();
  }
}
