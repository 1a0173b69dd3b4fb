package io.isoproof.workload;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.isoproof.history.digest.KeyRanges;
import java.util.List;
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
  @JsonSubTypes.Type(WorkerRequest.Probe.class),
  @JsonSubTypes.Type(WorkerRequest.Sweep.class),
  @JsonSubTypes.Type(WorkerRequest.ReadRanges.class),
  @JsonSubTypes.Type(WorkerRequest.Reread.class),
  @JsonSubTypes.Type(WorkerRequest.Confirm.class),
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
   */
  record Read(long taskId, List<NodeRead> reads) implements WorkerRequest {}

  /**
   * For each of {@code keys}, commits a transaction that appends to it and then reads it. Without
   * keys, commits an ordinary append to a live key. Each is tried on node after node until it
   * commits.
   */
  record AppendAndRead(long taskId, List<Long> keys) implements WorkerRequest {}

  /** Runs transactions until one that appends commits. */
  record Probe(long taskId) implements WorkerRequest {}

  /**
   * Reads one share of all keys: the recent ones on each of {@code nodeIndexes}, and each other key
   * on one node. Any process can sweep any share.
   *
   * @param invocationTotal at least the highest {@link WorkerStatus#invocationTotal()} that any
   *     process had seen when it generated its last append: the recorders' total after the probe
   * @param recentTotal a key is recent unless it had retired at this invocation total
   * @param retry whether each key has been read before, so that only the recent ones are read
   * @param undigestibleKeys null to record every list. Otherwise the older keys of this share whose
   *     lists are recorded, by {@link #findShare}; digests stand for the rest
   */
  record Sweep(
      long taskId,
      int shareIndex,
      int shareCount,
      long invocationTotal,
      long recentTotal,
      List<Integer> nodeIndexes,
      boolean retry,
      @Nullable List<Long> undigestibleKeys)
      implements WorkerRequest {
    /** Returns the share that digests the range of {@code key}. */
    public static int findShare(long key, int shareCount) {
      return KeyRanges.findRange(key) % shareCount;
    }
  }

  /**
   * Records the list of each key in {@code ranges}, from {@code nodeIndex} if that node answers.
   */
  record ReadRanges(long taskId, int nodeIndex, long invocationTotal, List<Integer> ranges)
      implements WorkerRequest {}

  /** Reads {@code keys} once more on one node, as far as that node answers. */
  record Reread(long taskId, int nodeIndex, List<Long> keys) implements WorkerRequest {}

  /** For each of {@code keys}, commits a transaction that appends to it and then reads it. */
  record Confirm(long taskId, List<Long> keys) implements WorkerRequest {}

  /** Abandons all tasks, waits until every completion is recorded, and exits. */
  record Exit() implements WorkerRequest {}
}
