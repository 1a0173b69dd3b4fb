package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.workload.Histograms;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.NodeRead;
import io.isoproof.workload.ReadResult;
import io.isoproof.workload.ReadTiming;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.worker.KeyChunks.Chunk;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The remaining chunks of one {@link NodeRead}, and what the others returned. Thread-safe. */
final class ReadProgress {
  private final NodeRead read;
  private final Iterator<Chunk> unstartedChunks;

  /** The keys whose list lengths the result has. */
  private final List<Long> measuredKeys;

  private final Map<Long, Integer> listLengths = new HashMap<>();
  private final Map<Long, Integer> servingNodeIndexes = new HashMap<>();
  private final Histogram latencies = new Histogram(Histograms.SIGNIFICANT_DIGITS);
  private long lastAnswerNanos;
  private long keyCount;
  private long routedKeyCount;
  private boolean hasUnpinnedRead;
  private @Nullable String indexDifference;

  ReadProgress(NodeRead read, KeyChunks chunks) {
    this.read = read;
    unstartedChunks = chunks.streamChunks(read).iterator();
    measuredKeys =
        switch (read.keys()) {
          case KeySelection.Marker marker -> List.of(marker.key());
          case KeySelection.Listed listed -> listed.keys();
          case KeySelection.Recent _, KeySelection.Older _, KeySelection.IndexBuckets _ ->
              List.of();
        };
  }

  int getNodeIndex() {
    return read.nodeIndex();
  }

  /** Returns whether these reads take part in cycles if the plugin cannot pin them. */
  boolean isRecent() {
    return read.keys() instanceof KeySelection.Recent;
  }

  /** Returns whether each key of a chunk is the first of a bucket for {@link IndexComparison}. */
  boolean comparesIndex() {
    return read.keys() instanceof KeySelection.IndexBuckets;
  }

  synchronized void addIndexDifference(String description) {
    indexDifference = description;
  }

  synchronized @Nullable Chunk pollChunk() {
    return unstartedChunks.hasNext() ? unstartedChunks.next() : null;
  }

  synchronized void addReads(
      int answeringNodeIndex, boolean isPinned, List<MicroOperation> reads, long startNanos) {
    lastAnswerNanos = System.nanoTime();
    latencies.recordValue(OperationLog.toMicros(lastAnswerNanos - startNanos));
    hasUnpinnedRead |= !isPinned;
    keyCount += reads.size();
    routedKeyCount += answeringNodeIndex == read.nodeIndex() ? 0 : reads.size();
    if (!measuredKeys.isEmpty()) {
      for (MicroOperation operation : reads) {
        long[] values = Objects.requireNonNull(((MicroOperation.Read) operation).getResult());
        listLengths.put(operation.key(), read.keys().measureLength(values));
        servingNodeIndexes.put(operation.key(), answeringNodeIndex);
      }
    }
  }

  /**
   * Call this once, after the sessions have ended.
   *
   * @param unfinishedChunks the polled chunks that have an unread key
   */
  synchronized ReadResult createResult(
      List<Chunk> unfinishedChunks, @Nullable Long failedKey, @Nullable String lastError) {
    boolean isComplete = unfinishedChunks.isEmpty() && !unstartedChunks.hasNext();
    Set<Integer> unreadRanges = new TreeSet<>();
    unfinishedChunks.forEach(chunk -> unreadRanges.addAll(chunk.ranges()));
    unstartedChunks.forEachRemaining(chunk -> unreadRanges.addAll(chunk.ranges()));
    ReadResult.Status completeStatus =
        routedKeyCount > 0 || hasUnpinnedRead
            ? ReadResult.Status.ROUTED
            : ReadResult.Status.ANSWERED;
    return new ReadResult(
        isComplete ? completeStatus : ReadResult.Status.UNANSWERED,
        keyCount,
        routedKeyCount,
        measuredKeys.stream().map(key -> listLengths.getOrDefault(key, TaskResult.UNREAD)).toList(),
        measuredKeys.stream()
            .map(key -> servingNodeIndexes.getOrDefault(key, read.nodeIndex()))
            .toList(),
        List.copyOf(unreadRanges),
        failedKey,
        isComplete ? null : lastError,
        keyCount == 0
            ? null
            : new ReadTiming(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastAnswerNanos),
                Histograms.encodeHistogram(latencies)),
        indexDifference);
  }
}
