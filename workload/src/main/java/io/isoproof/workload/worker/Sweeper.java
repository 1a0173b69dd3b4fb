package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.SweepShare;
import io.isoproof.workload.generator.TransactionGenerator;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Reads one share of the final sweep. Thread-safe.
 *
 * <p>Snapshot isolation allows a stale snapshot, which must not look like lost writes. So the
 * sweeper first commits a marker append, and reads the marker's key in every transaction. It
 * rereads, on another node, whenever a result lacks the marker or another recent append of this
 * process.
 */
final class Sweeper {
  private static final int MAX_CHUNK_KEY_COUNT = 999;
  private static final int MAX_CHUNK_ELEMENT_COUNT = 32_000;
  private static final int RUN_WIDE_SESSION_COUNT = 64;
  private static final Duration REREAD_DELAY = Duration.ofMillis(50);

  /** A session rereads one chunk for this many transaction timeouts. */
  private static final int REREAD_TIMEOUT_FACTOR = 5;

  private final WorkerContext context;
  private final BooleanSupplier isCancelled;
  private final Long2ObjectMap<LongList> expectedValues = new Long2ObjectOpenHashMap<>();
  private final long markerKey;
  private final int chunkSize;

  private Sweeper(WorkerContext context, BooleanSupplier isCancelled) {
    this.context = context;
    this.isCancelled = isCancelled;
    List<MicroOperation.Append> appends = context.recentAppends.takeAppends();
    for (MicroOperation.Append append : appends) {
      expectedValues.computeIfAbsent(append.key(), _ -> new LongArrayList()).add(append.value());
    }
    markerKey = appends.getLast().key();
    chunkSize =
        Math.min(
            MAX_CHUNK_KEY_COUNT,
            MAX_CHUNK_ELEMENT_COUNT / context.configuration.workload().appendsPerKey());
  }

  /** Reads every key of the share. Returns false if it was cancelled. */
  static boolean sweepShare(
      WorkerContext context, WorkerRequest.Sweep request, BooleanSupplier isCancelled)
      throws InterruptedException {
    if (CommitProbe.commitAppend(context, isCancelled)) {
      new Sweeper(context, isCancelled).readShare(request);
    }
    return !isCancelled.getAsBoolean();
  }

  private void readShare(WorkerRequest.Sweep request) throws InterruptedException {
    WorkerConfiguration configuration = context.configuration;
    int sessionCount =
        Math.clamp(
            (long) RUN_WIDE_SESSION_COUNT
                * configuration.workerCount()
                / configuration.totalWorkerCount(),
            1,
            configuration.workerCount());
    SweepShare share =
        new SweepShare(
            context.keySpace,
            request.invocationTotal(),
            request.shareIndex(),
            request.shareCount(),
            chunkSize);
    LongList recentKeys = new LongArrayList(expectedValues.keySet());
    SessionThreads.runSessions(
        context,
        sessionCount,
        session -> {
          for (LongList keys = share.pollChunk();
              !keys.isEmpty() && readKeys(session, keys);
              keys = share.pollChunk()) {
            context.metrics.countSweptKeys(keys.size());
          }
          int sessionIndex = session.getWorkerIndex() - configuration.firstWorkerIndex();
          for (int start = sessionIndex * chunkSize;
              start < recentKeys.size();
              start += sessionCount * chunkSize) {
            readKeys(
                session, recentKeys.subList(start, Math.min(start + chunkSize, recentKeys.size())));
          }
        });
  }

  /**
   * Reads {@code keys} until a transaction commits with a fresh result. Returns false if cancelled.
   */
  private boolean readKeys(Session session, LongList keys) throws InterruptedException {
    LongList keysWithMarker = new LongArrayList(keys);
    if (!keys.contains(markerKey)) {
      keysWithMarker.add(markerKey);
    }
    long remainingRereadNanos = context.timeout.toNanos() * REREAD_TIMEOUT_FACTOR;
    while (!isCancelled.getAsBoolean()) {
      long startNanos = System.nanoTime();
      List<MicroOperation> reads = TransactionGenerator.createReads(keysWithMarker);
      if (session.tryCommit(reads, true)) {
        if (acceptResults(reads, remainingRereadNanos <= 0)) {
          return true;
        }
        session.switchNode();
        Thread.sleep(REREAD_DELAY);
        remainingRereadNanos -= System.nanoTime() - startNanos;
      } else if (keys.size() > 1) {
        // The database may be unable to read this many keys within the timeout.
        int middle = keys.size() / 2;
        return readKeys(session, keys.subList(0, middle))
            && readKeys(session, keys.subList(middle, keys.size()));
      }
    }
    return false;
  }

  /**
   * Returns whether {@code reads} contain every expected value. The last attempt is always
   * accepted, and what it lacks is no longer expected: those are lost writes, for the checker to
   * report.
   */
  private synchronized boolean acceptResults(List<MicroOperation> reads, boolean lastAttempt) {
    for (MicroOperation operation : reads) {
      LongList expected = expectedValues.get(operation.key());
      if (expected != null && operation instanceof MicroOperation.Read read) {
        LongList result = LongArrayList.wrap(read.getResult());
        if (lastAttempt) {
          expected.retainAll(result);
        } else if (!result.containsAll(expected)) {
          return false;
        }
      }
    }
    return true;
  }
}
