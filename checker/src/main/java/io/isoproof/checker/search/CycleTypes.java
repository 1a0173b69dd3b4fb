package io.isoproof.checker.search;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The inclusion order of cycle types. */
public final class CycleTypes {
  private CycleTypes() {}

  /** Returns whether the graph for {@code type} contains every cycle of type {@code other}. */
  public static boolean includes(AnomalyType type, AnomalyType other) {
    return type.includesCycles(other);
  }

  /** Returns the types that {@code type} includes: by scope, and then most severe first. */
  public static List<AnomalyType> listIncludedTypes(AnomalyType type) {
    return Arrays.stream(AnomalyType.values()).filter(other -> includes(type, other)).toList();
  }

  /** Returns whether {@code types} has {@code type}, and no other type that includes it. */
  public static boolean isWidestType(AnomalyType type, Set<AnomalyType> types) {
    return types.contains(type)
        && types.stream().noneMatch(wider -> wider != type && includes(wider, type));
  }

  /** Returns the cycle types among {@code types} that no other one includes. */
  public static List<AnomalyType> listWidestTypes(Set<AnomalyType> types) {
    return types.stream().filter(type -> type.isCycle() && isWidestType(type, types)).toList();
  }

  /** Returns the narrowest type that includes {@code type} and reduces to acyclicity. */
  static AnomalyType getSearchedType(AnomalyType type) {
    return type.getCycleClass() == CycleClass.G_SINGLE
        ? type.withCycleClass(CycleClass.G_NONADJACENT)
        : type;
  }
}
