package io.isoproof.api;

import java.util.Map;
import java.util.Optional;

/**
 * A fault on single nodes. Each method with a context runs in the node's agent, concurrently for
 * several nodes. An application or an undo is interrupted after {@code timeouts.heal}, plus the
 * node's stop timeout if the fault stops it.
 *
 * <p>A plugin returns its kinds from {@link DatabasePlugin#getFaultTypes}. A jar adds a kind to any
 * plugin by listing its class in {@code META-INF/services/io.isoproof.api.NodeFaultType}.
 */
public non-sealed interface NodeFaultType extends FaultType {
  /** Returns whether the default {@code target} is {@code primaries} instead of {@code any}. */
  default boolean targetsPrimaries() {
    return false;
  }

  /**
   * Returns why a cluster with {@code options} cannot get this fault, with the remedy. A run that
   * needs the fault is then refused. The options may lack secrets and the launcher's.
   */
  default Optional<String> findOptionProblem(Map<String, String> options) {
    return Optional.empty();
  }

  /**
   * Applies the fault, and returns the evidence of its effect. A fault that stops or suspends its
   * node must do so through {@code context}.
   *
   * @throws Exception if the effect is not confirmed. The fault then has no effect on this node,
   *     and is undone.
   */
  String applyFault(FaultContext context) throws Exception;

  /**
   * Removes whatever exists of the fault, and returns the evidence, or an empty string. A node that
   * the fault has stopped or suspended is started or resumed afterwards. It must be idempotent, and
   * harmless after a partial application, and it may run in a restarted agent.
   *
   * @throws Exception if the fault may remain. It is then stuck, and the call is repeated.
   */
  default String undoFault(FaultContext context) throws Exception {
    return "";
  }

  /**
   * Returns what has ended the effect before the heal, if that is certain. The text continues "the
   * fault ended when". It is called up to twice a second. Isoproof itself checks that a stopped or
   * suspended node stays so.
   */
  default Optional<String> findLostEffect(FaultContext context) {
    return Optional.empty();
  }

  /** Returns the shell command that undoes a stuck fault, or empty for {@code isoproof heal}. */
  default Optional<String> formatUndoCommand(FaultContext context) {
    return Optional.empty();
  }
}
