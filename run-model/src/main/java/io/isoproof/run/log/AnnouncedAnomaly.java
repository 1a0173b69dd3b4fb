package io.isoproof.run.log;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type of anomaly that a live checker has proven in one cluster.
 *
 * @param clusterIndex the index among the clusters of the history. Null in an export, and in the
 *     log of an earlier release
 */
public record AnnouncedAnomaly(String type, @Nullable Integer clusterIndex) {
  /** Returns the distinct types of {@code anomalies}, in order. */
  public static List<String> listTypes(Collection<AnnouncedAnomaly> anomalies) {
    return anomalies.stream().map(AnnouncedAnomaly::type).distinct().toList();
  }
}
