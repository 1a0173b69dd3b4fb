package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.workload.ReadResult;
import io.isoproof.workload.generator.TransactionGenerator;
import io.isoproof.workload.worker.KeyChunks.Chunk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads chunks on one node with one session. After a failure it reads a single key, in case the
 * transaction was too large. If that fails too, the chunk is deferred until the others have been
 * tried, so only a node on which no key succeeds times out. Owned by the session's thread.
 */
final class NodeReader {
  private final WorkerContext context;
  private final Session session;
  private final Target target;
  private final RangeInvocations rangeInvocations;
  private final MatchedReplies matchedReplies;
  private final int keyCountLimit;
  private final BooleanSupplier isCancelled;
  private int maxKeyCount;
  private boolean hasFailed;
  private @Nullable OpenChunk openChunk;

  /** Remains set after a call that hung. */
  private @Nullable Attempt attempt;

  private record Attempt(int keyCount, long startNanos) {}

  /** A node's reads, and whether it still answers. Its sessions share it. Thread-safe. */
  static final class Target {
    private final int nodeIndex;
    private final List<ReadProgress> reads;
    private final long timeoutNanos;
    private final Queue<OpenChunk> deferredChunks = new ArrayDeque<>();

    /** Each has one key, whose read has failed. They are retried last. */
    private final Queue<OpenChunk> failedChunks = new ArrayDeque<>();

    private OptionalLong firstFailureNanos = OptionalLong.empty();
    private int sessionCount;
    private boolean timedOut;
    private @Nullable String lastError;

    Target(int nodeIndex, List<ReadProgress> reads, Duration timeout) {
      this.nodeIndex = nodeIndex;
      this.reads = reads;
      timeoutNanos = timeout.toNanos();
    }

    /** Call this after the sessions have ended. */
    synchronized ReadResult createResult(ReadProgress progress) {
      List<OpenChunk> failed =
          failedChunks.stream().filter(open -> open.progress.equals(progress)).toList();
      return progress.createResult(
          Stream.concat(failed.stream(), deferredChunks.stream())
              .filter(open -> open.progress.equals(progress))
              .map(open -> open.chunk)
              .toList(),
          failed.isEmpty() ? null : failed.getFirst().keys.getLong(0),
          lastError);
    }

    /** Defers the unread keys in two halves, which finds readable keys among many that fail. */
    private synchronized void deferKeys(OpenChunk open, boolean hasNextKeyFailed) {
      int startIndex = open.readCount + (hasNextKeyFailed ? 1 : 0);
      int middleIndex = (startIndex + open.keys.size()) / 2;
      open.selectKeys(open.readCount, startIndex).ifPresent(failedChunks::add);
      open.selectKeys(middleIndex, open.keys.size()).ifPresent(deferredChunks::add);
      open.selectKeys(startIndex, middleIndex).ifPresent(deferredChunks::add);
    }

    private synchronized void addSession() {
      sessionCount++;
    }

    /** Null ends the session. Only the last retries failed keys, so that they time out no other. */
    private synchronized @Nullable OpenChunk pollDeferredChunk() {
      OpenChunk next =
          deferredChunks.isEmpty() && sessionCount == 1
              ? failedChunks.poll()
              : deferredChunks.poll();
      sessionCount -= next == null ? 1 : 0;
      return next;
    }

    private synchronized boolean hasTimedOut() {
      return timedOut;
    }

    private synchronized void recordSuccess() {
      firstFailureNanos = OptionalLong.empty();
    }

    private synchronized void recordFailure(Attempt failed, @Nullable String error) {
      lastError = error;
      if (failed.keyCount() == 1) {
        // One failure is not enough, because the read of a single key can hang for the timeout.
        timedOut |=
            firstFailureNanos.isPresent()
                && System.nanoTime() - firstFailureNanos.getAsLong() >= timeoutNanos;
        firstFailureNanos = OptionalLong.of(firstFailureNanos.orElse(failed.startNanos()));
      }
    }
  }

  /** A chunk, or a part of one, that one session at a time reads. */
  private static final class OpenChunk {
    final ReadProgress progress;
    final Chunk chunk;
    final LongList keys;
    int readCount;
    @Nullable PendingDigest digest;

    OpenChunk(ReadProgress progress, Chunk chunk) {
      this.progress = progress;
      this.chunk = chunk;
      keys = chunk.keys();
    }

