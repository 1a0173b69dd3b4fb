package io.isoproof.run.schedule;

import java.util.Collection;
import java.util.stream.Collectors;

/** The names in a run with several clusters: the first node of the second one is {@code c2n1}. */
public final class ClusterNames {
  private static final int MAX_LISTED_COUNT = 8;

  private ClusterNames() {}

  public static String formatName(int clusterIndex) {
    return "c" + (clusterIndex + 1);
  }

  /** Returns a phrase such as {@code clusters c1, c7}. */
  public static String describeClusters(Collection<Integer> clusterIndexes) {
    return describeNames(clusterIndexes.stream().map(ClusterNames::formatName).toList());
  }

  /** As {@link #describeClusters}, for results of {@link #formatName}. */
  public static String describeNames(Collection<String> names) {
    int omittedCount = names.size() - MAX_LISTED_COUNT;
    return names.stream()
        .limit(MAX_LISTED_COUNT)
        .collect(
            Collectors.joining(
                ", ",
                names.size() == 1 ? "cluster " : "clusters ",
                omittedCount > 0 ? " and " + omittedCount + " more" : ""));
  }
}
