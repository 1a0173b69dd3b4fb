package io.isoproof.benchmarks.recording;

import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.WriterStatistics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** Synthetic worker processes, one thread and one stream each. One thread calls the methods. */
public final class RecordingLoad implements AutoCloseable {
  private final List<StreamLoad> streams;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> tasks = new ArrayList<>();
  private volatile boolean stopped;

  /** Starts the load on streams 0 to {@code streamCount - 1}. */
  public RecordingLoad(RecorderGroup group, LoadOptions options) {
    streams =
        IntStream.range(0, options.streamCount())
            .mapToObj(stream -> new StreamLoad(group, stream, options))
            .toList();
    for (StreamLoad stream : streams) {
      tasks.add(
          threads.submit(
              () -> {
                stream.runUntil(() -> stopped);
                return stream;
              }));
    }
  }

  public long getCompletionCount() {
    return streams.stream().mapToLong(StreamLoad::getCompletionCount).sum();
  }

  /** Waits until {@code count} transactions have completed or a stream has failed. */
  void awaitCompletions(long count) throws InterruptedException {
    while (getCompletionCount() < count && tasks.stream().noneMatch(Future::isDone)) {
      Thread.sleep(10);
    }
  }

  /** Combines the statistics of all streams since the previous call. */
  public WriterStatistics takeStatistics() {
    return streams.stream()
        .map(stream -> stream.writer.takeStatistics())
        .reduce(WriterStatistics::merge)
        .orElseThrow();
  }

  /**
   * Stops invoking, waits until every transaction is acknowledged, and returns the clients' record.
   *
   * @param timeout the limit for each of the two waits of each stream
   */
  public WorkerDigests.Total finish(Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    stopped = true;
    for (int i = 0; i < streams.size(); i++) {
      tasks.get(i).get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      if (!streams.get(i).writer.awaitAcknowledged(timeout)) {
        throw new TimeoutException("stream " + i + " was not acknowledged within " + timeout);
      }
    }
    return WorkerDigests.combine(streams.stream().map(stream -> stream.digests).toList());
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
    streams.forEach(stream -> stream.writer.close());
  }
}
