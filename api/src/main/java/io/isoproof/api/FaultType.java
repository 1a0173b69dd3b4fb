package io.isoproof.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A kind of fault. Isoproof logs the intent before each application, ends the fault when its lease
 * expires, and undoes it after an agent's restart. Implementations are thread-safe, and keep no
 * state in memory that an undo needs.
 */
public sealed interface FaultType permits NodeFaultType, LinkFaultType {
  /** Returns the {@code kind} in a test file: lowercase letters, digits and hyphens. */
  String getName();

  FaultEffect getEffect();

  /** Returns the further keys that a fault of this kind may have in a test file. */
  default List<FaultParameter> getParameters() {
    return List.of();
  }

  /** Returns why a fault cannot have {@code parameters} together, with the remedy. */
  default Optional<String> findParameterProblem(Map<String, String> parameters) {
    return Optional.empty();
  }

  /**
   * Returns what this machine lacks for the fault, with the remedy. A run that needs the fault
   * there is refused.
   */
  default Optional<String> findMissingRequirement() {
    return Optional.empty();
  }
}
