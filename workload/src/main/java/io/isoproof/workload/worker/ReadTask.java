package io.isoproof.workload.worker;

import static java.util.stream.Collectors.groupingBy;

import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.shape.Shape;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Runs a {@link WorkerRequest.Read}. Each node has sessions of its own, so none delays another. */
final class ReadTask {
  private static final int MAX_CHUNK_KEY_COUNT = 1_000;
  private static final int MAX_CHUNK_ELEMENT_COUNT = 32_000;
  private static final int SESSIONS_PER_CLUSTER = 64;

  private ReadTask() {}

  static TaskResult readKeys(
      WorkerContext context, WorkerRequest.Read request, BooleanSupplier isCancelled)
      throws InterruptedException {
    int appendsPerKey =
        context.parameters.workload().shapes().stream()
            .mapToInt(Shape::estimateAppendsPerKey)
            .max()
            .orElseThrow();
    int chunkSize = Math.clamp(MAX_CHUNK_ELEMENT_COUNT / appendsPerKey, 1, MAX_CHUNK_KEY_COUNT);
    // A range has twice the keys of a chunk whose lists are recorded.
    int keyCountLimit = chunkSize == MAX_CHUNK_KEY_COUNT ? 2 * chunkSize : chunkSize;
    KeyChunks chunks =
        new KeyChunks(
            context.keyLayout, chunkSize, request.digests(), context.cluster.nodes().size());
    List<ReadProgress> reads =
        request.reads().stream().map(read -> new ReadProgress(read, chunks)).toList();
    Map<Integer, NodeReader.Target> targets = new HashMap<>();
    reads.stream()
        .collect(groupingBy(ReadProgress::getNodeIndex))
        .forEach(
            (node, nodeReads) ->
                targets.put(node, new NodeReader.Target(node, nodeReads, context.timeout)));
    int sessionsPerNode =
        Math.ceilDiv(countSessions(context.parameters), Math.max(1, targets.size()));
    Iterator<NodeReader.Target> assignments =
        Collections.nCopies(sessionsPerNode, targets.values()).stream()
            .flatMap(Collection::stream)
            .iterator();
    RangeInvocations rangeInvocations = new RangeInvocations(context.log, request);
    MatchedReplies matchedReplies = new MatchedReplies();
    SessionThreads.runSessions(
        context,
        sessionsPerNode * targets.size(),
        isCancelled,
        session ->
            new NodeReader(
                    context,
                    session,
                    assignments.next(),
                    rangeInvocations,
                    matchedReplies,
                    keyCountLimit,
                    isCancelled)
                ::readKeys);
    rangeInvocations.cancelUnused();
    return TaskResult.ofReads(
        request.taskId(),
        reads.stream()
            .map(
                read -> Objects.requireNonNull(targets.get(read.getNodeIndex())).createResult(read))
            .toList());
  }

  private static int countSessions(WorkerParameters parameters) {
    return Math.clamp(
        (long) SESSIONS_PER_CLUSTER
            * parameters.workerCount()
            / parameters.clusterShare().workerCount(),
        1,
        parameters.workerCount());
  }
}
