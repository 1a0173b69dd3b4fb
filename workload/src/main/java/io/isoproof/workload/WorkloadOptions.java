package io.isoproof.workload;

import static io.isoproof.workload.shape.Preconditions.requireRange;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.isoproof.api.ReadPattern;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.IndexShape;
import io.isoproof.workload.shape.KeyDistribution;
import io.isoproof.workload.shape.LongShape;
import io.isoproof.workload.shape.Shape;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A list-append workload. Every worker process of a run has the same options, and the run's log
 * stores them.
 *
 * @param shapes the shapes through which the workers rotate. Their key spaces are numbered in this
 *     order
 * @param lookahead how many invocations a worker records ahead of the one that it runs. 0 waits for
 *     the recorders before each transaction. {@link #ADAPTIVE_LOOKAHEAD} follows the measured
 *     latencies.
 * @param timeoutMillis the limit for one transaction
 * @param readPatterns the queries that workers may run
 */
public record WorkloadOptions(
    List<Shape> shapes, int lookahead, long timeoutMillis, Set<ReadPattern> readPatterns) {
  public static final int ADAPTIVE_LOOKAHEAD = -1;
  public static final int MAX_LOOKAHEAD = 16;
  public static final int MAX_SHAPE_COUNT = 16;
  public static final long DEFAULT_TIMEOUT_MILLIS = 2_000;

  public WorkloadOptions {
    shapes = List.copyOf(shapes);
    readPatterns =
        readPatterns.isEmpty()
            ? Set.of()
            : Collections.unmodifiableSet(EnumSet.copyOf(readPatterns));
    requireRange("the number of shapes", shapes.size(), 1, MAX_SHAPE_COUNT);
    requireRange("lookahead", lookahead, ADAPTIVE_LOOKAHEAD, MAX_LOOKAHEAD);
    requireRange("timeoutMillis", timeoutMillis, 1, 3_600_000);
  }

  /** Creates a workload without queries. */
  public WorkloadOptions(List<Shape> shapes, int lookahead, long timeoutMillis) {
    this(shapes, lookahead, timeoutMillis, Set.of());
  }

  /** A history from before the rotation of shapes has the fields of its one shape instead. */
  @JsonCreator
  static WorkloadOptions decodeOptions(
      @JsonProperty("shapes") @Nullable List<Shape> shapes,
      @JsonProperty("minOperationCount") int minOperationCount,
      @JsonProperty("maxOperationCount") int maxOperationCount,
      @JsonProperty("readFraction") double readFraction,
      @JsonProperty("liveKeyCount") int liveKeyCount,
      @JsonProperty("keyDistribution") KeyDistribution keyDistribution,
      @JsonProperty("keySkew") double keySkew,
      @JsonProperty("appendsPerKey") int appendsPerKey,
      @JsonProperty("lookahead") int lookahead,
      @JsonProperty("timeoutMillis") long timeoutMillis,
      @JsonProperty("readPatterns") @Nullable Set<ReadPattern> readPatterns) {
    return new WorkloadOptions(
        shapes != null
            ? shapes
            : List.of(
                FixedShape.createCustom(
                    minOperationCount,
                    maxOperationCount,
                    readFraction,
                    liveKeyCount,
                    keyDistribution,
                    keySkew,
                    appendsPerKey)),
        lookahead,
        timeoutMillis,
        readPatterns == null ? Set.of() : readPatterns);
  }

  /** Returns a workload of {@code shape} alone, with the default lookahead and timeout. */
  public static WorkloadOptions of(Shape shape) {
    return new WorkloadOptions(List.of(shape), ADAPTIVE_LOOKAHEAD, DEFAULT_TIMEOUT_MILLIS);
  }

  /** Returns a workload of the standard shape alone, for {@code workerCount} workers. */
  public static WorkloadOptions createStandard(int workerCount) {
    return of(FixedShape.createStandard(workerCount));
  }

  public WorkloadOptions withLookahead(int newLookahead) {
    return new WorkloadOptions(shapes, newLookahead, timeoutMillis, readPatterns);
  }

  /** Returns whether workers read through the secondary index. */
  public boolean hasIndexQueries() {
    return shapes.contains(new IndexShape()) && readPatterns.contains(ReadPattern.SECONDARY_INDEX);
  }

  /** Returns the time after which a worker interrupts any of its transactions. */
  public long computeAbortMillis() {
    return 2 * timeoutMillis
        + (shapes.contains(new LongShape()) ? LongShape.MAX_PAUSE.toMillis() : 0);
  }

  /** Returns the lowest fraction of appends among the operations of any turn. */
  public double computeMinAppendFraction() {
    return 1 - shapes.stream().mapToDouble(Shape::getMaxReadFraction).max().orElseThrow();
  }

  /** Returns whether the transactions of every shape have reads. */
  public boolean hasReads() {
    return shapes.stream().allMatch(shape -> shape.getMaxReadFraction() > 0);
  }

  /** Returns the shape of each key space; see {@link KeyRanges#findKeySpace}. */
  public List<Shape> listShapesByKeySpace() {
    return shapes.stream()
        .flatMap(shape -> Collections.nCopies(shape.listKeySpaces().size(), shape).stream())
        .toList();
  }

  /** Returns the name of the shape that uses {@code key}. A marker's key has none. */
  public Optional<String> findShapeName(long key) {
    int index = KeyRanges.findKeySpace(key);
    List<Shape> shapesByKeySpace = listShapesByKeySpace();
    return index == KeyRanges.NO_KEY_SPACE || index >= shapesByKeySpace.size()
        ? Optional.empty()
        : Optional.of(shapesByKeySpace.get(index).name());
  }
}
