package io.isoproof.checker;

import io.isoproof.checker.graph.ClusterMap;
import io.isoproof.history.Gap;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.ViolatedModels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives verdicts from proofs. The pipeline's thread uses an instance. */
record ResultFactory(
    CheckOptions options, AnomalyPolicy policy, ClusterMap clusters, AnomalyCounter counter) {
  private static final Comparator<Proof> BY_SIZE =
      Comparator.comparingInt(proof -> proof.transactions().size());
  private static final Comparator<Proof> BY_LAST_RANK =
      Comparator.comparingLong(
          proof ->
              proof.transactions().stream().mapToLong(ProofTransaction::rank).max().orElseThrow());

  /** Returns the result for a growing history, in which no cluster is valid yet. */
  CheckResult createInterimResult(List<Proof> proofs, List<Gap> gaps, CheckStatistics statistics) {
    return createResult(
        proofs, gaps, statistics, _ -> Optional.empty(), _ -> false, /* isFinal= */ false);
  }

  /**
   * Returns the result for a finished history.
   *
   * @param unknownReasonFinder returns why some forbidden types are not ruled out without a proof
   * @param isRuledOut tests whether the forbidden types are ruled out in a cluster without a proof
   */
  CheckResult createFinalResult(
      List<Proof> proofs,
      List<Gap> gaps,
      CheckStatistics statistics,
      Function<Set<AnomalyType>, Optional<String>> unknownReasonFinder,
      IntPredicate isRuledOut) {
    return createResult(
        proofs, gaps, statistics, unknownReasonFinder, isRuledOut, /* isFinal= */ true);
  }

  private CheckResult createResult(
      List<Proof> proofs,
      List<Gap> gaps,
      CheckStatistics statistics,
      Function<Set<AnomalyType>, Optional<String>> unknownReasonFinder,
      IntPredicate isRuledOut,
      boolean isFinal) {
    boolean isUndecidable = !gaps.isEmpty() || isEmpty(statistics);
    Function<Set<AnomalyType>, Verdict> verdictFinder =
        types ->
            isUndecidable ? Verdict.UNKNOWN : decideVerdict(proofs, types, unknownReasonFinder);
    Map<ConsistencyModel, Verdict> modelVerdicts = new EnumMap<>(ConsistencyModel.class);
    policy
        .forbiddenTypesByModel()
        .forEach((model, types) -> modelVerdicts.put(model, verdictFinder.apply(types)));
    List<Proof> violations =
        proofs.stream().filter(proof -> proof.violates(policy.forbiddenTypes())).toList();
    Map<AnomalyType, List<Proof>> forbidden = selectCoveredAndOtherExamples(violations);
    BitSet invalidClusters = clusters.selectClusters(violations);
    Map<Integer, Verdict> clusterVerdicts = new TreeMap<>();
    for (int cluster : clusters.selectClusters().stream().toArray()) {
      Verdict verdict = Verdict.UNKNOWN;
      if (!isUndecidable && invalidClusters.get(cluster)) {
        verdict = Verdict.INVALID;
      } else if (!isUndecidable && clusters.hasCommit(cluster) && isRuledOut.test(cluster)) {
        verdict = Verdict.VALID;
      }
      clusterVerdicts.put(cluster, verdict);
    }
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
        statistics,
        Collections.unmodifiableMap(clusterVerdicts),
        counter.listCounts(forbidden, isFinal && gaps.isEmpty()),
        null);
  }

  /** The proofs of known anomalies displace no other. */
  private Map<AnomalyType, List<Proof>> selectCoveredAndOtherExamples(List<Proof> violations) {
    Map<AnomalyType, List<Proof>> examples = new EnumMap<>(AnomalyType.class);
    for (List<Proof> part :
        violations.stream().collect(Collectors.partitioningBy(counter::isCovered)).values()) {
      selectForbiddenExamples(part)
          .forEach((type, proofs) -> examples.merge(type, proofs, ResultFactory::mergeBySize));
    }
    return Collections.unmodifiableMap(examples);
  }

  private static List<Proof> mergeBySize(List<Proof> first, List<Proof> second) {
    return Stream.concat(first.stream(), second.stream()).sorted(BY_SIZE).toList();
  }

  /** Adds to the examples of each type one proof for each cluster that they would leave out. */
  private Map<AnomalyType, List<Proof>> selectForbiddenExamples(List<Proof> violations) {
    Map<AnomalyType, List<Proof>> examples = new EnumMap<>(AnomalyType.class);
    examples.putAll(selectExamples(violations, _ -> true, AnomalyPolicy.FORBIDDEN_EXAMPLE_COUNT));
    BitSet shownClusters =
        clusters.selectClusters(examples.values().stream().flatMap(List::stream).toList());
    for (Proof proof : violations.stream().sorted(BY_SIZE).toList()) {
      BitSet newClusters = clusters.selectClusters(List.of(proof));
      newClusters.andNot(shownClusters);
      if (!newClusters.isEmpty()) {
        shownClusters.or(newClusters);
        examples.merge(proof.type(), List.of(proof), ResultFactory::mergeBySize);
      }
    }
    return Collections.unmodifiableMap(examples);
  }

  /** Returns {@code result} with those of {@code addedProofs} that {@code options} forbid. */
  CheckResult addProofs(CheckResult result, List<Proof> addedProofs) {
    if (!violatesAny(addedProofs, policy.forbiddenTypes())) {
      return result;
    }
    List<Proof> proofs = new ArrayList<>(addedProofs);
    result.proofs().values().forEach(proofs::addAll);
    result.permittedProofs().values().forEach(proofs::addAll);
    return createFinalResult(
            proofs,
            result.gaps(),
            result.statistics(),
            types ->
                policy.forbiddenTypesByModel().entrySet().stream()
                    .filter(entry -> entry.getValue().equals(types))
                    .filter(entry -> result.modelVerdicts().get(entry.getKey()) != Verdict.VALID)
                    .findAny()
                    .map(_ -> result.reason()),
            cluster -> result.clusterVerdicts().get(cluster) == Verdict.VALID)
        .withKnownCheck(result.knownCheck());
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

    Map<AnomalyType, List<Proof>> examples = new EnumMap<>(AnomalyType.class);
    proofs.stream()
        .filter(filter)
        .distinct()
        .sorted(
            Comparator.comparing((Proof proof) -> !proof.violates(alwaysForbidden))
                .thenComparing(BY_SIZE))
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
                        .sorted(BY_SIZE)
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
