package io.isoproof.campaign.compare;

import io.isoproof.campaign.run.RunResult;
import io.isoproof.proof.AnomalyType;
import java.util.List;
import java.util.Set;

/**
 * One test on one side of a comparison.
 *
 * @param results empty if the campaign did not run it
 * @param earlierTypes the anomaly types of the same test's earlier runs in the same directory
 */
public record ComparedTest(String title, List<RunResult> results, Set<AnomalyType> earlierTypes) {
  boolean hasAnomaly(AnomalyType type) {
    return results.stream().anyMatch(result -> result.hasAnomaly(type));
  }

  boolean hasVerdict() {
    return results.stream().anyMatch(RunResult::hasVerdict);
  }
}
