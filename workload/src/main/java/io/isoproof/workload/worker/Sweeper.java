package io.isoproof.workload.worker;

import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.SweepShare;
import io.isoproof.workload.generator.TransactionGenerator;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;

/** Runs the bulk reads of the final sweep. Thread-safe. */
final class Sweeper {
  private static final int MAX_CHUNK_KEY_COUNT = 1_000;
  private static final int MAX_CHUNK_ELEMENT_COUNT = 32_000;
  private static final int RUN_WIDE_SESSION_COUNT = 64;

  private final WorkerContext context;
  private final BooleanSupplier isCancelled;
  private final int chunkSize;
  private final int sessionCount;

  private record RereadChunk(int nodeIndex, LongList keys) {}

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

  /** Reads every key of the share. Returns false if it was cancelled. */
  boolean readShare(WorkerRequest.Sweep request) throws InterruptedException {
    SweepShare share =
        new SweepShare(
            context.keySpace,
            request.invocationTotal(),
            request.shareIndex(),
            request.shareCount(),
            chunkSize);
    SessionThreads.runSessions(
        context,
        sessionCount,
        session -> {
          for (LongList keys = share.pollChunk();
              !keys.isEmpty() && !isCancelled.getAsBoolean();
              keys = share.pollChunk()) {
            readKeys(session, keys);
          }
        });
    return !isCancelled.getAsBoolean();
  }

  /** Reads the requested keys. Returns false if it was cancelled. */
  boolean rereadKeys(WorkerRequest.Reread request) throws InterruptedException {
    Queue<RereadChunk> chunks = splitByNode(request);
    SessionThreads.runSessions(
        context,
        Math.min(sessionCount, chunks.size()),
        session -> {
          for (RereadChunk chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            session.selectNode(chunk.nodeIndex());
            readKeys(session, chunk.keys());
          }
        });
    return !isCancelled.getAsBoolean();
  }

  /** Spreads the keys by hash, so that one pass over many keys samples every node. */
  private Queue<RereadChunk> splitByNode(WorkerRequest.Reread request) {
    int nodeCount = context.cluster.nodes().size();
    Queue<RereadChunk> chunks = new ConcurrentLinkedQueue<>();
    Map<Integer, LongList> openChunksByNode = new HashMap<>();
    for (long key : request.keys()) {
      int nodeIndex = Math.floorMod(HashCommon.murmurHash3(key) + request.passIndex(), nodeCount);
      LongList keys = openChunksByNode.get(nodeIndex);
      if (keys == null || keys.size() == chunkSize) {
        keys = new LongArrayList();
        openChunksByNode.put(nodeIndex, keys);
        chunks.add(new RereadChunk(nodeIndex, keys));
      }
      keys.add(key);
    }
    return chunks;
  }

  /** Reads {@code keys} until each is in a committed transaction, or the task is cancelled. */
  private void readKeys(Session session, LongList keys) throws InterruptedException {
    while (!isCancelled.getAsBoolean()) {
      if (session.tryCommit(TransactionGenerator.createReads(keys), true)) {
        context.metrics.countSweptKeys(keys.size());
        return;
      }
      if (keys.size() > 1) {
        // The database may be unable to read this many keys within the timeout.
        int middle = keys.size() / 2;
        readKeys(session, keys.subList(0, middle));
        readKeys(session, keys.subList(middle, keys.size()));
        return;
      }
    }
  }
}
