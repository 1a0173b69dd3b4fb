package io.isoproof.checker;

import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.proof.AnomalyType;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The number of anomalies of one kind in one cluster and on one node. An anomaly has the node and
 * the start time of the transaction whose append it affects, or of its reader if it has none.
 *
 * @param edgeKinds the distinct kinds of edge in each of the cycles, sorted, by their names in
 *     proofs. Empty for other anomalies
 * @param node the node that the transaction's client contacted, or null if none is recorded
 * @param exact false if {@code count} is a lower bound
 * @param intervalSeconds the least power of 2 that gives at most 1,024 non-empty intervals
 * @param countsBySecond the counts of those intervals, by their first second on the scale of {@link
 *     io.isoproof.history.Timing#wallStartMicros}. It omits transactions without a wall time
 */
public record AnomalyCount(
    AnomalyType type,
    CountUnit unit,
    List<String> edgeKinds,
    int clusterIndex,
    @Nullable String node,
    long count,
    boolean exact,
    long intervalSeconds,
    SortedMap<Long, Long> countsBySecond) {
  /** Returns the narrowest pattern that covers these anomalies. */
  public AnomalyPattern describePattern() {
    return AnomalyPattern.describeEdges(type, edgeKinds);
  }
}
