package io.isoproof.checker;

import io.isoproof.history.Gap;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ViolatedModels;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Derives verdicts from proofs. */
final class ResultFactory {
  private ResultFactory() {}

  static CheckResult createResult(
      CheckOptions options,
      AnomalyPolicy policy,
      Map<AnomalyType, List<Proof>> allProofs,
      List<Gap> gaps,
      CheckStatistics statistics) {
    Map<AnomalyType, List<Proof>> forbidden = new EnumMap<>(AnomalyType.class);
    Map<AnomalyType, List<Proof>> permitted = new EnumMap<>(AnomalyType.class);
    allProofs.forEach(
        (type, proofs) ->
            (policy.forbiddenTypes().contains(type) ? forbidden : permitted).put(type, proofs));
    boolean isUnknown = !gaps.isEmpty() || isEmpty(statistics);
    Map<ConsistencyModel, Verdict> modelVerdicts = new EnumMap<>(ConsistencyModel.class);
    for (ConsistencyModel model :
        options.allModels()
            ? ConsistencyModel.listReportedModels(options.models())
            : options.models()) {
      modelVerdicts.put(
          model, decideVerdict(isUnknown, allProofs.keySet().stream().anyMatch(model::forbids)));
    }
    return new CheckResult(
        decideVerdict(isUnknown, !forbidden.isEmpty()),
        explainVerdict(forbidden.keySet(), gaps, statistics),
        options.models(),
        Collections.unmodifiableMap(forbidden),
        Collections.unmodifiableMap(permitted),
        ViolatedModels.of(allProofs.keySet(), options.models()),
        Collections.unmodifiableMap(modelVerdicts),
        gaps,
        statistics);
  }

  private static boolean isEmpty(CheckStatistics statistics) {
    return statistics.okCount() == 0 || statistics.keyCount() == 0;
  }

  private static Verdict decideVerdict(boolean isUnknown, boolean isViolated) {
    if (isUnknown) {
      return Verdict.UNKNOWN;
    }
    return isViolated ? Verdict.INVALID : Verdict.VALID;
  }

  static String explainVerdict(Set<AnomalyType> types, List<Gap> gaps, CheckStatistics statistics) {
    String names = types.stream().map(AnomalyType::toString).collect(Collectors.joining(", "));
    if (!gaps.isEmpty()) {
      return "The history has "
          + (gaps.size() == 1 ? "a gap" : gaps.size() + " gaps")
          + (types.isEmpty()
              ? ", and the missing operations could hide an anomaly."
              : ", but these anomalies hold whatever is missing: " + names + ".");
    }
    if (isEmpty(statistics)) {
      return statistics.okCount() == 0
          ? "No transaction is known to have committed, so the history shows nothing."
          : "No transaction has a micro-operation, so the history shows nothing.";
    }
    return types.isEmpty()
        ? "The history has no forbidden anomaly."
        : "The history has forbidden anomalies: " + names + ".";
  }
}
