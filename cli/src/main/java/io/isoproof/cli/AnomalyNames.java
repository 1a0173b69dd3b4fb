package io.isoproof.cli;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.CycleClass;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Interprets the names of elle-cli's {@code --anomalies}, each of which covers its special cases.
 */
final class AnomalyNames {
  private static final Pattern MODEL_CYCLE = Pattern.compile("(?i)(.+)-cycle-exists");
  private static final Pattern UNSUPPORTED_NAME =
      Pattern.compile(
          "(?i)G-cursor|G-monotonic|G-MSR|G-update|G-?SI[ab]?|write-skew|cyclic-versions|predicate-read-miss");

  private AnomalyNames() {}

  /** Returns the types that {@code name} covers, or throws {@link IllegalArgumentException}. */
  static Set<AnomalyType> expandName(String name) {
    if (UNSUPPORTED_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "the anomaly '%s' is not supported, because the checker's anomalies do not decide it"
              .formatted(name));
    }
    Matcher modelCycle = MODEL_CYCLE.matcher(name);
    if (modelCycle.matches()) {
      Set<AnomalyType> types =
          ConsistencyModel.parseName(modelCycle.group(1)).getForbiddenAnomalies();
      types.removeIf(type -> !type.isCycle());
      return types;
    }
    if (name.matches("(?i)G1(-process|-realtime)?")) {
      Set<AnomalyType> types = EnumSet.of(AnomalyType.G1B);
      types.addAll(expandName("G1a"));
      types.addAll(expandName("G1c" + name.substring(2)));
      return types;
    }
    AnomalyType named =
        AnomalyType.findByName(name)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "unknown anomaly '%s'; expected one of %s"
                            .formatted(name, Arrays.toString(AnomalyType.values()))));
    Set<AnomalyType> types = EnumSet.allOf(AnomalyType.class);
    types.removeIf(type -> type != named && !isSpecialCase(type, named));
    return types;
  }

  private static boolean isSpecialCase(AnomalyType type, AnomalyType general) {
    return switch (type) {
      case DIRTY_UPDATE, INCOMPATIBLE_ORDER -> general == AnomalyType.G1A;
      case LOST_UPDATE -> isSpecialCase(AnomalyType.G2_ITEM, general);

      case FUTURE_READ -> isSpecialCase(AnomalyType.G1C, general);
      default ->
          general.includesCycles(type) && hasReadWriteEdge(type) == hasReadWriteEdge(general);
    };
  }

  private static boolean hasReadWriteEdge(AnomalyType cycleType) {
    return cycleType.getCycleClass().includes(CycleClass.G_SINGLE);
  }
}
