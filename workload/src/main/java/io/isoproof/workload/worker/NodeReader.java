package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.workload.generator.TransactionGenerator;
import io.isoproof.workload.worker.KeyChunks.Chunk;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads chunks on one node with one session. After a failure it reads a single key, to tell a node
 * that is down from a transaction that is too large. Owned by the session's thread.
 */
final class NodeReader {
  private final WorkerContext context;
  private final Session session;
  private final Target target;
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
    private OptionalLong firstFailureNanos = OptionalLong.empty();
    private boolean timedOut;
    private @Nullable String lastError;

    Target(int nodeIndex, List<ReadProgress> reads, Duration timeout) {
      this.nodeIndex = nodeIndex;
      this.reads = reads;
      timeoutNanos = timeout.toNanos();
    }

    synchronized @Nullable String getLastError() {
      return lastError;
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
        firstFailureNanos = OptionalLong.of(firstFailureNanos.orElse(failed.startNanos()));
        timedOut |= System.nanoTime() - firstFailureNanos.getAsLong() >= timeoutNanos;
      }
    }
  }

  /** The chunk that this session is reading. */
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
  }

  NodeReader(
      WorkerContext context,
      Session session,
      Target target,
      int keyCountLimit,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.session = session;
    this.target = target;
    this.keyCountLimit = keyCountLimit;
    this.isCancelled = isCancelled;
    maxKeyCount = keyCountLimit;
    session.pinToNode(target.nodeIndex);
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
      }
      if (openChunk.readCount == openChunk.keys.size()) {
        openChunk.progress.finishChunk(openChunk.chunk);
        closeChunk();
      }
    }
    closeChunk();
  }

  private @Nullable OpenChunk openNextChunk() throws InterruptedException {
    for (ReadProgress progress : target.reads) {
      Chunk chunk = progress.pollChunk();
      if (chunk != null) {
        OpenChunk next = new OpenChunk(progress, chunk);
        ExpectedDigests expected = chunk.digests();
        if (expected != null && !next.keys.isEmpty()) {
          next.digest =
              new PendingDigest(context, expected.digests().getFirst(), expected.batchCounts());
        }
        return next;
      }
    }
    return null;
  }

  private void closeChunk() {
    if (openChunk != null && openChunk.digest != null) {
      openChunk.digest.recordResult();
    }
    openChunk = null;
  }

  private void readNextKeys(OpenChunk open) throws InterruptedException {
    int keyCount = hasFailed ? 1 : Math.min(maxKeyCount, open.keys.size() - open.readCount);
    List<MicroOperation> reads =
        TransactionGenerator.createReads(
            open.keys.subList(open.readCount, open.readCount + keyCount));
    attempt = new Attempt(keyCount, System.nanoTime());
    Optional<Node> answeringNode =
        open.digest != null && open.digest.isOpen()
            ? session.tryReadInto(open.digest, reads)
            : session.tryRead(reads, open.progress.isRecent());
    if (answeringNode.isEmpty()) {
      recordFailure(attempt);
      return;
    }
    attempt = null;
    hasFailed = false;
    maxKeyCount =
        Math.clamp((long) keyCount + Math.ceilDiv(keyCount, 8), maxKeyCount, keyCountLimit);
    open.readCount += keyCount;
    open.progress.addReads(answeringNode.get().index(), reads);
    target.recordSuccess();
    context.metrics.countSweptKeys(keyCount);
  }

  private void recordFailure(Attempt failed) {
    attempt = null;
    hasFailed = true;
    if (failed.keyCount() > 1) {
      maxKeyCount = failed.keyCount() / 2;
    }
    target.recordFailure(failed, session.getLastError());
  }
}
