package io.isoproof.checker;

import io.isoproof.proof.AnomalyType;
import java.util.List;

/**
 * A request for one more proof, of an anomaly whose write is in a period. Times are on the scale of
 * {@link AnomalyCount#countsBySecond}.
 *
 * @param types the acceptable types, the preferred one first
 * @param endSecond exclusive
 */
public record ExampleWindow(
    List<AnomalyType> types, int clusterIndex, long startSecond, long endSecond) {
  boolean containsSecond(long second) {
    return startSecond <= second && second < endSecond;
  }
}
