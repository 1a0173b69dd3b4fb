package io.isoproof.campaign.shrink;

import io.isoproof.proof.AnomalyType;
import java.util.List;

/**
 * An anomaly, and what its run says about the cause.
 *
 * @param original the run's own test
 * @param faultIndexes for each incident with a fault, in their order, its index in {@code original}
 * @param isContinuous whether the first incident has no fault
 * @param proofShapes the shapes in the proofs, the most frequent first
 * @param overheadMillis how much longer than its workload the run took
 */
public record ShrinkTarget(
    AnomalyType type,
    TestVariant original,
    List<Integer> faultIndexes,
    boolean isContinuous,
    List<String> proofShapes,
    long overheadMillis) {}
