package io.isoproof.checker.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Verdict;
import io.isoproof.checker.search.CycleTypes;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.verify.HistoryVerifier;
import io.isoproof.proof.verify.ProofVerifier;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** Asserts the properties of a checker on one history, and counts what it saw. Thread-safe. */
final class OracleComparison {
  private static final int VARIANT_ODDS = 8;
  private static final List<ConsistencyModel> MODELS =
      ConsistencyModel.listReportedModels(List.of());

  private static final List<ConsistencyModel> DIRTY_READ_MODELS =
      MODELS.stream().filter(model -> model.toString().endsWith("read-uncommitted")).toList();

  /** The types that have a search of their own. */
  private static final AnomalyType[] SINGLE_TYPES = {
    AnomalyType.G_SINGLE_ITEM,
    AnomalyType.G_SINGLE_ITEM_PROCESS,
    AnomalyType.G_SINGLE_ITEM_REALTIME,
    AnomalyType.G_SINGLE,
    AnomalyType.G_SINGLE_PROCESS,
    AnomalyType.G_SINGLE_REALTIME
  };

  private final SeededChecker checker;
  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

  /** The checker under test; {@code seed} selects its internal configuration. */
  interface SeededChecker {
    CheckResult checkHistory(HistorySource history, CheckOptions options, long seed);
  }

  OracleComparison(SeededChecker checker) {
    this.checker = checker;
  }

  Map<String, Long> getCounts() {
    return counts;
  }

  /** Checks all models, and for some seeds one variant of the check. */
  void assertProperties(List<RecordedTransaction> history, long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    ConsistencyModel model = MODELS.get(random.nextInt(MODELS.size()));
    CheckOptions options = CheckOptions.forModels(model).withAllModels(true).withThreadCount(1);
    HistorySource source = new InMemoryHistory(history, 1 << random.nextInt(4), List.of());
    CheckResult result = checker.checkHistory(source, options, seed);
    assertVerdicts(new Oracle(history), result);
    assertProofs(source, result);
    assertExtraAnomalyTypes(history, source, result, seed);
    switch (random.nextInt(VARIANT_ODDS)) {
      case 0 -> {
        CheckOptions otherResources =
            options
                .withThreadCount(random.nextInt(2, 6))
                .withMemoryLimitBytes(1L << random.nextInt(32));
        assertThat(checker.checkHistory(source, otherResources, seed)).isEqualTo(result);
        addCount("variant with other resources");
      }
      case 1 -> {
        for (ConsistencyModel single : List.of(model, MODELS.get(random.nextInt(MODELS.size())))) {
          assertThat(
                  checker
                      .checkHistory(source, CheckOptions.forModels(single).withThreadCount(1), seed)
                      .verdict())
              .as("verdict for %s alone", single)
              .isEqualTo(result.modelVerdicts().get(single));
        }
        addCount("variant with one model");
      }
      case 2 -> assertSoundnessWithGap(history, options, random, seed);
      case 3, 4 -> assertMonotonicity(history, result, options, random, seed);
      default -> assertCombinedVerdict(history, source, random, seed);
    }
  }

  private void assertVerdicts(Oracle oracle, CheckResult result) {
    List<ConsistencyModel> violatedModels = listViolatedModels(result);
    for (ConsistencyModel model : MODELS) {
      boolean isValid = oracle.satisfiesModel(model);
      addCount(model + (isValid ? " valid" : " invalid"));
      if (isValid) {
        assertThat(violatedModels).as("false anomaly").doesNotContain(model);
      } else if (!violatedModels.contains(model)) {
        assertThat(isStatedLimit(oracle, model)).as("missed violation of %s", model).isTrue();
        assertThat(result.modelVerdicts().get(model))
            .as("missed violation of %s", model)
            .isEqualTo(Verdict.UNKNOWN);
        addCount(model + " stated limit");
      }
    }
    boolean hasLostWrite = result.proofs().containsKey(AnomalyType.LOST_WRITE);
    assertThat(hasLostWrite)
        .as("lost write")
        .isIn(
            oracle.hasLostWrite(result.models().getFirst(), /* requireCertainty= */ true),
            oracle.hasLostWrite(result.models().getFirst(), /* requireCertainty= */ false));
    boolean isInvalid = hasLostWrite || violatedModels.containsAll(result.models());
    boolean hasCommit =
        oracle.history().stream().anyMatch(transaction -> transaction.outcome() == Outcome.OK);
    Verdict verdictWithoutAnomaly =
        oracle.hasUnsweptAppend(result.models().getFirst()) ? Verdict.UNKNOWN : Verdict.VALID;
    if (!isInvalid && result.reason().contains("Either order of them")) {
      assertThat(oracle.satisfiesModel(result.models().getFirst())).as("false conflict").isFalse();
      verdictWithoutAnomaly = Verdict.UNKNOWN;
    }
    assertThat(result.verdict())
        .isEqualTo(
            !hasCommit ? Verdict.UNKNOWN : isInvalid ? Verdict.INVALID : verdictWithoutAnomaly)
        .isEqualTo(result.modelVerdicts().get(result.models().getFirst()));
  }

