package io.isoproof.checker;

import io.isoproof.history.Gap;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ViolatedModels;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a check. Maps iterate in the declaration order of their keys.
 *
 * @param reason one sentence that explains {@code verdict}
 * @param models the models that decided {@code verdict}
 * @param extraTypes {@link CheckOptions#extraAnomalyTypes}, with the types that they include
 * @param proofs verified examples of each anomaly type that the options forbid, shortest first
 * @param permittedProofs with {@link CheckOptions#allModels}, examples of the types that only other
 *     models forbid
 * @param violatedModels the models that {@code proofs} and {@code permittedProofs} rule out
 * @param modelVerdicts the verdict for each of {@code models}, or for every model with {@link
 *     CheckOptions#allModels}
 * @param clusterVerdicts by the index of each cluster that has a key, the verdict of its own
 *     transactions. A history that no run with several clusters recorded is cluster 0
 * @param anomalyCounts the counts of the forbidden anomalies, by type, cluster and node
 * @param knownCheck null unless a finished history was checked with known patterns
 */
public record CheckResult(
    Verdict verdict,
    String reason,
    List<ConsistencyModel> models,
    Set<AnomalyType> extraTypes,
    Map<AnomalyType, List<Proof>> proofs,
    Map<AnomalyType, List<Proof>> permittedProofs,
    ViolatedModels violatedModels,
    Map<ConsistencyModel, Verdict> modelVerdicts,
    List<Gap> gaps,
    CheckStatistics statistics,
    Map<Integer, Verdict> clusterVerdicts,
    List<AnomalyCount> anomalyCounts,
    @Nullable KnownCheckResult knownCheck) {

  /** Creates the result of a check of one cluster, without extra types and counts. */
  public CheckResult(
      Verdict verdict,
      String reason,
      List<ConsistencyModel> models,
      Map<AnomalyType, List<Proof>> proofs,
      Map<AnomalyType, List<Proof>> permittedProofs,
      ViolatedModels violatedModels,
      Map<ConsistencyModel, Verdict> modelVerdicts,
      List<Gap> gaps,
      CheckStatistics statistics) {
    this(
        verdict,
        reason,
        models,
        Set.of(),
        proofs,
        permittedProofs,
        violatedModels,
        modelVerdicts,
        gaps,
        statistics,
        Map.of(0, verdict),
        List.of(),
        null);
  }

  /** Returns this result with the overall verdict unknown. It keeps {@code modelVerdicts}. */
  public CheckResult withUnknownVerdict(String newReason) {
    return withVerdicts(Verdict.UNKNOWN, newReason, modelVerdicts);
  }

  /**
   * Returns this result with the verdict unknown for each valid model that passes {@code filter}.
   */
  public CheckResult withUnknownModels(Predicate<ConsistencyModel> filter) {
    Map<ConsistencyModel, Verdict> verdicts = new LinkedHashMap<>(modelVerdicts);
    verdicts.replaceAll(
        (model, old) -> old == Verdict.VALID && filter.test(model) ? Verdict.UNKNOWN : old);
    return withVerdicts(verdict, reason, verdicts);
  }

  /** Returns whether any verdict depends on real-time order. */
  public boolean usesRealtimeOrder() {
    return AnomalyPolicy.hasRealtimeType(extraTypes)
        || modelVerdicts.keySet().stream()
            .anyMatch(model -> AnomalyPolicy.hasRealtimeType(model.getForbiddenAnomalies()));
  }

  /** Returns this result with more proofs of the types that it already has. */
  CheckResult withExamples(List<Proof> examples) {
    Map<AnomalyType, List<Proof>> allProofs = new LinkedHashMap<>(proofs);
    allProofs.replaceAll(
        (type, earlier) ->
            Stream.concat(earlier.stream(), examples.stream().filter(proof -> proof.type() == type))
                .distinct()
                .sorted(Comparator.comparingInt(proof -> proof.transactions().size()))
                .toList());
    return new CheckResult(
        verdict,
        reason,
        models,
        extraTypes,
        Collections.unmodifiableMap(allProofs),
        permittedProofs,
        violatedModels,
        modelVerdicts,
        gaps,
        statistics,
        clusterVerdicts,
        anomalyCounts,
        knownCheck);
  }

  CheckResult withKnownCheck(@Nullable KnownCheckResult newCheck) {
    return new CheckResult(
        verdict,
        reason,
        models,
        extraTypes,
        proofs,
        permittedProofs,
        violatedModels,
        modelVerdicts,
        gaps,
        statistics,
        clusterVerdicts,
        anomalyCounts,
        newCheck);
  }

  public CheckResult withReason(String newReason) {
    return withVerdicts(verdict, newReason, modelVerdicts);
  }

  private CheckResult withVerdicts(
      Verdict newVerdict, String newReason, Map<ConsistencyModel, Verdict> verdicts) {
    return new CheckResult(
        newVerdict,
        newReason,
        models,
        extraTypes,
        proofs,
        permittedProofs,
        violatedModels,
        verdicts,
        gaps,
        statistics,
        clusterVerdicts,
        anomalyCounts,
        knownCheck);
  }
}
