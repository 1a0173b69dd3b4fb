package io.isoproof.workload;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * A line on a worker process's standard input, after its configuration. Every request is
 * idempotent. The end of the input has the effect of {@link Exit}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(WorkerRequest.Start.class),
  @JsonSubTypes.Type(WorkerRequest.Stop.class),
  @JsonSubTypes.Type(WorkerRequest.Probe.class),
  @JsonSubTypes.Type(WorkerRequest.Sweep.class),
  @JsonSubTypes.Type(WorkerRequest.Reread.class),
  @JsonSubTypes.Type(WorkerRequest.Exit.class)
})
public sealed interface WorkerRequest {
  /**
   * Starts the workload. Ignored after any other request.
   *
   * @param lagMillis how far this process's workers are behind the target rate, because the process
   *     started late or replaces another. They catch up.
   */
  record Start(long lagMillis) implements WorkerRequest {}

  /** Stops the workload or the probe. The phase is IDLE once every completion is recorded. */
  record Stop() implements WorkerRequest {}

  /**
   * Runs transactions until one that appends commits, then lists {@code taskId} as completed.
   *
   * @param taskId unique among the run's probes, sweeps and rereads
   */
  record Probe(long taskId) implements WorkerRequest {}

  /**
   * Reads one share of all keys, then lists {@code taskId} as completed. Any process can sweep any
   * share, and tasks run in the order of their requests.
   *
   * @param invocationTotal at least the highest {@link WorkerStatus#invocationTotal()} that any
   *     process had seen when it generated its last append: the recorders' total after the probe
   */
  record Sweep(long taskId, int shareIndex, int shareCount, long invocationTotal)
      implements WorkerRequest {}

  /**
   * Reads {@code keys} once more as part of the sweep, then lists {@code taskId} as completed.
   *
   * @param passIndex consecutive passes read a key on consecutive nodes
   */
  record Reread(long taskId, List<Long> keys, int passIndex) implements WorkerRequest {}

  /** Abandons all tasks, waits until every completion is recorded, and exits. */
  record Exit() implements WorkerRequest {}
}
