package io.isoproof.report;

import io.isoproof.run.outcome.TransactionCounts;
import io.isoproof.run.outcome.TransactionCounts.NodeTotal;
import io.isoproof.run.outcome.TransactionCounts.ShapeTotal;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Describes the {@link TransactionCounts} of a run. */
public final class TransactionFacts {
  private static final int MAX_LISTED_ERROR_COUNT = 3;

  private TransactionFacts() {}

  /** Returns texts by their labels. Clusters are named only if {@code namesClusters}. */
  static Map<String, String> describeCounts(TransactionCounts counts, boolean namesClusters) {
    Map<String, String> facts = new LinkedHashMap<>();
    if (counts.shapes().isEmpty()) {
      return facts;
    }
    facts.put(
        "Commits by shape",
        Formats.joinNames(counts.shapes().stream().map(TransactionFacts::formatShape).toList()));
    facts.put(
        "Commits by node",
        Formats.abbreviateList(
            sortNodes(counts).stream().map(TransactionFacts::formatNode).toList()));
    if (!counts.errors().isEmpty()) {
      facts.put("Errors other than conflicts", formatErrors(counts.errors()));
    }
    List<String> clusters = counts.clustersWithoutReplicaReads();
    if (!clusters.isEmpty()) {
      facts.put(
          "Replicas",
          "not tested%s: read-from asks for reads on replicas, but none is known to have run on one"
              .formatted(namesClusters ? " in " + Formats.abbreviateList(clusters) : ""));
    }
    return facts;
  }

  /** Returns the nodes with the most commits first. */
  public static List<NodeTotal> sortNodes(TransactionCounts counts) {
    return counts.nodes().stream()
        .sorted(Comparator.comparingLong(NodeTotal::okCount).reversed())
        .toList();
  }

  /** Returns the percentage of the shape's transactions that a conflict aborted. */
  public static String formatContention(ShapeTotal shape) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * shape.computeConflictFraction());
  }

  /** A plugin need not identify conflicts, so a count of 0 is not stated. */
  private static String formatShape(ShapeTotal shape) {
    return shape.name()
        + " "
        + Formats.formatCount(shape.okCount())
        + (shape.conflictCount() == 0 ? "" : " (" + formatContention(shape) + " conflicts)");
  }

  private static String formatErrors(List<TransactionCounts.ErrorTotal> errors) {
    int omittedCount = errors.size() - MAX_LISTED_ERROR_COUNT;
    return errors.stream()
            .limit(MAX_LISTED_ERROR_COUNT)
            .map(
                error ->
                    error.kind().replace('\n', ' ')
                        + " "
                        + Formats.formatCount(error.countTransactions()))
            .collect(Collectors.joining(", "))
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }

  private static String formatNode(NodeTotal node) {
    return node.name()
        + " "
        + Formats.formatCount(node.okCount())
        + (node.replicaOkCount() == 0
            ? ""
            : " (" + Formats.formatCount(node.replicaOkCount()) + " as a replica)");
  }
}
