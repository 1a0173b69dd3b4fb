package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.RangeKeys;
import io.isoproof.workload.generator.SweepShare;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    DigestCollector digests = new DigestCollector();
    List<ReadJob> listJobs = new ArrayList<>();
    List<ReadJob> digestJobs = new ArrayList<>();
    List<Long> undigestibleKeys = request.undigestibleKeys();
    if (!request.retry() && undigestibleKeys == null) {
      listJobs.add(
          createSpreadJob(request, createShare(request, false)::pollChunk, null, keyCounts));
    } else if (!request.retry() && undigestibleKeys != null) {
      listJobs.add(createSpreadJob(request, splitKeys(undigestibleKeys), null, keyCounts));
      digestJobs.add(
          createSpreadJob(
              request, supplyDigestibleKeys(request, undigestibleKeys), digests, keyCounts));
    }
    // Digests come last, so that the checker analyzes the recorded lists meanwhile.
    runJobs(listJobs, recentJobs, digestJobs, request.shareIndex());
    if (!request.retry() && recentJobs.stream().allMatch(ReadJob::hasFailed)) {
      runJobs(
          List.of(createSpreadJob(request, createShare(request, true)::pollChunk, null, keyCounts)),
          List.of(),
          List.of(),
          request.shareIndex());
    }
    List<Integer> unreadNodes = new ArrayList<>();
    for (ReadJob.OnOneNode job : recentJobs) {
      if (!job.hasFailed()) {
        keyCounts.merge(job.nodeIndex, job.getKeyCount(), Long::sum);
      } else if (job.servesReads()) {
        unreadNodes.add(job.nodeIndex);
      }
    }
    return new TaskResult(
        request.taskId(), List.of(), keyCounts, unreadNodes, digests.listDigests());
  }

  TaskResult readRanges(WorkerRequest.ReadRanges request) throws InterruptedException {
    RangeKeys keys = new RangeKeys(context.keySpace, request.invocationTotal(), true);
    ReadJob job =
        new ReadJob.OnAnyNode(
            List.of(request.nodeIndex()),
            context.cluster.nodes().size(),
            null,
            supplyChunks(request.ranges(), keys::listKeys),
            (_, _) -> {});
    runJobs(List.of(job), List.of(), List.of(), 0);
    return TaskResult.of(request.taskId());
  }

  TaskResult rereadKeys(WorkerRequest.Reread request) throws InterruptedException {

    Map<Long, Integer> lengths = new ConcurrentHashMap<>();
    ReadJob job =
        new ReadJob.OnOneNode(
            request.nodeIndex(),
            context.timeout,
            splitKeys(request.keys()),
            (_, reads) -> reads.forEach(read -> lengths.put(read.key(), getListLength(read))));
    runJobs(List.of(job), List.of(), List.of(), 0);
    return TaskResult.of(
        request.taskId(),
        request.keys().stream().map(key -> lengths.getOrDefault(key, TaskResult.UNREAD)).toList());
  }

  private static int getListLength(MicroOperation read) {
    return Objects.requireNonNull(((MicroOperation.Read) read).getResult()).length;
  }

  private Supplier<LongList> splitKeys(List<Long> keys) {
    return supplyChunks(
        keys.stream().gather(Gatherers.windowFixed(chunkSize)).toList(), LongArrayList::new);
  }

  /** Supplies the keys that are neither recent nor undigestible, one range at a time. */
  private Supplier<LongList> supplyDigestibleKeys(
      WorkerRequest.Sweep request, List<Long> undigestibleKeys) {
    RangeKeys oldKeys = new RangeKeys(context.keySpace, request.recentTotal(), false);
    LongSet excludedKeys = new LongOpenHashSet(undigestibleKeys);
    return supplyChunks(
        IntStream.range(0, oldKeys.countRanges())
            .filter(
                range ->
                    WorkerRequest.Sweep.findShare(
                            KeyRanges.getFirstKey(range), request.shareCount())
                        == request.shareIndex())
            .boxed()
            .toList(),
        range -> {
          LongList keys = oldKeys.listKeys(range);
          keys.removeAll(excludedKeys);
          return keys;
        });
  }

  /** Supplies the chunk of each input unless it is empty, and then empty lists. Thread-safe. */
  private static <T> Supplier<LongList> supplyChunks(
      List<T> inputs, Function<T, LongList> createChunk) {
    Queue<T> pending = new ConcurrentLinkedQueue<>(inputs);
    return () ->
        Stream.generate(pending::poll)
            .takeWhile(Objects::nonNull)
            .map(createChunk)
            .filter(chunk -> !chunk.isEmpty())
            .findFirst()
            .orElse(LongList.of());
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
      WorkerRequest.Sweep request,
      Supplier<LongList> chunks,
      @Nullable DigestCollector digests,
      Map<Integer, Long> keyCounts) {
    return new ReadJob.OnAnyNode(
        request.nodeIndexes(),
        context.cluster.nodes().size(),
        digests,
        chunks,
        (node, reads) -> keyCounts.merge(node.index(), (long) reads.size(), Long::sum));
  }

  /**
   * Every session works on {@code firstJobs}, then on {@code nodeJobs} from a different one on, and
   * then on {@code lastJobs}.
   */
  private void runJobs(
      List<ReadJob> firstJobs,
      List<? extends ReadJob> nodeJobs,
      List<ReadJob> lastJobs,
      int shareIndex)
      throws InterruptedException {
    SessionThreads.runSessions(
        context,
        sessionCount,
        session -> {
          int turn = shareIndex + session.getWorkerIndex() - context.parameters.firstWorkerIndex();
          List<ReadJob> jobs = new ArrayList<>(nodeJobs);
          Collections.rotate(jobs, -turn);
          jobs.addAll(0, firstJobs);
          jobs.addAll(lastJobs);
          return new SweepReader(context, session, jobs, turn, chunkSize, isCancelled)::readJobs;
        });
  }
}
