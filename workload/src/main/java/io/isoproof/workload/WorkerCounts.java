package io.isoproof.workload;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.isoproof.transport.Json;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The transactions of the workload that one worker process ended in about one second. It is a
 * control record of the process's own stream, so it reaches the history without an agent or a
 * coordinator. Times are measured from the start of the workload, and ranges are half-open.
 *
 * <p>Each record is a JSON array of its components, so their order is part of the history format.
 *
 * @param runningMillis for how long from {@code startMillis} the process is known to have been able
 *     to run transactions
 * @param transactionCount the transactions of every outcome
 * @param readOkCount the committed transactions that have a read
 * @param errors those of the transactions that did not commit, except conflicts
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record WorkerCounts(
    long startMillis,
    long endMillis,
    long runningMillis,
    long transactionCount,
    long readOkCount,
    List<AppendSpan> appendSpans,
    List<ShapeCounts> shapes,
    List<NodeCounts> nodes,
    List<ErrorCounts> errors) {
  public WorkerCounts {
    errors = Objects.requireNonNullElse(errors, List.of());
  }

  public WorkerCounts(
      long startMillis,
      long endMillis,
      long runningMillis,
      long transactionCount,
      long readOkCount,
      List<AppendSpan> appendSpans,
      List<ShapeCounts> shapes,
      List<NodeCounts> nodes) {
    this(
        startMillis,
        endMillis,
        runningMillis,
        transactionCount,
        readOkCount,
        appendSpans,
        shapes,
        nodes,
        List.of());
  }

  /** The length of a record, and the shortest gap between commits that is always detected. */
  public static final long INTERVAL_MILLIS = 1_000;

  /**
   * The time from one commit of an append to another, without a gap of {@link #INTERVAL_MILLIS}.
   *
   * @param okCount the committed transactions that have an append
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record AppendSpan(long startMillis, long endMillis, long okCount) {}

  /**
   * The transactions of one shape by outcome.
   *
   * @param failCount the failed transactions that are not in {@code conflictCount}
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record ShapeCounts(
      int shapeIndex, long okCount, long conflictCount, long failCount, long indeterminateCount) {
    public ShapeCounts addCounts(ShapeCounts other) {
      return new ShapeCounts(
          shapeIndex,
          okCount + other.okCount,
          conflictCount + other.conflictCount,
          failCount + other.failCount,
          indeterminateCount + other.indeterminateCount);
    }
  }

  /**
   * The transactions that committed on one node.
   *
   * @param replicaOkCount the part of {@code okCount} that the node ran as a replica
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record NodeCounts(String node, long okCount, long replicaOkCount) {
    public NodeCounts addCounts(NodeCounts other) {
      return new NodeCounts(node, okCount + other.okCount, replicaOkCount + other.replicaOkCount);
    }
  }

  /** The transactions that ended with one kind of error. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record ErrorCounts(String kind, long failCount, long indeterminateCount) {
    /** The kind of the errors beyond a limit on the number of kinds. */
    public static final String OTHER_KIND = "other errors";

    public ErrorCounts addCounts(ErrorCounts other) {
      return new ErrorCounts(
          kind, failCount + other.failCount, indeterminateCount + other.indeterminateCount);
    }
  }

  /** Returns the nodes that committed a transaction other than as a replica. */
  public Set<String> selectPrimaries() {
    return nodes.stream()
        .filter(node -> node.okCount > node.replicaOkCount)
        .map(NodeCounts::node)
        .collect(Collectors.toSet());
  }

  /** Returns the last time at which the process is known to have run. */
  public long computeRunningEndMillis() {
    return Math.max(
        startMillis + runningMillis, appendSpans.isEmpty() ? 0 : appendSpans.getLast().endMillis());
  }

  /** Returns whether {@code json}, a control record of a worker's stream, has this type. */
  public static boolean isCountsRecord(String json) {
    return json.startsWith("[");
  }

  public String encodeJson() {
    return Json.MAPPER.valueToTree(this).toString();
  }

  public static WorkerCounts decodeJson(String json) {
    try {
      // A static reader would lock the mapper during class initialization, which can deadlock
      // virtual threads: those that wait for the class occupy every carrier thread.
      return Json.MAPPER.readValue(json, WorkerCounts.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException("Invalid worker counts: " + e.getMessage(), e);
    }
  }
}
