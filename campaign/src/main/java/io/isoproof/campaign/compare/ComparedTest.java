package io.isoproof.campaign.compare;

import io.isoproof.campaign.run.RunResult;
import io.isoproof.proof.AnomalyType;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One test on one side of a comparison.
 *
 * @param results empty if the campaign did not run it
 * @param missingRunCount the runs that the campaign planned, and that have no result
 * @param earlierTypes the anomaly types of the same test's earlier runs in the same directory
 */
public record ComparedTest(
    String title, List<RunResult> results, int missingRunCount, Set<AnomalyType> earlierTypes) {
  boolean hasAnomaly(AnomalyType type) {
    return results.stream().anyMatch(result -> result.hasAnomaly(type));
  }

  String formatTypes() {
    String names =
        Stream.of(AnomalyType.values())
            .filter(this::hasAnomaly)
            .map(AnomalyType::toString)
            .collect(Collectors.joining(", "));
    return names.isEmpty() ? "none" : names;
  }

  boolean hasVerdict() {
    return results.stream().anyMatch(RunResult::hasVerdict);
  }
}
