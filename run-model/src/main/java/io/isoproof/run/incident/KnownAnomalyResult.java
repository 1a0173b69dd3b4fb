package io.isoproof.run.incident;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.run.config.KnownAnomaly;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one declaration covered, as an element of {@code known-anomalies} in results.json.
 *
 * @param count the anomalies that it covers in all clusters
 * @param rate the highest count for each committed transaction in any cluster
 * @param cluster the cluster that has {@code rate}, or null if {@code count} is 0
 * @param keysWithoutEdges up to {@link #MAX_KEY_COUNT} keys whose reads have no single order
 */
public record KnownAnomalyResult(
    KnownAnomaly declaration,
    Status status,
    long count,
    double rate,
    @Nullable String cluster,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> keysWithoutEdges) {
  static final int MAX_KEY_COUNT = 1000;

  /** How often a declared anomaly occurred. */
  public enum Status {
    ABSENT,
    OCCURRED,
    EXCEEDED
  }

  /** Returns the result for the clusters of this and of {@code other} together. */
  public KnownAnomalyResult addResult(KnownAnomalyResult other) {
    KnownAnomalyResult highest = other.rate > rate ? other : this;
    return new KnownAnomalyResult(
        declaration,
        highest.status,
        count + other.count,
        highest.rate,
        highest.cluster,
        Stream.concat(keysWithoutEdges.stream(), other.keysWithoutEdges.stream())
            .limit(MAX_KEY_COUNT)
            .toList());
  }
}
