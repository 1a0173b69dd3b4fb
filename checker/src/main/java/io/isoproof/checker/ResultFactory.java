package io.isoproof.checker;

import io.isoproof.history.Gap;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.ViolatedModels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives verdicts from proofs. */
final class ResultFactory {
  private static final Comparator<Proof> BY_LAST_RANK =
      Comparator.comparingLong(
          proof ->
              proof.transactions().stream().mapToLong(ProofTransaction::rank).max().orElseThrow());

  private ResultFactory() {}

  /**
   * Returns the result for {@code proofs}.
   *
   * @param unknownReasonFinder returns why some forbidden types are not ruled out without a proof
   */
  static CheckResult createResult(
      CheckOptions options,
      AnomalyPolicy policy,
      List<Proof> proofs,
      List<Gap> gaps,
      CheckStatistics statistics,
      Function<Set<AnomalyType>, Optional<String>> unknownReasonFinder) {
    boolean isUndecidable = !gaps.isEmpty() || isEmpty(statistics);
    Function<Set<AnomalyType>, Verdict> verdictFinder =
        types ->
            isUndecidable ? Verdict.UNKNOWN : decideVerdict(proofs, types, unknownReasonFinder);
    Map<ConsistencyModel, Verdict> modelVerdicts = new EnumMap<>(ConsistencyModel.class);
    policy
        .forbiddenTypesByModel()
        .forEach((model, types) -> modelVerdicts.put(model, verdictFinder.apply(types)));
    Map<AnomalyType, List<Proof>> forbidden =
        selectExamples(
            proofs,
            proof -> proof.violates(policy.forbiddenTypes()),
            AnomalyPolicy.FORBIDDEN_EXAMPLE_COUNT);
    Map<AnomalyType, List<Proof>> permitted =
        selectExamples(
            proofs,
            proof -> options.allModels() && !forbidden.containsKey(proof.type()),
            AnomalyPolicy.PERMITTED_EXAMPLE_COUNT);
    String reason = explainVerdict(forbidden.keySet(), gaps, statistics);
    if (forbidden.isEmpty() && !isUndecidable) {
      reason = unknownReasonFinder.apply(policy.forbiddenTypes()).orElse(reason);
    }
    List<Proof> examples =
        Stream.concat(forbidden.values().stream(), permitted.values().stream())
            .flatMap(List::stream)
            .toList();
    return new CheckResult(
        verdictFinder.apply(policy.forbiddenTypes()),
        reason,
        options.models(),
        AnomalyPolicy.listExtraTypes(options),
        forbidden,
        permitted,
        ViolatedModels.of(
            model -> violatesAny(examples, model.getForbiddenAnomalies()), options.models()),
        Collections.unmodifiableMap(modelVerdicts),
        gaps,
        statistics);
  }

  /** Returns {@code result} with those of {@code addedProofs} that {@code options} forbid. */
  static CheckResult addProofs(CheckResult result, CheckOptions options, List<Proof> addedProofs) {
    AnomalyPolicy policy = AnomalyPolicy.fromOptions(options);
    if (!violatesAny(addedProofs, policy.forbiddenTypes())) {
      return result;
    }
    List<Proof> proofs = new ArrayList<>(addedProofs);
    result.proofs().values().forEach(proofs::addAll);
    result.permittedProofs().values().forEach(proofs::addAll);
    return createResult(
        options,
        policy,
        proofs,
        result.gaps(),
        result.statistics(),
        types ->
            policy.forbiddenTypesByModel().entrySet().stream()
                .filter(entry -> entry.getValue().equals(types))
                .filter(entry -> result.modelVerdicts().get(entry.getKey()) != Verdict.VALID)
                .findAny()
                .map(_ -> result.reason()));
  }

  private static Verdict decideVerdict(
      List<Proof> proofs,
      Set<AnomalyType> types,
      Function<Set<AnomalyType>, Optional<String>> unknownReasonFinder) {
    if (violatesAny(proofs, types)) {
      return Verdict.INVALID;
    }
    return unknownReasonFinder.apply(types).isPresent() ? Verdict.UNKNOWN : Verdict.VALID;
  }

  private static boolean violatesAny(List<Proof> proofs, Set<AnomalyType> types) {
    return proofs.stream().anyMatch(proof -> proof.violates(types));
  }

  /**
   * Prefers the proofs of each type that hold where reads may be dirty, and then short ones. The
   * one that ends first is always kept.
   */
  private static Map<AnomalyType, List<Proof>> selectExamples(
      List<Proof> proofs, Predicate<Proof> filter, int count) {
    Set<AnomalyType> alwaysForbidden = ConsistencyModel.READ_UNCOMMITTED.getForbiddenAnomalies();
    alwaysForbidden.add(AnomalyType.LOST_WRITE);
    Comparator<Proof> bySize = Comparator.comparingInt(proof -> proof.transactions().size());
    Map<AnomalyType, List<Proof>> examples = new EnumMap<>(AnomalyType.class);
    proofs.stream()
        .filter(filter)
        .distinct()
        .sorted(
            Comparator.comparing((Proof proof) -> !proof.violates(alwaysForbidden))
                .thenComparing(bySize))
        .collect(Collectors.groupingBy(Proof::type))
        .forEach(
            (type, group) ->
                examples.put(
                    type,
                    Stream.concat(
                            Stream.of(group.getFirst(), Collections.min(group, BY_LAST_RANK)),
                            group.stream())
                        .distinct()
                        .limit(count)
                        .sorted(bySize)
                        .toList()));
    return Collections.unmodifiableMap(examples);
  }

  private static boolean isEmpty(CheckStatistics statistics) {
    return statistics.okCount() == 0 || statistics.keyCount() == 0;
  }

  private static String explainVerdict(
      Set<AnomalyType> types, List<Gap> gaps, CheckStatistics statistics) {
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
