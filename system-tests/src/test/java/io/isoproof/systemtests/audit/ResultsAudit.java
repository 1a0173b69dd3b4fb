package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the results of a run under strong snapshot isolation with the clients' journals. Each
 * check returns its violations. Not modified after construction.
 */
final class ResultsAudit {
  private static final List<String> COUNTED_TYPES =
      List.of("lost-write", "G1a", "incompatible-order", "lost-update", "internal");

  private final JsonNode results;
  private final List<HistoryEntry> entries;
  private final Map<String, Map<String, Long>> journalCountsByCluster = new LinkedHashMap<>();

  /** Takes {@code entries} that {@link HistoryAudit} has compared with {@code calls}. */
  ResultsAudit(
      JsonNode results,
      List<HistoryEntry> entries,
      List<ClientCall> calls,
      List<ClientCall> sweepCalls) {
    this.results = results;
    this.entries = entries;
    for (JsonNode cluster : results.get("clusters")) {
      int index = journalCountsByCluster.size();
      Predicate<ClientCall> isInCluster =
          call -> call.operations().getFirst().getClusterIndex() == index;
      journalCountsByCluster.put(
          cluster.get("name").asText(),
          new AnomalyCounter(
                  calls.stream().filter(isInCluster).toList(),
                  sweepCalls.stream().filter(isInCluster).toList())
              .countAnomalies());
    }
  }

  Map<String, Map<String, Long>> getJournalCounts() {
    return journalCountsByCluster;
  }

  /** The statistics count each transaction once, by its outcome. */
  List<String> findWrongTransactionCounts() {
    List<String> violations = new ArrayList<>();
    Map.of("ok", "ok-count", "fail", "fail-count", "info", "indeterminate-count")
        .forEach(
            (outcome, field) ->
                compareCounts(
                    violations,
                    field,
                    results.get("statistics").get(field).asLong(),
                    entries.stream().filter(entry -> entry.outcome().equals(outcome)).count()));
    return violations;
  }

  /**
   * A cluster passes only if each anomaly in its journals is declared, and is invalid only if it
   * has an incident that is not known. Any other cluster has no such incident.
   */
  List<String> findWrongOutcomes() {
    List<String> violations = new ArrayList<>();
    for (JsonNode cluster : results.get("clusters")) {
      String name = cluster.get("name").asText();
      String outcome = cluster.get("outcome").asText();
      Set<String> types = journalCountsByCluster.get(name).keySet();
      boolean hasNewIncident =
          streamIncidents(name).anyMatch(incident -> !incident.get("known").asBoolean());
      if (outcome.equals("invalid") != hasNewIncident
          || (outcome.equals("valid") && !types.isEmpty())
          || (outcome.equals("known-anomalies")
              && !results.path("known-anomalies").findValuesAsText("type").containsAll(types))) {
        violations.add(
            "%s is %s, but its journals have %s and hasNewIncident is %b"
                .formatted(name, outcome, journalCountsByCluster.get(name), hasNewIncident));
      }
    }
    return violations;
  }

  /** An exact count equals that of the journals, and any other does not exceed it. */
  List<String> findWrongAnomalyCounts() {
    List<String> violations = new ArrayList<>();
    journalCountsByCluster.forEach(
        (cluster, journalCounts) -> {
          for (String type : COUNTED_TYPES) {
            long reportedCount = sumCounts(streamGroups(cluster, type));
            long journalCount = journalCounts.getOrDefault(type, 0L);
            if (reportedCount > journalCount
                || streamGroups(cluster, type).allMatch(group -> group.get("exact").asBoolean())) {
              compareCounts(violations, type + " in " + cluster, reportedCount, journalCount);
            }
          }
        });
    return violations;
  }

  /**
   * A node that passed {@code convergence} has served each key that the sweep read in its cluster.
   */
  List<String> findUnreadNodes() {
    Map<String, Set<Long>> keysByNode =
        entries.stream()
            .filter(entry -> entry.sweep() && entry.outcome().equals("ok"))
            .collect(
                Collectors.groupingBy(
                    HistoryEntry::node,
                    Collectors.flatMapping(
                        entry -> entry.operations().stream().map(Operation::key),
                        Collectors.toSet())));
    return results
        .at("/convergence/nodes")
        .valueStream()
        .filter(node -> node.get("status").asText().equals("passed"))
        .map(node -> node.get("node").asText())
        .filter(
            name ->
                keysByNode.entrySet().stream()
                    .filter(
                        other -> parseClusterName(other.getKey()).equals(parseClusterName(name)))
                    .anyMatch(
                        other ->
                            !keysByNode.getOrDefault(name, Set.of()).containsAll(other.getValue())))
        .map(name -> name + " passed, but the sweep did not read all keys there")
        .toList();
  }

  /** Each counted anomaly belongs to one incident of its cluster. */
  List<String> findWrongIncidents() {
    List<String> violations = new ArrayList<>();
    for (String cluster : journalCountsByCluster.keySet()) {
      for (JsonNode type : results.get("anomaly-types")) {
        compareCounts(
            violations,
            "the sum of the incidents of " + type + " in " + cluster,
            sumCounts(
                streamIncidents(cluster)
                    .flatMap(incident -> incident.get("anomalies").valueStream())
                    .filter(anomaly -> anomaly.get("type").equals(type))),
            sumCounts(streamGroups(cluster, type.asText())));
      }
    }
    return violations;
  }

  private Stream<JsonNode> streamIncidents(String cluster) {
    return results
        .path("incidents")
        .valueStream()
        .filter(incident -> incident.get("cluster").asText().equals(cluster));
  }

  private Stream<JsonNode> streamGroups(String cluster, String type) {
    return results
        .path("anomaly-counts")
        .valueStream()
        .filter(total -> total.get("type").asText().equals(type))
        .flatMap(total -> total.get("groups").valueStream())
        .filter(group -> group.get("cluster").asText().equals(cluster));
  }

  private static String parseClusterName(String nodeName) {
    return nodeName.substring(0, nodeName.indexOf('n'));
  }

  private static long sumCounts(Stream<JsonNode> objects) {
    return objects.mapToLong(object -> object.get("count").asLong()).sum();
  }

  private static void compareCounts(
      List<String> violations, String name, long reportedCount, long expectedCount) {
    if (reportedCount != expectedCount) {
      violations.add("%s is %d instead of %d".formatted(name, reportedCount, expectedCount));
    }
  }
}