  /** Forbids one more type twice, under any model. Forbidding more never passes more. */
  private void assertExtraAnomalyTypes(
      List<RecordedTransaction> history, HistorySource source, CheckResult allModels, long seed) {
    SplittableRandom random = new SplittableRandom(seed).split().split();
    ConsistencyModel model = selectAny(ConsistencyModel.values(), random);
    CheckOptions options = CheckOptions.forModels(model).withThreadCount(1);
    Verdict previousVerdict = checker.checkHistory(source, options, seed).verdict();
    Set<AnomalyType> extraTypes = EnumSet.noneOf(AnomalyType.class);
    for (int round = 0; round < 2; round++) {
      AnomalyType type =
          selectAny(random.nextInt(3) == 0 ? SINGLE_TYPES : AnomalyType.values(), random);
      extraTypes.add(type);
      options = options.withExtraAnomalyTypes(extraTypes).withAllModels(random.nextInt(4) == 0);
      CheckResult result = checker.checkHistory(source, options, seed);
      boolean hasType =
          type.isCycle()
              ? new CycleEnumeration(history).hasCycle(type)
              : type != AnomalyType.LOST_WRITE
                  && streamProofs(allModels).anyMatch(proof -> proof.type() == type);
      if (hasType || previousVerdict == Verdict.INVALID) {
        assertThat(result.verdict())
            .as("missed violation under %s", options)
            .isEqualTo(Verdict.INVALID);
      } else if (previousVerdict == Verdict.UNKNOWN) {
        assertThat(result.verdict()).as("verdict under %s", options).isNotEqualTo(Verdict.VALID);
      }
      assertThat(result.modelVerdicts()).containsEntry(model, result.verdict());
      assertThat(result.proofs().values().stream().flatMap(List::stream))
          .as("false anomaly under %s", options)
          .allMatch(proof -> isForbidden(proof, model, extraTypes));
      result.proofs().values().forEach(proofs -> proofs.forEach(ProofVerifier::verifyProof));
      addCount(model + " with extra types " + result.verdict());
      previousVerdict = result.verdict();
    }
  }

  private static boolean isForbidden(
      Proof proof, ConsistencyModel model, Set<AnomalyType> extraTypes) {
    Set<AnomalyType> types = model.getForbiddenAnomalies();
    types.add(AnomalyType.LOST_WRITE);
    types.addAll(extraTypes);
    extraTypes.forEach(type -> types.addAll(CycleTypes.listIncludedTypes(type)));
    if (types.contains(AnomalyType.G1A) || types.contains(AnomalyType.G1C)) {
      types.add(AnomalyType.INCOMPATIBLE_ORDER);
    }
    return proof.violates(types);
  }

  private static <T> T selectAny(T[] values, SplittableRandom random) {
    return values[random.nextInt(values.length)];
  }

