package io.isoproof.checker;

import io.isoproof.checker.search.CycleTypes;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.OrderScope;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Set;

/**
 * Which anomaly types a check looks for.
 *
 * @param forbiddenTypes the types that make the history invalid
 * @param searchedTypes those, and the types that only the verdicts for other models need
 * @param needsAllWriteCycles whether a verdict can depend on G0 alone. Otherwise, G1c or {@code
 *     incompatible-order} may be reported instead
 * @param models the requested models
 */
record AnomalyPolicy(
    Set<AnomalyType> forbiddenTypes,
    Set<AnomalyType> searchedTypes,
    boolean needsAllWriteCycles,
    Collection<ConsistencyModel> models) {
  private static final int FORBIDDEN_EXAMPLE_COUNT = 8;
  private static final int PERMITTED_EXAMPLE_COUNT = 2;

  static AnomalyPolicy fromOptions(CheckOptions options) {
    Set<AnomalyType> forbidden = EnumSet.of(AnomalyType.LOST_WRITE);
    options.models().forEach(model -> forbidden.addAll(model.getForbiddenAnomalies()));
    forbidden.addAll(options.extraAnomalyTypes());
    options
        .extraAnomalyTypes()
        .forEach(type -> forbidden.addAll(CycleTypes.listIncludedTypes(type)));
    if (forbidden.contains(AnomalyType.G1C)) {
      // A key without one order has no wr or rw edges, so it could hide a forbidden cycle.
      forbidden.add(AnomalyType.INCOMPATIBLE_ORDER);
    }
    return new AnomalyPolicy(
        forbidden,
        options.allModels() ? EnumSet.allOf(AnomalyType.class) : forbidden,
        options.allModels()
            || options.extraAnomalyTypes().stream().anyMatch(AnomalyType::isCycle)
            || options.models().stream().anyMatch(model -> !model.forbids(AnomalyType.G1C)),
        options.models());
  }

  boolean permitsDirtyReads() {
    return !forbiddenTypes.contains(AnomalyType.G1A);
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

  /**
   * Returns whether the verdict, or that of a requested model, can depend on {@code type} alone.
   */
  boolean isWidestForbiddenType(AnomalyType type) {
    return isWidestType(type, forbiddenTypes)
        || models.stream().anyMatch(model -> isWidestType(type, model.getForbiddenAnomalies()));
  }

  private static boolean isWidestType(AnomalyType type, Set<AnomalyType> types) {
    return types.contains(type)
        && types.stream()
            .noneMatch(
                wider -> wider != type && CycleTypes.listIncludedTypes(wider).contains(type));
  }
}
