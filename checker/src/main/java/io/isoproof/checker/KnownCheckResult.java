package io.isoproof.checker;

import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.proof.AnomalyType;
import java.util.List;
import java.util.Map;

/**
 * What a check with {@link CheckOptions#knownPatterns} establishes. A cluster without a reason here
 * has no forbidden anomaly beyond its counts, apart from cycles that share an edge with a covered
 * cycle, and from anomalies in the keys without edges.
 *
 * @param unknownReasonsByCluster why another anomaly is not ruled out in a cluster
 * @param keysWithoutEdges by type, a sample of the keys whose reads have no single order
 */
public record KnownCheckResult(
    List<AnomalyPattern> patterns,
    Map<Integer, String> unknownReasonsByCluster,
    Map<AnomalyType, List<String>> keysWithoutEdges) {}
