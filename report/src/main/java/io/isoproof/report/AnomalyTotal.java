package io.isoproof.report;

import static io.isoproof.report.Formats.formatCount;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.checker.AnomalyCount;
import io.isoproof.checker.CountUnit;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.schedule.Keywords;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The anomalies of one type, as an element of {@code anomaly-counts} in results.json.
 *
 * @param exact false if {@code count} is a lower bound, as it is for every cycle type
 */
public record AnomalyTotal(AnomalyType type, long count, boolean exact, List<Group> groups) {
  /**
   * An {@link AnomalyCount} with the name of its cluster, and with times in milliseconds.
   *
   * @param cluster null for a history that no run recorded
   * @param countsByTimeMillis the count of each non-empty interval, by its start
   */
  public record Group(
      CountUnit unit,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> edgeKinds,
      @Nullable String cluster,
      @Nullable String node,
      long count,
      boolean exact,
      long intervalMillis,
      SortedMap<Long, Long> countsByTimeMillis) {
    private static final int MAX_INTERVAL_COUNT = 128;

    private static Group convertCount(AnomalyCount count, @Nullable String cluster) {
      long intervalSeconds = count.intervalSeconds();
      while (countIntervals(count, intervalSeconds) > MAX_INTERVAL_COUNT) {
        intervalSeconds *= 2;
      }
      SortedMap<Long, Long> countsByTime = new TreeMap<>();
      for (Map.Entry<Long, Long> entry : count.countsBySecond().entrySet()) {
        countsByTime.merge(
            TimeUnit.SECONDS.toMillis(entry.getKey() & -intervalSeconds),
            entry.getValue(),
            Long::sum);
      }
      return new Group(
          count.unit(),
          count.edgeKinds(),
          cluster,
          count.node(),
          count.count(),
          count.exact(),
          TimeUnit.SECONDS.toMillis(intervalSeconds),
          countsByTime);
    }

    /** {@code intervalSeconds} is a power of 2. */
    private static long countIntervals(AnomalyCount count, long intervalSeconds) {
      long intervalCount = 0;
      long previousStart = -1;
      for (long second : count.countsBySecond().keySet()) {
        long start = second & -intervalSeconds;
        intervalCount += start == previousStart ? 0 : 1;
        previousStart = start;
      }
      return intervalCount;
    }
  }

  /** Returns a total for each type of {@code counts}, the largest first. */
  static List<AnomalyTotal> sumCounts(
      List<AnomalyCount> counts, IntFunction<@Nullable String> clusterNames) {
    return mergeTotals(
        counts.stream()
            .map(
                count ->
                    new AnomalyTotal(
                        count.type(),
                        count.count(),
                        count.exact() && !count.type().isCycle(),
                        List.of(
                            Group.convertCount(count, clusterNames.apply(count.clusterIndex()))))),
        /* isComplete= */ true);
  }

  /**
   * Returns one total for each type of {@code totals}, the largest first.
   *
   * @param isComplete false if some part of the run is in none of them
   */
  static List<AnomalyTotal> mergeTotals(Stream<AnomalyTotal> totals, boolean isComplete) {
    return totals.collect(groupingBy(AnomalyTotal::type, TreeMap::new, toList())).values().stream()
        .map(
            parts ->
                new AnomalyTotal(
                    parts.getFirst().type(),
                    parts.stream().mapToLong(AnomalyTotal::count).sum(),
                    isComplete && parts.stream().allMatch(AnomalyTotal::exact),
                    parts.stream().flatMap(part -> part.groups().stream()).toList()))
        .sorted(Comparator.comparingLong(AnomalyTotal::count).reversed())
        .toList();
  }

  /**
   * Returns a total for each cluster, by its name. That is empty in a history that no run recorded.
   */
  Map<String, AnomalyTotal> splitByCluster() {
    Map<String, AnomalyTotal> totals = new LinkedHashMap<>();
    groups.stream()
        .collect(
            groupingBy(
                group -> Objects.requireNonNullElse(group.cluster(), ""),
                LinkedHashMap::new,
                toList()))
        .forEach(
            (cluster, parts) ->
                totals.put(
                    cluster,
                    new AnomalyTotal(
                        type,
                        parts.stream().mapToLong(Group::count).sum(),
                        !type.isCycle() && parts.stream().allMatch(Group::exact),
                        parts)));
    return totals;
  }

  public String formatTotal() {
    return formatAmount(type, count, exact);
  }

  /** Returns a phrase such as {@code 4,413 appends} or {@code at least 1 cycle}. */
  public static String formatAmount(AnomalyType type, long count, boolean exact) {
    return (exact ? "" : "at least ")
        + formatCount(count)
        + " "
        + (type.isCycle()
            ? "cycle"
            : Keywords.formatKeyword(CountUnit.selectUnit(type, /* isLongCycle= */ false)))
        + (count == 1 ? "" : "s");
  }

  /** Returns the counts of the nodes, the largest first, or an empty text if none is known. */
  public String formatNodes() {
    return formatShares(Group::node);
  }

  /** Returns the counts of the cycles by their kinds of edge, or an empty text for another type. */
  public String formatEdgeKinds() {
    return formatShares(
        group ->
            !group.unit().isCycle()
                ? null
                : String.join("+", group.edgeKinds())
                    + (group.unit() == CountUnit.TWO_TRANSACTION_CYCLE ? " pairs" : " others"));
  }

  /** Returns the total and its nodes, for one line of text. */
  String formatSummary() {
    String nodes = formatNodes();
    return formatTotal() + (nodes.isEmpty() ? "" : " (" + nodes + ")");
  }

  private String formatShares(Function<Group, @Nullable String> labeler) {
    return formatLargestCounts(
        groups.stream()
            .filter(group -> labeler.apply(group) != null)
            .collect(
                groupingBy(
                    group -> Objects.requireNonNull(labeler.apply(group)),
                    LinkedHashMap::new,
                    summingLong(Group::count))));
  }

  /** Returns the labels with their counts, the largest first. */
  static String formatLargestCounts(Map<String, Long> countsByLabel) {
    return Formats.abbreviateList(
        countsByLabel.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .map(entry -> entry.getKey() + ": " + formatCount(entry.getValue()))
            .toList());
  }
}
