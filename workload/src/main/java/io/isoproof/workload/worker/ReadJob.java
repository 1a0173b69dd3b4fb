package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chunks of keys that the sessions of a sweep task share, and where to read them. Thread-safe. */
abstract sealed class ReadJob {
  private final Supplier<LongList> chunks;
  private final BiConsumer<Node, List<MicroOperation>> resultListener;

  private ReadJob(
      Supplier<LongList> chunks, BiConsumer<Node, List<MicroOperation>> resultListener) {
    this.chunks = chunks;
    this.resultListener = resultListener;
  }

  /** Returns the next chunk, or an empty list after the last. */
  LongList pollChunk() {
    return chunks.get();
  }

  /** Returns what receives the pinned reads instead of the history, if anything does. */
  @Nullable DigestCollector getDigestCollector() {
    return null;
  }

  /** Returns the node for the next read. Consecutive values of {@code turn} spread the reads. */
  abstract int chooseNode(int turn);

  void recordSuccess(Node answeringNode, List<MicroOperation> reads) {
    resultListener.accept(answeringNode, reads);
  }

  /**
   * Notes that a node did not answer a read of {@code keyCount} keys that began at {@code
   * startNanos}.
   */
  abstract void recordFailure(int nodeIndex, int keyCount, long startNanos, boolean wasRouted);

  /** Returns whether the remaining chunks are to be skipped. */
  abstract boolean hasFailed();

  /** Reads on one node, until that node has not answered for a timeout. */
  static final class OnOneNode extends ReadJob {
    final int nodeIndex;
    private final long timeoutNanos;
    private OptionalLong firstFailureNanos = OptionalLong.empty();
    private boolean failed;
    private boolean servesReads;
    private long keyCount;

    OnOneNode(
        int nodeIndex,
        Duration timeout,
        Supplier<LongList> chunks,
        BiConsumer<Node, List<MicroOperation>> resultListener) {
      super(chunks, resultListener);
      this.nodeIndex = nodeIndex;
      timeoutNanos = timeout.toNanos();
    }

    @Override
    int chooseNode(int turn) {
      return nodeIndex;
    }

    @Override
    synchronized void recordSuccess(Node answeringNode, List<MicroOperation> reads) {
      super.recordSuccess(answeringNode, reads);
      firstFailureNanos = OptionalLong.empty();
      servesReads = true;
      keyCount += answeringNode.index() == nodeIndex ? reads.size() : 0;
    }

    @Override
    synchronized void recordFailure(
        int failedNodeIndex, int failedKeyCount, long startNanos, boolean wasRouted) {
      if (failedKeyCount > 1) {
        return; // The transaction may only have been too large.
      }
      firstFailureNanos = OptionalLong.of(firstFailureNanos.orElse(startNanos));
      failed |= System.nanoTime() - firstFailureNanos.getAsLong() >= timeoutNanos;
      servesReads |= !wasRouted;
    }

    @Override
    synchronized boolean hasFailed() {
      return failed;
    }

    /** Returns false for a node that may by design refuse ordinary clients, such as a standby. */
    synchronized boolean servesReads() {
      return servesReads;
    }

    /** Returns the number of keys for which the node itself answered. */
    synchronized long getKeyCount() {
      return keyCount;
    }
  }

  /** Reads each chunk on one of the preferred nodes, or on any node while all of those fail. */
  static final class OnAnyNode extends ReadJob {
    /** A node that failed is avoided for this many times as long as its attempts took. */
    private static final int AVOIDANCE_FACTOR = 20;

    private final List<Integer> preferredNodes;
    private final long[] avoidanceEndNanos;
    private final @Nullable DigestCollector digestCollector;

    OnAnyNode(
        List<Integer> preferredNodes,
        int nodeCount,
        @Nullable DigestCollector digestCollector,
        Supplier<LongList> chunks,
        BiConsumer<Node, List<MicroOperation>> resultListener) {
      super(chunks, resultListener);
      this.preferredNodes = preferredNodes;
      this.digestCollector = digestCollector;
      avoidanceEndNanos = new long[nodeCount];
      Arrays.fill(avoidanceEndNanos, System.nanoTime());
    }

    @Override
    @Nullable DigestCollector getDigestCollector() {
      return digestCollector;
    }

    @Override
    synchronized int chooseNode(int turn) {
      long nowNanos = System.nanoTime();
      int count = preferredNodes.size();
      return IntStream.concat(
              IntStream.range(turn, turn + count).map(index -> preferredNodes.get(index % count)),
              IntStream.range(0, avoidanceEndNanos.length))
          .boxed()
          .min(Comparator.comparingLong(node -> Math.max(0, avoidanceEndNanos[node] - nowNanos)))
          .orElseThrow();
    }

    @Override
    synchronized void recordFailure(
        int nodeIndex, int keyCount, long startNanos, boolean wasRouted) {
      long nowNanos = System.nanoTime();
      avoidanceEndNanos[nodeIndex] = nowNanos + AVOIDANCE_FACTOR * (nowNanos - startNanos);
    }

    @Override
    boolean hasFailed() {
      return false;
    }
  }
}
