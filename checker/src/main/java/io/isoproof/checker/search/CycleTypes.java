package io.isoproof.checker.search;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import java.util.Arrays;
import java.util.List;

/** The inclusion order of cycle types. */
public final class CycleTypes {
  private CycleTypes() {}

  /** Returns whether the graph for {@code type} contains every cycle of type {@code other}. */
  public static boolean includes(AnomalyType type, AnomalyType other) {
    return type.isCycle()
        && other.isCycle()
        && type.getCycleClass().includes(other.getCycleClass())
        && type.getOrderScope().includes(other.getOrderScope());
  }

  /** Returns the types that {@code type} includes: by scope, and then most severe first. */
  public static List<AnomalyType> listIncludedTypes(AnomalyType type) {
    return Arrays.stream(AnomalyType.values()).filter(other -> includes(type, other)).toList();
  }

  /** Returns the narrowest type that includes {@code type} and reduces to acyclicity. */
  static AnomalyType getSearchedType(AnomalyType type) {
    return type.getCycleClass() == CycleClass.G_SINGLE
        ? AnomalyType.ofCycle(CycleClass.G_NONADJACENT, type.getOrderScope())
        : type;
  }
}
