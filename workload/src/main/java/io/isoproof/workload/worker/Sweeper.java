package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.SweepShare;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;

/** Runs the bulk reads of the final sweep. Thread-safe. */
final class Sweeper {
  private static final int MAX_CHUNK_KEY_COUNT = 1_000;
  private static final int MAX_CHUNK_ELEMENT_COUNT = 32_000;
  private static final int RUN_WIDE_SESSION_COUNT = 64;

  private final WorkerContext context;
  private final BooleanSupplier isCancelled;
  private final int chunkSize;
  private final int sessionCount;

  Sweeper(WorkerContext context, BooleanSupplier isCancelled) {
    this.context = context;
    this.isCancelled = isCancelled;
    WorkerParameters parameters = context.parameters;
    chunkSize =
        Math.clamp(
            MAX_CHUNK_ELEMENT_COUNT / parameters.workload().appendsPerKey(),
            1,
            MAX_CHUNK_KEY_COUNT);
    sessionCount =
        Math.clamp(
            (long) RUN_WIDE_SESSION_COUNT
                * parameters.workerCount()
                / parameters.totalWorkerCount(),
            1,
            parameters.workerCount());
  }

  TaskResult readShare(WorkerRequest.Sweep request) throws InterruptedException {
    Map<Integer, Long> keyCounts = new ConcurrentHashMap<>();
    List<ReadJob.OnOneNode> recentJobs =
        request.nodeIndexes().stream()
            .map(
                node ->
                    new ReadJob.OnOneNode(
                        node, context.timeout, createShare(request, true)::pollChunk, (_, _) -> {}))
            .toList();
    runJobs(
        request.retry() ? List.of() : List.of(createSpreadJob(request, false, keyCounts)),
        recentJobs,
        request.shareIndex());
    if (!request.retry() && recentJobs.stream().allMatch(ReadJob::hasFailed)) {
      runJobs(List.of(createSpreadJob(request, true, keyCounts)), List.of(), request.shareIndex());
    }
    List<Integer> unreadNodes = new ArrayList<>();
    for (ReadJob.OnOneNode job : recentJobs) {
      if (!job.hasFailed()) {
        keyCounts.merge(job.nodeIndex, job.getKeyCount(), Long::sum);
      } else if (job.servesReads()) {
        unreadNodes.add(job.nodeIndex);
      }
    }
    return new TaskResult(request.taskId(), List.of(), keyCounts, unreadNodes);
  }

  TaskResult rereadKeys(WorkerRequest.Reread request) throws InterruptedException {
    Queue<List<Long>> chunks =
        new ConcurrentLinkedQueue<>(
            request.keys().stream().gather(Gatherers.windowFixed(chunkSize)).toList());
    Map<Long, Integer> lengths = new ConcurrentHashMap<>();
    ReadJob job =
        new ReadJob.OnOneNode(
            request.nodeIndex(),
            context.timeout,
            () -> new LongArrayList(Objects.requireNonNullElse(chunks.poll(), List.of())),
            (_, reads) -> reads.forEach(read -> lengths.put(read.key(), getListLength(read))));
    runJobs(List.of(job), List.of(), 0);
    return TaskResult.of(
        request.taskId(),
        request.keys().stream().map(key -> lengths.getOrDefault(key, TaskResult.UNREAD)).toList());
  }

  private static int getListLength(MicroOperation read) {
    return Objects.requireNonNull(((MicroOperation.Read) read).getResult()).length;
  }

  private SweepShare createShare(WorkerRequest.Sweep request, boolean recent) {
    return new SweepShare(
        context.keySpace,
        recent ? request.recentTotal() : 0,
        recent ? request.invocationTotal() : request.recentTotal(),
        recent,
        request.shareIndex(),
        request.shareCount(),
        chunkSize);
  }

  private ReadJob createSpreadJob(
      WorkerRequest.Sweep request, boolean recent, Map<Integer, Long> keyCounts) {
    return new ReadJob.OnAnyNode(
        request.nodeIndexes(),
        context.cluster.nodes().size(),
        createShare(request, recent)::pollChunk,
        (node, reads) -> keyCounts.merge(node.index(), (long) reads.size(), Long::sum));
  }

  /**
   * Every session works on {@code firstJobs}, and then on {@code nodeJobs} from a different one on.
   */
  private void runJobs(List<ReadJob> firstJobs, List<? extends ReadJob> nodeJobs, int shareIndex)
      throws InterruptedException {
    SessionThreads.runSessions(
        context,
        sessionCount,
        session -> {
          int turn = shareIndex + session.getWorkerIndex() - context.parameters.firstWorkerIndex();
          List<ReadJob> jobs = new ArrayList<>(nodeJobs);
          Collections.rotate(jobs, -turn);
          jobs.addAll(0, firstJobs);
          return new SweepReader(context, session, jobs, turn, isCancelled)::readJobs;
        });
  }
}