  /** Checks a model that permits dirty reads together with G1a or with any other model. */
  private void assertCombinedVerdict(
      List<RecordedTransaction> history, HistorySource source, SplittableRandom random, long seed) {
    ConsistencyModel weakModel = DIRTY_READ_MODELS.get(random.nextInt(DIRTY_READ_MODELS.size()));
    boolean forbidsAbortedReads = random.nextBoolean();
    List<ConsistencyModel> models =
        forbidsAbortedReads
            ? List.of(weakModel)
            : List.of(weakModel, MODELS.get(random.nextInt(MODELS.size())));
    CheckOptions options =
        CheckOptions.forModels(models)
            .withExtraAnomalyTypes(forbidsAbortedReads ? Set.of(AnomalyType.G1A) : Set.of())
            .withAllModels(random.nextBoolean())
            .withThreadCount(1);
    CheckResult result = checker.checkHistory(source, options, seed);
    Oracle oracle = new Oracle(history);
    boolean isViolated =
        result.proofs().keySet().stream().anyMatch(type -> type != AnomalyType.LOST_WRITE);
    if (oracle.satisfiesModels(models, forbidsAbortedReads)) {
      assertThat(isViolated).as("false anomaly under %s", options).isFalse();
    } else if (!isStatedLimit(oracle, models.getLast())) {
      assertThat(isViolated).as("missed violation under %s", options).isTrue();
    }
    if (forbidsAbortedReads) {
      assertThat(result.modelVerdicts()).containsEntry(weakModel, result.verdict());
    }
    assertProofs(source, result);
    addCount("variant with combined models");
  }

  /** No proof can state that every order of the unread appends violates snapshot isolation. */
  private static boolean isStatedLimit(Oracle oracle, ConsistencyModel model) {
    return model.toString().endsWith("snapshot-isolation") && oracle.hasBlindUnreadAppends();
  }

  /** One more read, with any result and any rank, leaves each violated model violated. */
  private void assertMonotonicity(
      List<RecordedTransaction> history,
      CheckResult result,
      CheckOptions options,
      SplittableRandom random,
      long seed) {
    List<RecordedTransaction> extended = RandomHistory.addArbitraryRead(history, random);
    HistorySource source = new InMemoryHistory(extended, 1 << random.nextInt(4), List.of());
    CheckResult extendedResult = checker.checkHistory(source, options, seed);
    assertThat(listViolatedModels(result))
        .as("violated models, compared with those of %s", Shrinker.formatHistory(extended))
        .isSubsetOf(listViolatedModels(extendedResult));
    if (result.verdict() == Verdict.INVALID) {
      assertThat(checker.checkHistory(source, options.withAllModels(false), seed).verdict())
          .as("verdict with an added read")
          .isEqualTo(Verdict.INVALID);
    }
    assertVerdicts(new Oracle(extended), extendedResult);
    assertProofs(source, extendedResult);
    addCount("variant with an added read");
  }

  private void assertProofs(HistorySource source, CheckResult result) {
    for (Proof proof : streamProofs(result).toList()) {
      ProofVerifier.verifyProof(proof);
      new HistoryVerifier(source).confirmProof(proof);
      assertThat(MODELS)
          .filteredOn(model -> model.forbids(proof.type()))
          .isSubsetOf(listViolatedModels(result));
      addCount("proof of " + proof.type());
    }
  }

  /** Whatever is reported after a range is deleted must be true of the complete history. */
  private void assertSoundnessWithGap(
      List<RecordedTransaction> history, CheckOptions options, SplittableRandom random, long seed) {
    List<RecordedTransaction> remaining = new ArrayList<>(history);
    int first = random.nextInt(history.size() + 1);
    remaining.subList(first, Math.min(history.size(), first + random.nextInt(1, 3))).clear();
    List<Gap> gaps = List.of(new Gap("stream 0", first, Gap.UNBOUNDED, "deleted range"));
    HistorySource source = new InMemoryHistory(remaining, 2, gaps);

    CheckResult result = checker.checkHistory(source, options, seed);

    assertThat(result.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(result.gaps()).isEqualTo(gaps);
    assertThat(result.modelVerdicts()).doesNotContainValue(Verdict.VALID);
    assertThat(result.proofs()).doesNotContainKey(AnomalyType.LOST_WRITE);
    assertThat(listViolatedModels(result))
        .as("violated despite a gap")
        .noneMatch(new Oracle(history)::satisfiesModel);
    assertProofs(source, result);
    addCount("variant with a gap");
  }

  private static List<ConsistencyModel> listViolatedModels(CheckResult result) {
    return Stream.concat(
            result.violatedModels().not().stream(), result.violatedModels().alsoNot().stream())
        .toList();
  }

  private static Stream<Proof> streamProofs(CheckResult result) {
    return Stream.of(result.proofs(), result.permittedProofs())
        .flatMap(proofs -> proofs.values().stream())
        .flatMap(List::stream);
  }

  private void addCount(String name) {
    counts.merge(name, 1L, Long::sum);
  }
}
