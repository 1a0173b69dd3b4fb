package io.isoproof.workload;

import io.isoproof.history.digest.RangeDigest;
import java.util.List;
import java.util.Map;

/**
 * What a completed task found. Nodes are given by their indexes.
 *
 * @param listLengths for each key of a reread or confirmation, the length of the list that was
 *     read, or {@link #UNREAD}
 * @param keyCountsByNode for a sweep, the number of keys for which each node answered
 * @param unreadNodes for a sweep, the nodes that should answer for the recent keys and did not
 * @param digests for a sweep, what stands for the reads that were not recorded
 * @param reads the result of each {@link NodeRead} of the task
 */
public record TaskResult(
    long taskId,
    List<Integer> listLengths,
    Map<Integer, Long> keyCountsByNode,
    List<Integer> unreadNodes,
    List<RangeDigest> digests,
    List<ReadResult> reads) {
  public static final int UNREAD = -1;

  public TaskResult(
      long taskId,
      List<Integer> listLengths,
      Map<Integer, Long> keyCountsByNode,
      List<Integer> unreadNodes,
      List<RangeDigest> digests) {
    this(taskId, listLengths, keyCountsByNode, unreadNodes, digests, List.of());
  }

  public static TaskResult ofReads(long taskId, List<ReadResult> reads) {
    return new TaskResult(taskId, List.of(), Map.of(), List.of(), List.of(), reads);
  }

  public static TaskResult of(long taskId) {
    return of(taskId, List.of());
  }

  public static TaskResult of(long taskId, List<Integer> listLengths) {
    return new TaskResult(taskId, listLengths, Map.of(), List.of(), List.of());
  }
}
