package io.isoproof.workload;

import java.util.List;
import java.util.Set;

/**
 * What a completed task found.
 *
 * @param listLengths for each key of a {@link WorkerRequest.AppendAndRead}, the length of the list
 *     that was read, without the excluded values and the appends of the task's earlier attempts
 * @param appendedValues for each of those keys, the task's appends that may have committed
 * @param reads the result of each {@link NodeRead} of a {@link WorkerRequest.Read}
 */
public record TaskResult(
    long taskId,
    List<Integer> listLengths,
    List<Set<Long>> appendedValues,
    List<ReadResult> reads) {
  /** The list length of a key that was not read. */
  public static final int UNREAD = -1;

  public static TaskResult ofReads(long taskId, List<ReadResult> reads) {
    return new TaskResult(taskId, List.of(), List.of(), reads);
  }

  public static TaskResult of(long taskId) {
    return new TaskResult(taskId, List.of(), List.of(), List.of());
  }
}
