package io.isoproof.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.CheckStatistics;
import io.isoproof.checker.Verdict;
import io.isoproof.history.Gap;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.run.incident.Incident;
import io.isoproof.run.incident.KnownAnomalyResult;
import io.isoproof.run.outcome.Finding;
import io.isoproof.run.outcome.RunOutcome;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The content of results.json, except the proofs. Each component is the field with the same name,
 * and {@link ResultsJson} reads and writes it.
 *
 * @param details the fields that only a run has, or null for a history that no run recorded
 * @param proofFiles the digest of each proof, by the path of its file
 */
public record RunResults(
    @JsonProperty("valid?") Verdict verdict,
    List<AnomalyType> anomalyTypes,
    List<ConsistencyModel> not,
    List<ConsistencyModel> alsoNot,
    RunOutcome.Kind outcome,
    int exitCode,
    String reason,
    List<CellScoped<Finding>> findings,
    String history,
    List<ConsistencyModel> consistencyModels,
    Map<ConsistencyModel, Verdict> modelVerdicts,
    List<AnomalyType> permittedAnomalyTypes,
    List<AnomalyTotal> anomalyCounts,
    List<CellScoped<Incident>> incidents,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<KnownAnomalyResult> knownAnomalies,
    List<Gap> gaps,
    CheckStatistics statistics,
    @JsonUnwrapped @Nullable RunDetails details,
    Map<String, String> proofFiles) {

  /** Jackson creates an unwrapped value even if the document has none of its fields. */
  public RunResults {
    details = Optional.ofNullable(details).filter(RunDetails::hasIdentity).orElse(null);
  }

  public static RunResults summarizeReport(Report report) {
    CheckResult result = report.result();
    return new RunResults(
        result.verdict(),
        sortByName(result.proofs().keySet()),
        sortByName(result.violatedModels().not()),
        sortByName(result.violatedModels().alsoNot()),
        report.getKind(),
        report.getKind().getExitCode(),
        result.reason(),
        report.listFindings(),
        report.historyPath(),
        sortByName(result.models()),
        result.modelVerdicts(),
        sortByName(result.permittedProofs().keySet()),
        report.listAnomalyTotals(),
        report.listIncidents(),
        report.listKnownAnomalies(),
        result.gaps(),
        result.statistics(),
        report.findDetails().orElse(null),
        report.computeProofDigests());
  }

  public Optional<RunDetails> findDetails() {
    return Optional.ofNullable(details);
  }

  private static <T> List<T> sortByName(Collection<T> values) {
    return values.stream().sorted(Comparator.comparing(Object::toString)).toList();
  }
}