    Optional<OpenChunk> selectKeys(int startIndex, int endIndex) {
      return Optional.of(new LongArrayList(keys.subList(startIndex, endIndex)))
          .filter(part -> !part.isEmpty())
          .map(part -> new OpenChunk(progress, new Chunk(part, chunk.ranges(), null)));
    }
  }

  NodeReader(
      WorkerContext context,
      Session session,
      Target target,
      RangeInvocations rangeInvocations,
      MatchedReplies matchedReplies,
      int keyCountLimit,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.session = session;
    this.target = target;
    this.rangeInvocations = rangeInvocations;
    this.matchedReplies = matchedReplies;
    this.keyCountLimit = keyCountLimit;
    this.isCancelled = isCancelled;
    maxKeyCount = keyCountLimit;
    session.pinToNode(target.nodeIndex);
    target.addSession();
  }

  void readKeys() throws InterruptedException {
    if (attempt != null) {
      recordFailure(attempt);
    }
    while (!target.hasTimedOut() && !isCancelled.getAsBoolean()) {
      openChunk = openChunk == null ? openNextChunk() : openChunk;
      if (openChunk == null) {
        return;
      }
      if (openChunk.readCount < openChunk.keys.size()) {
        readNextKeys(openChunk);
      } else {
        closeChunk(false);
      }
    }
    closeChunk(false);
  }

  private @Nullable OpenChunk openNextChunk() throws InterruptedException {
    for (ReadProgress progress : target.reads) {
      Chunk chunk = progress.pollChunk();
      if (chunk != null) {
        OpenChunk next = new OpenChunk(progress, chunk);
        ExpectedDigests expected = chunk.digests();
        if (expected != null && !next.keys.isEmpty()) {
          next.digest =
              new PendingDigest(
                  context,
                  expected.digests().getFirst(),
                  expected.batchCounts(),
                  rangeInvocations.takeInvocation(),
                  matchedReplies,
                  next.keys.size());
        }
        return next;
      }
    }
    return target.pollDeferredChunk();
  }

  private void closeChunk(boolean hasNextKeyFailed) {
    if (openChunk == null) {
      return;
    }
    if (openChunk.digest != null) {
      openChunk.digest.recordResult();
    }
    target.deferKeys(openChunk, hasNextKeyFailed);
    openChunk = null;
  }

  private void readNextKeys(OpenChunk open) throws InterruptedException {
    int keyCount = hasFailed ? 1 : Math.min(maxKeyCount, open.keys.size() - open.readCount);
    attempt = new Attempt(keyCount, System.nanoTime());
    if (!session.tryConnect()) {
      recordFailure(attempt);
      return;
    }
    keyCount = Math.min(keyCount, session.getMaxScanKeyCount());
    List<MicroOperation> reads =
        TransactionGenerator.createReads(
            open.keys.subList(open.readCount, open.readCount + keyCount));
    long startNanos = System.nanoTime();
    attempt = new Attempt(keyCount, attempt.startNanos());
    Optional<Node> answeringNode = runReads(open, reads);
    if (answeringNode.isEmpty()) {
      recordFailure(attempt);
      return;
    }
    attempt = null;
    hasFailed = false;
    maxKeyCount =
        Math.clamp((long) keyCount + Math.ceilDiv(keyCount, 8), maxKeyCount, keyCountLimit);
    open.readCount += keyCount;
    open.progress.addReads(answeringNode.get().index(), session.isPinned(), reads, startNanos);
    target.recordSuccess();
    context.metrics.countSweptKeys(keyCount);
  }

  private Optional<Node> runReads(OpenChunk open, List<MicroOperation> reads)
      throws InterruptedException {
    if (open.progress.comparesIndex()) {
      return IndexComparison.compareBuckets(session, reads, open.progress);
    }
    return open.digest != null && open.digest.isOpen()
        ? session.tryReadInto(open.digest, reads)
        : session.tryRead(reads, open.progress.isRecent());
  }

  private void recordFailure(Attempt failed) {
    attempt = null;
    hasFailed = true;
    if (failed.keyCount() > 1) {
      maxKeyCount = failed.keyCount() / 2;
    } else {
      closeChunk(true);
    }
    target.recordFailure(failed, session.getLastError());
  }
}
