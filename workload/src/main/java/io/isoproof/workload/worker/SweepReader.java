package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.workload.generator.TransactionGenerator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Works through {@link ReadJob}s on one session. After a failure it reads a single key, to tell a
 * node that is down from a transaction that is too large. Owned by the session's thread.
 */
final class SweepReader {
  /** Changing the node opens a new client, so it is done only after this many chunks. */
  private static final int CHUNKS_PER_TURN = 16;

  private final WorkerContext context;
  private final Session session;
  private final Deque<ReadJob> jobs;
  private final BooleanSupplier isCancelled;
  private final int firstTurn;
  private final int keyCountLimit;
  private int chunkCount;
  private LongList unreadKeys = LongList.of();
  private int maxKeyCount;
  private boolean hasFailed;

  /** Remains set after a call that hung. */
  private @Nullable Attempt attempt;

  private record Attempt(ReadJob job, int nodeIndex, int keyCount, long startNanos) {}

  SweepReader(
      WorkerContext context,
      Session session,
      List<ReadJob> jobs,
      int firstTurn,
      int keyCountLimit,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.session = session;
    this.jobs = new ArrayDeque<>(jobs);
    this.firstTurn = firstTurn;
    this.keyCountLimit = keyCountLimit;
    maxKeyCount = keyCountLimit;
    this.isCancelled = isCancelled;
  }

  void readJobs() throws InterruptedException {
    if (attempt != null) {
      recordFailure(attempt);
      attempt = null;
    }
    while (!jobs.isEmpty() && !isCancelled.getAsBoolean()) {
      ReadJob job = jobs.getFirst();
      if (unreadKeys.isEmpty()) {
        unreadKeys = job.pollChunk();
        chunkCount++;
      }
      if (unreadKeys.isEmpty() || job.hasFailed()) {
        jobs.removeFirst();
        unreadKeys = LongList.of();
      } else {
        readNextKeys(job);
      }
    }
  }

  private void readNextKeys(ReadJob job) throws InterruptedException {
    int keyCount = hasFailed ? 1 : Math.min(maxKeyCount, unreadKeys.size());
    List<MicroOperation> reads = TransactionGenerator.createReads(unreadKeys.subList(0, keyCount));
    int nodeIndex = job.chooseNode(firstTurn + chunkCount / CHUNKS_PER_TURN);
    attempt = new Attempt(job, nodeIndex, keyCount, System.nanoTime());
    DigestCollector digests = job.getDigestCollector();
    Optional<Node> answeringNode = session.tryRead(nodeIndex, reads, digests == null);
    if (answeringNode.isPresent()) {
      if (digests != null && !session.wasReadRouted()) {
        digests.addReads(answeringNode.get(), reads);
      }
      job.recordSuccess(answeringNode.get(), reads);
      context.metrics.countSweptKeys(keyCount);
      unreadKeys = new LongArrayList(unreadKeys.subList(keyCount, unreadKeys.size()));
      maxKeyCount =
          Math.clamp((long) keyCount + Math.ceilDiv(keyCount, 8), maxKeyCount, keyCountLimit);
      hasFailed = false;
    } else {
      recordFailure(attempt);
    }
    attempt = null;
  }

  private void recordFailure(Attempt failed) {
    hasFailed = true;
    if (failed.keyCount() > 1) {
      maxKeyCount = failed.keyCount() / 2;
    }
    failed
        .job()
        .recordFailure(
            failed.nodeIndex(), failed.keyCount(), failed.startNanos(), session.wasReadRouted());
  }
}
