package io.isoproof.benchmarks.generator;

import io.isoproof.history.Outcome;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;

/** Passes rows in full buffers from one producer thread to one consumer thread. */
final class RowQueue implements AutoCloseable {
  /** Holds an epoch of the standard workload, so that its producer does not wait. */
  static final int MAX_BUFFER_COUNT = 224;

  private final BlockingQueue<Optional<RowBuffer>> fullBuffers =
      new ArrayBlockingQueue<>(MAX_BUFFER_COUNT);
  private final Queue<RowBuffer> spareBuffers;
  private RowBuffer current;

  RowQueue(Queue<RowBuffer> spareBuffers) {
    this.spareBuffers = spareBuffers;
    current = acquireBuffer();
  }

  /** Starts a row, and returns the buffer that takes its micro-operations. */
  RowBuffer beginRow(
      Outcome outcome, long process, boolean sweep, long startMicros, long endMicros) {
    if (current.isFull()) {
      putEntry(Optional.of(current));
      current = acquireBuffer();
    }
    current.beginRow(outcome, process, sweep, startMicros, endMicros);
    return current;
  }

  /** Waits for the next buffer. Returns nothing after the producer has closed the queue. */
  Optional<RowBuffer> takeBuffer() throws InterruptedException {
    return fullBuffers.take();
  }

  @Override
  public void close() {
    putEntry(Optional.of(current));
    putEntry(Optional.empty());
  }

  private RowBuffer acquireBuffer() {
    return Objects.requireNonNullElseGet(spareBuffers.poll(), RowBuffer::new);
  }

  private void putEntry(Optional<RowBuffer> entry) {
    try {
      fullBuffers.put(entry);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the consumer of the rows has stopped");
    }
  }
}
