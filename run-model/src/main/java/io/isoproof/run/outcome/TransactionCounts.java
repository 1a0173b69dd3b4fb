package io.isoproof.run.outcome;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.workload.WorkerCounts;
import io.isoproof.workload.WorkerCounts.ErrorCounts;
import io.isoproof.workload.WorkerCounts.NodeCounts;
import io.isoproof.workload.shape.Shape;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The workload's transactions by shape and by node, as the workers recorded them. All lists are
 * empty for a run of an earlier release.
 *
 * @param nodes every node under test, and any other that a client named
 * @param clustersWithoutReplicaReads the clusters whose option {@code read-from} asks for reads on
 *     replicas, although no committed transaction is known to have run on one
 * @param errors those other than conflicts, the most frequent first
 */
public record TransactionCounts(
    List<ShapeTotal> shapes,
    List<NodeTotal> nodes,
    List<String> clustersWithoutReplicaReads,
    List<ErrorTotal> errors) {
  private static final int MAX_ERROR_KIND_COUNT = 50;

  public static final TransactionCounts EMPTY =
      new TransactionCounts(List.of(), List.of(), List.of(), List.of());

  /** The plugin option by which a test asks for reads on replicas, with any other value. */
  private static final String READ_FROM = "read-from";

  private static final String READ_FROM_PRIMARY = "primary";

  /** {@code failCount} omits the failures that are in {@code conflictCount}. */
  public record ShapeTotal(
      String name, long okCount, long conflictCount, long failCount, long indeterminateCount) {
    private ShapeTotal addCounts(ShapeTotal other) {
      return new ShapeTotal(
          name,
          okCount + other.okCount,
          conflictCount + other.conflictCount,
          failCount + other.failCount,
          indeterminateCount + other.indeterminateCount);
    }

    /** Returns the fraction of the shape's transactions that a conflict aborted. */
    public double computeConflictFraction() {
      return conflictCount
          / (double) Math.max(1, okCount + conflictCount + failCount + indeterminateCount);
    }
  }

  /** {@code replicaOkCount} is the part of {@code okCount} that the node ran as a replica. */
  public record NodeTotal(String name, long okCount, long replicaOkCount) {}

  /** The transactions that ended with one kind of error. */
  public record ErrorTotal(String kind, long failCount, long indeterminateCount) {
    public long countTransactions() {
      return failCount + indeterminateCount;
    }

    private ErrorTotal addCounts(ErrorTotal other) {
      return new ErrorTotal(
          kind, failCount + other.failCount, indeterminateCount + other.indeterminateCount);
    }
  }

  /** Adds up each kind, and then the kinds beyond {@link #MAX_ERROR_KIND_COUNT}. */
  private static List<ErrorTotal> mergeErrors(Stream<ErrorTotal> errors) {
    Map<String, ErrorTotal> totals = new TreeMap<>();
    errors.forEach(error -> totals.merge(error.kind, error, ErrorTotal::addCounts));
    List<ErrorTotal> sorted =
        totals.values().stream()
            .sorted(Comparator.comparingLong(ErrorTotal::countTransactions).reversed())
            .toList();
    return sorted.size() <= MAX_ERROR_KIND_COUNT
        ? sorted
        : mergeErrors(
            Stream.concat(
                sorted.stream().limit(MAX_ERROR_KIND_COUNT - 1),
                sorted.stream()
                    .skip(MAX_ERROR_KIND_COUNT - 1)
                    .map(
                        error ->
                            new ErrorTotal(
                                ErrorCounts.OTHER_KIND,
                                error.failCount,
                                error.indeterminateCount))));
  }

  static TransactionCounts sumCounts(ClusterWorkload workload) {
    if (workload.counts().stream().allMatch(counts -> counts.shapes().isEmpty())) {
      return EMPTY;
    }
    TestConfiguration configuration = workload.configuration();
    List<String> shapeNames =
        configuration.workload().options().shapes().stream().map(Shape::name).toList();
    Map<String, ShapeTotal> shapes = new LinkedHashMap<>();
    Map<String, NodeCounts> nodes = new LinkedHashMap<>();
    shapeNames.forEach(name -> shapes.put(name, new ShapeTotal(name, 0, 0, 0, 0)));
    workload.nodes().forEach(name -> nodes.put(name, new NodeCounts(name, 0, 0)));
    for (WorkerCounts counts : workload.counts()) {
      for (WorkerCounts.ShapeCounts shape : counts.shapes()) {
        ShapeTotal total =
            new ShapeTotal(
                shapeNames.get(shape.shapeIndex()),
                shape.okCount(),
                shape.conflictCount(),
                shape.failCount(),
                shape.indeterminateCount());
        shapes.merge(total.name, total, ShapeTotal::addCounts);
      }
      counts.nodes().forEach(node -> nodes.merge(node.node(), node, NodeCounts::addCounts));
    }
    String readFrom =
        configuration
            .database()
            .resolveOptions(workload.clusterIndex())
            .getOrDefault(READ_FROM, READ_FROM_PRIMARY);
    boolean lacksReplicaReads =
        !readFrom.equals(READ_FROM_PRIMARY)
            && nodes.values().stream().allMatch(node -> node.replicaOkCount() == 0);
    return new TransactionCounts(
        List.copyOf(shapes.values()),
        nodes.values().stream()
            .map(node -> new NodeTotal(node.node(), node.okCount(), node.replicaOkCount()))
            .toList(),
        lacksReplicaReads
            ? List.of(configuration.database().formatClusterName(workload.clusterIndex()))
            : List.of(),
        mergeErrors(
            workload.counts().stream()
                .flatMap(counts -> counts.errors().stream())
                .map(
                    error ->
                        new ErrorTotal(
                            error.kind(), error.failCount(), error.indeterminateCount()))));
  }

  /** Combines the counts of several clusters or cells. */
  public static TransactionCounts mergeCounts(Collection<TransactionCounts> parts) {
    Map<String, ShapeTotal> shapes = new LinkedHashMap<>();
    parts.stream()
        .flatMap(part -> part.shapes.stream())
        .forEach(shape -> shapes.merge(shape.name, shape, ShapeTotal::addCounts));
    return new TransactionCounts(
        List.copyOf(shapes.values()),
        parts.stream().flatMap(part -> part.nodes.stream()).toList(),
        parts.stream().flatMap(part -> part.clustersWithoutReplicaReads.stream()).toList(),
        mergeErrors(parts.stream().flatMap(part -> part.errors.stream())));
  }
}
