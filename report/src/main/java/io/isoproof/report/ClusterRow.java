package io.isoproof.report;

import io.isoproof.run.outcome.ClusterOutcome;
import io.isoproof.run.outcome.Coverage;
import io.isoproof.run.outcome.RunOutcome;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One cluster in a report, with the fields of {@code clusters} in results.json.
 *
 * @param cell null in the report of a single history
 * @param outcome the keyword of an outcome, or {@code undecided}
 * @param coverage null if the cluster's cell has no result
 * @param proofs the paths of its proofs, in the report of a run with cells
 */
public record ClusterRow(
    String name,
    @Nullable String cell,
    String outcome,
    String reason,
    @Nullable Coverage coverage,
    int nodeCount,
    long readNodeCount,
    List<String> proofs) {
  public ClusterRow {
    proofs = Objects.requireNonNullElse(proofs, List.of());
  }

  ClusterRow(ClusterOutcome cluster) {
    this(
        cluster.name(),
        null,
        cluster.formatOutcome(),
        cluster.formatReason(),
        cluster.coverage(),
        cluster.nodeCount(),
        cluster.readNodeCount(),
        List.of());
  }

  /** Returns empty if the cluster is undecided. */
  Optional<RunOutcome.Kind> findKind() {
    return RunOutcome.Kind.findByKeyword(outcome);
  }

  public String formatCoverage() {
    return coverage == null ? "" : coverage.formatSummary();
  }
}
