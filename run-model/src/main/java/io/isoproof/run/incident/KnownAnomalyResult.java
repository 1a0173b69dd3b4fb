package io.isoproof.run.incident;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.run.config.KnownAnomaly;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  /** Returns a result for each declaration in the results of several clusters or cells. */
  public static List<KnownAnomalyResult> mergeResults(Stream<KnownAnomalyResult> parts) {
    Map<KnownAnomaly, KnownAnomalyResult> totals = new LinkedHashMap<>();
    parts.forEach(part -> totals.merge(part.declaration, part, KnownAnomalyResult::addResult));
    return List.copyOf(totals.values());
  }

  /** Returns a phrase such as {@code 0.0012 a commit, above max-rate 0.001}. */
  public String formatRate() {
    // Rounding down could show an exceeded rate as equal to the limit.
    MathContext precision =
        new MathContext(2, status == Status.EXCEEDED ? RoundingMode.UP : RoundingMode.DOWN);
    return "%s a commit, %s max-rate %s"
        .formatted(
            KnownAnomaly.formatRate(BigDecimal.valueOf(rate).round(precision).doubleValue()),
            status == Status.EXCEEDED ? "above" : "within",
            KnownAnomaly.formatRate(declaration.maxRate()));
  }

  private KnownAnomalyResult addResult(KnownAnomalyResult other) {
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
