package io.isoproof.checker;

import io.isoproof.checker.search.CycleTypes;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.OrderScope;
import io.isoproof.proof.Proof;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which anomaly types a check looks for.
 *
 * @param forbiddenTypes the types that make the history invalid
 * @param searchedTypes those, and the types that only the verdicts for other models need
 * @param forbiddenTypesByModel for each model with a verdict, the {@code forbiddenTypes} of a check
 *     of that model alone
 */
record AnomalyPolicy(
    Set<AnomalyType> forbiddenTypes,
    Set<AnomalyType> searchedTypes,
    Map<ConsistencyModel, Set<AnomalyType>> forbiddenTypesByModel) {
  static final int FORBIDDEN_EXAMPLE_COUNT = 8;
  static final int PERMITTED_EXAMPLE_COUNT = 2;

  static AnomalyPolicy fromOptions(CheckOptions options) {
    Set<AnomalyType> forbidden = listForbiddenTypes(options.models(), options);
    Map<ConsistencyModel, Set<AnomalyType>> byModel = new EnumMap<>(ConsistencyModel.class);
    for (ConsistencyModel model :
        options.allModels()
            ? ConsistencyModel.listReportedModels(options.models())
            : options.models()) {
      byModel.put(model, listForbiddenTypes(List.of(model), options));
    }
    return new AnomalyPolicy(
        forbidden, options.allModels() ? EnumSet.allOf(AnomalyType.class) : forbidden, byModel);
  }

  /** Returns the policy of the overall verdict alone. */
  AnomalyPolicy withoutOtherModels() {
    return new AnomalyPolicy(forbiddenTypes, forbiddenTypes, Map.of());
  }

  /** Returns the types that the extra types of {@code options} forbid under any model. */
  static Set<AnomalyType> listExtraTypes(CheckOptions options) {
    Set<AnomalyType> types = listForbiddenTypes(List.of(), options);
    types.removeAll(listForbiddenTypes(List.of(), options.withExtraAnomalyTypes(Set.of())));
    return types;
  }

  static boolean hasRealtimeType(Set<AnomalyType> types) {
    return types.stream().anyMatch(type -> type.getOrderScope() == OrderScope.REALTIME);
  }

  private static Set<AnomalyType> listForbiddenTypes(
      List<ConsistencyModel> models, CheckOptions options) {
    Set<AnomalyType> types = EnumSet.of(AnomalyType.LOST_WRITE);
    models.forEach(model -> types.addAll(model.getForbiddenAnomalies()));
    types.addAll(options.extraAnomalyTypes());
    options.extraAnomalyTypes().forEach(type -> types.addAll(CycleTypes.listIncludedTypes(type)));
    // A key without one order has no wr or rw edges, so it could hide a G1c. And without G1a, its
    // reads disagree about committed appends.
    if (types.contains(AnomalyType.G1C)
        || (types.contains(AnomalyType.G0) && !permitsDirtyReads(types))) {
      types.add(AnomalyType.INCOMPATIBLE_ORDER);
    }
    return types;
  }

  static boolean permitsDirtyReads(Set<AnomalyType> types) {
    return !types.contains(AnomalyType.G1A);
  }

  boolean permitsDirtyReads() {
    return permitsDirtyReads(forbiddenTypes);
  }

  /** Returns whether a verdict counts an indeterminate commit only if the final sweep shows it. */
  boolean mayPermitDirtyReads() {
    return hasVerdict(AnomalyPolicy::permitsDirtyReads);
  }

  boolean mayForbidDirtyReads() {
    return hasVerdict(types -> !permitsDirtyReads(types));
  }

  /**
   * Returns whether a verdict can depend on a write cycle of {@code type} through a transaction
   * that may have been rolled back, although it permits the G1c that such a cycle is reported as.
   */
  boolean needsUncertainWriteCycles(AnomalyType type) {
    return type.isWriteCycle()
        && hasVerdict(
            types ->
                types.contains(type)
                    && !types.contains(AnomalyType.ofCycle(CycleClass.G1C, type.getOrderScope()))
                    && (types.contains(AnomalyType.G1A)
                        || types.contains(AnomalyType.DIRTY_UPDATE)));
  }

  OrderScope findWidestScope() {
    return searchedTypes.stream()
        .map(AnomalyType::getOrderScope)
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  int getExampleCount(AnomalyType type) {
    return forbiddenTypes.contains(type) ? FORBIDDEN_EXAMPLE_COUNT : PERMITTED_EXAMPLE_COUNT;
  }

  /** Returns whether a verdict can depend on {@code type} alone. */
  boolean isWidestForbiddenType(AnomalyType type) {
    return hasVerdict(types -> CycleTypes.isWidestType(type, types));
  }

  /** Returns the cycle types that can change a verdict which none of {@code proofs} decides. */
  Set<AnomalyType> selectDecisiveCycleTypes(List<Proof> proofs) {
    Set<AnomalyType> decisiveTypes = EnumSet.noneOf(AnomalyType.class);
    Stream.concat(Stream.of(forbiddenTypes), forbiddenTypesByModel.values().stream())
        .filter(types -> proofs.stream().noneMatch(proof -> proof.violates(types)))
        .forEach(decisiveTypes::addAll);
    decisiveTypes.removeIf(type -> !type.isCycle());
    return decisiveTypes;
  }

  /** Tests the forbidden types of the overall verdict and of each model's. */
  private boolean hasVerdict(Predicate<Set<AnomalyType>> filter) {
    return filter.test(forbiddenTypes) || forbiddenTypesByModel.values().stream().anyMatch(filter);
  }
}
