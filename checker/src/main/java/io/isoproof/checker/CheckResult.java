package io.isoproof.checker;

import io.isoproof.history.Gap;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ViolatedModels;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The result of a check. Maps iterate in the declaration order of their keys.
 *
 * @param reason one sentence that explains {@code verdict}
 * @param models the models that decided {@code verdict}
 * @param proofs verified examples of each anomaly type that the options forbid, shortest first
 * @param permittedProofs with {@link CheckOptions#allModels}, examples of the types that only other
 *     models forbid
 * @param violatedModels the models that {@code proofs} and {@code permittedProofs} rule out
 * @param modelVerdicts the verdict for each of {@code models}, or for every model with {@link
 *     CheckOptions#allModels}
 */
public record CheckResult(
    Verdict verdict,
    String reason,
    List<ConsistencyModel> models,
    Map<AnomalyType, List<Proof>> proofs,
    Map<AnomalyType, List<Proof>> permittedProofs,
    ViolatedModels violatedModels,
    Map<ConsistencyModel, Verdict> modelVerdicts,
    List<Gap> gaps,
    CheckStatistics statistics) {

  /** Returns this result with the verdict unknown, for a run that tested too little to pass. */
  public CheckResult withUnknownVerdict(String newReason) {
    Map<ConsistencyModel, Verdict> verdicts = new LinkedHashMap<>(modelVerdicts);
    verdicts.replaceAll((_, old) -> old == Verdict.VALID ? Verdict.UNKNOWN : old);
    return withVerdicts(Verdict.UNKNOWN, newReason, verdicts);
  }

  /**
   * Returns this result with only the proofs that pass {@code filter}. A verdict that rested on the
   * others is unknown.
   */
  public CheckResult filterProofs(Predicate<Proof> filter, String reasonIfUnknown) {
    Map<AnomalyType, List<Proof>> forbidden = filterProofs(proofs, filter);
    Map<AnomalyType, List<Proof>> permitted = filterProofs(permittedProofs, filter);
    if (forbidden.equals(proofs) && permitted.equals(permittedProofs)) {
      return this;
    }
    List<AnomalyType> types =
        Stream.concat(forbidden.keySet().stream(), permitted.keySet().stream()).toList();
    Map<ConsistencyModel, Verdict> verdicts = new LinkedHashMap<>(modelVerdicts);
    verdicts.replaceAll(
        (model, old) ->
            old == Verdict.INVALID && types.stream().noneMatch(model::forbids)
                ? Verdict.UNKNOWN
                : old);
    boolean isUnproven = verdict == Verdict.INVALID && forbidden.isEmpty();
    String newReason = reason;
    if (isUnproven) {
      newReason = reasonIfUnknown;
    } else if (!forbidden.equals(proofs)) {
      newReason = ResultFactory.explainVerdict(forbidden.keySet(), gaps, statistics);
    }
    return new CheckResult(
        isUnproven ? Verdict.UNKNOWN : verdict,
        newReason,
        models,
        forbidden,
        permitted,
        ViolatedModels.of(types, models),
        verdicts,
        gaps,
        statistics);
  }

  private static Map<AnomalyType, List<Proof>> filterProofs(
      Map<AnomalyType, List<Proof>> proofsByType, Predicate<Proof> filter) {
    Map<AnomalyType, List<Proof>> filtered = new LinkedHashMap<>(proofsByType);
    filtered.replaceAll((_, examples) -> examples.stream().filter(filter).toList());
    filtered.values().removeIf(List::isEmpty);
    return Collections.unmodifiableMap(filtered);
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
        proofs,
        permittedProofs,
        violatedModels,
        verdicts,
        gaps,
        statistics);
  }
}
