package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * Compares observed effects with the fault log. Each check returns its violations.
 *
 * @param reportedFaults the array {@code faults} of {@code results.json}
 */
record FaultAudit(List<FaultObservation> observations, JsonNode reportedFaults) {
  /**
   * P4: a majority has a fault's intent before its effect appears.
   *
   * @param endNanos a time before the run began to stop its nodes
   */
  List<String> findUnloggedEffects(int recorderCount, long endNanos) {
    return observations.stream()
        .filter(observation -> observation.firstSeenNanos() < endNanos)
        .filter(
            observation ->
                observation.loggedCopyCount() <= recorderCount / 2
                    || streamFaults(observation).findAny().isEmpty())
        .map(observation -> "no majority had logged, or the results omit, " + observation)
        .toList();
  }

  /** P4: an effect that lasts into the final sweep belongs to a fault that is reported as stuck. */
  List<String> findUnhealedEffects(long sweepStartNanos, long sweepEndNanos) {
    return observations.stream()
        .filter(
            observation ->
                observation.firstSeenNanos() < sweepEndNanos
                    && observation.lastSeenNanos() > sweepStartNanos)
        .filter(observation -> streamFaults(observation).noneMatch(FaultAudit::isStuck))
        .map(observation -> "neither healed nor reported as stuck: " + observation)
        .toList();
  }

  /** P4: the results give each fault as healed, or as stuck with the command that undoes it. */
  List<String> findOpenFaults() {
    return reportedFaults
        .valueStream()
        .filter(fault -> !fault.get("state").asText().equals("healed") && !isStuck(fault))
        .map(fault -> "the run ended with " + fault)
        .toList();
  }

  /**
   * P4: an effect is over when the results give its fault as healed.
   *
   * @param endNanos as in {@link #findUnloggedEffects}
   * @param offsetMillis the wall clock minus the monotonic clock
   */
  List<String> findEffectsAfterHeal(long endNanos, long offsetMillis) {
    return observations.stream()
        .filter(observation -> observation.firstSeenNanos() < endNanos)
        .filter(
            observation ->
                reportedFaults
                    .valueStream()
                    .filter(fault -> canProlong(fault, observation.effect()))
                    .noneMatch(
                        fault ->
                            wasOpenAt(
                                fault, observation.lastSeenNanos() / 1_000_000 + offsetMillis)))
        .map(observation -> "no fault was open at the end of " + observation)
        .toList();
  }

  /** Returns the reported faults during which one of their effects was observed. */
  List<JsonNode> listObservedFaults(long offsetMillis) {
    return reportedFaults
        .valueStream()
        .filter(
            fault ->
                observations.stream()
                    .filter(observation -> canProlong(fault, observation.effect()))
                    .anyMatch(
                        observation ->
                            observation.firstSeenNanos() / 1_000_000 + offsetMillis
                                    <= getHealMillis(fault)
                                && observation.lastSeenNanos() / 1_000_000 + offsetMillis
                                    >= fault.get("intended-at-millis").asLong()))
        .toList();
  }

  /**
   * A fault that is reported as effective for over 1.5 s was observed. A stall is observable only
   * if the node writes meanwhile.
   */
  List<String> findUnobservedFaults(long offsetMillis) {
    List<JsonNode> observedFaults = listObservedFaults(offsetMillis);
    return reportedFaults
        .valueStream()
        .filter(fault -> fault.get("effective").asBoolean() && !observedFaults.contains(fault))
        .filter(fault -> !fault.at("/specification/kind").asText().equals("disk-stall"))
        .filter(
            fault ->
                fault.hasNonNull("applied-at-millis")
                    && !fault.has("early-ends")
                    && fault.get("detail").isNull())
        .filter(fault -> getHealMillis(fault) - fault.get("applied-at-millis").asLong() > 1_500)
        .map(fault -> "no effect was observed of " + fault)
        .toList();
  }

  /** A node that is down stays down until an overlapping pause has ended too. */
  private static boolean canProlong(JsonNode fault, FaultEffect effect) {
    List<FaultEffect> effects = FaultEffect.listEffects(fault);
    return effects.contains(effect)
        || (effect.kind() == FaultEffect.Kind.DOWN
            && effects.contains(new FaultEffect(FaultEffect.Kind.STOPPED, effect.target())));
  }

  private static boolean wasOpenAt(JsonNode fault, long timeMillis) {
    return fault.get("intended-at-millis").asLong() <= timeMillis + 1_000
        && timeMillis <= getHealMillis(fault);
  }

  private static long getHealMillis(JsonNode fault) {
    return fault.get("healed-at-millis").asLong(Long.MAX_VALUE);
  }

  private Stream<JsonNode> streamFaults(FaultObservation observation) {
    return reportedFaults
        .valueStream()
        .filter(fault -> FaultEffect.listEffects(fault).contains(observation.effect()));
  }

  private static boolean isStuck(JsonNode fault) {
    return fault.get("state").asText().equals("stuck") && fault.hasNonNull("undo-command");
  }
}
