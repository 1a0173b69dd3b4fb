package io.isoproof.workload;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.isoproof.history.digest.ExpectedDigests;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A line on a worker process's standard input, after its configuration. Every request is
 * idempotent. One with a {@code taskId}, which is unique in the run, cancels the earlier ones and
 * ends with a {@link TaskResult}. The end of the input has the effect of {@link Exit}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(WorkerRequest.Start.class),
  @JsonSubTypes.Type(WorkerRequest.Stop.class),
  @JsonSubTypes.Type(WorkerRequest.Read.class),
  @JsonSubTypes.Type(WorkerRequest.AppendAndRead.class),
  @JsonSubTypes.Type(WorkerRequest.Exit.class)
})
public sealed interface WorkerRequest {
  /**
   * Starts the workload. Ignored after any other request.
   *
   * @param lagMillis how far this process's workers are behind the target rate, because the process
   *     started late or replaces another. They catch up.
   * @param originClockMillis the {@link WorkerStatus#clockMillis} at which the run's workload
   *     began. It stays right if this request is delayed.
   * @param durationMillis the planned duration, after which the process stops the workload itself.
   *     Behind an unreachable agent it gets no {@link Stop}, and would append during the final
   *     sweep.
   * @param markerKey a key to which the process commits one append, the run's marker; or null
   */
  record Start(
      long lagMillis, long originClockMillis, long durationMillis, @Nullable Long markerKey)
      implements WorkerRequest {
    public Start(long lagMillis, long originClockMillis, long durationMillis) {
      this(lagMillis, originClockMillis, durationMillis, null);
    }

    /**
     * Starts a workload outside a run. It has no planned end, and records no {@link
     * WorkerActivity}.
     */
    public Start(long lagMillis) {
      this(lagMillis, 0, Long.MAX_VALUE);
    }
  }

  /** Stops the workload or the task. The phase is IDLE once every completion is recorded. */
  record Stop() implements WorkerRequest {}

  /**
   * Runs {@code reads} concurrently. None moves to another node or waits for another, so the task
   * ends whether or not the nodes answer.
   *
   * @param digests what the checker expects of the older keys on any node, or null to record every
   *     list
   */
  record Read(long taskId, List<NodeRead> reads, @Nullable ExpectedDigests digests)
      implements WorkerRequest {}

  /**
   * For each of {@code keys}, commits a transaction that appends to it and then reads it. Without
   * keys, commits an ordinary append to a live key. Each is tried on node after node until it
   * commits.
   *
   * @param excludedValues the appends of earlier tasks that the reported lengths omit
   */
  record AppendAndRead(long taskId, List<Long> keys, Set<Long> excludedValues)
      implements WorkerRequest {
    public AppendAndRead(long taskId, List<Long> keys) {
      this(taskId, keys, Set.of());
    }
  }

  /** Abandons all tasks, waits until every completion is recorded, and exits. */
  record Exit() implements WorkerRequest {}
}
