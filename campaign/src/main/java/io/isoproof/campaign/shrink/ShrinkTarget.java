package io.isoproof.campaign.shrink;

import io.isoproof.campaign.run.RunResult;
import io.isoproof.proof.AnomalyType;
import java.util.List;

/**
 * An anomaly, and what its run says about the cause.
 *
 * @param isKnown whether the test's {@code known-anomalies} cover it
 * @param original the run's own test
 * @param faultIndexes for each incident with a fault, in their order, its index in {@code original}
 * @param isContinuous whether the first incident has no fault
 * @param proofShapes the shapes in the proofs, the most frequent first
 * @param overheadMillis how much longer than its workload the run took
 */
public record ShrinkTarget(
    AnomalyType type,
    boolean isKnown,
    TestVariant original,
    List<Integer> faultIndexes,
    boolean isContinuous,
    List<String> proofShapes,
    long overheadMillis) {
  /** A known anomaly of the same type does not reproduce one that is not known. */
  boolean isReproducedBy(RunResult result) {
    return result.anomalies().stream()
        .anyMatch(anomaly -> anomaly.type() == type && (isKnown || !anomaly.known()));
  }
}
