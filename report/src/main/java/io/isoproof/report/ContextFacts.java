package io.isoproof.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Describes what a run tested, and how to repeat it. */
final class ContextFacts {
  private static final String VERSION = "version";

  private ContextFacts() {}

  /** Returns texts by their labels. */
  static Map<String, String> describeContext(RunDetails details) {
    RunIdentity run = details.run();
    List<ClusterRow> clusters = details.clusters();
    Map<String, String> facts = new LinkedHashMap<>();
    facts.put("Label", Objects.requireNonNullElse(run.label(), ""));
    facts.put(
        "Database",
        (run.database()
                + " "
                + describeClusters(clusters, cluster -> cluster.server().getOrDefault(VERSION, "")))
            .strip());
    Map<String, String> options = new LinkedHashMap<>(run.databaseOptions());
    options.values().removeIf(String::isEmpty);
    facts.put("Options", formatPairs(options));
    facts.put(
        "Cluster options", describeClusters(clusters, cluster -> formatPairs(cluster.options())));
    facts.put("Server", describeClusters(clusters, ContextFacts::describeServer));
    facts.put("Replay", Objects.requireNonNullElse(run.replayCommand(), ""));
    facts.values().removeIf(String::isEmpty);
    return facts;
  }

  /** Returns each sequence of versions with its nodes, or empty for a run without an upgrade. */
  static Optional<String> describeVersions(List<ClusterRow> clusters) {
    Map<List<String>, List<String>> nodesByVersions =
        clusters.stream()
            .flatMap(cluster -> cluster.versions().entrySet().stream())
            .collect(
                groupingBy(
                    Map.Entry::getValue, LinkedHashMap::new, mapping(Map.Entry::getKey, toList())));
    return nodesByVersions.entrySet().stream()
        .map(
            entry ->
                "%s (%s)"
                    .formatted(
                        String.join(" to ", entry.getKey()),
                        Formats.abbreviateList(entry.getValue())))
        .reduce((first, second) -> first + ", " + second);
  }

  private static String describeServer(ClusterRow cluster) {
    Map<String, String> server = new TreeMap<>(cluster.server());
    server.remove(VERSION);
    return formatPairs(server);
  }

  /** Returns each distinct text, with its clusters unless all have it. */
  private static String describeClusters(
      List<ClusterRow> clusters, Function<ClusterRow, String> describer) {
    Map<String, List<String>> namesByText =
        clusters.stream()
            .collect(
                groupingBy(describer, LinkedHashMap::new, mapping(ClusterRow::name, toList())));
    return Formats.abbreviateList(
        namesByText.entrySet().stream()
            .filter(entry -> !entry.getKey().isEmpty())
            .map(
                entry ->
                    entry.getKey()
                        + (namesByText.size() == 1
                            ? ""
                            : " (" + Formats.abbreviateList(entry.getValue()) + ")"))
            .toList());
  }

  private static String formatPairs(Map<String, String> values) {
    return values.entrySet().stream()
        .map(entry -> entry.getKey() + ": " + entry.getValue())
        .collect(joining(", "));
  }
}
