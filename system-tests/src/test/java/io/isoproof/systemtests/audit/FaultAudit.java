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

  private Stream<JsonNode> streamFaults(FaultObservation observation) {
    return reportedFaults
        .valueStream()
        .filter(fault -> FaultEffect.listEffects(fault).contains(observation.effect()));
  }

  private static boolean isStuck(JsonNode fault) {
    return fault.get("state").asText().equals("stuck") && fault.hasNonNull("undo-command");
  }
}
