package io.isoproof.history.compression;

import io.isoproof.history.PendingTasks;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Reads a source ahead on a thread of its own, so that a decompressor never waits for its readers
 * and its state stays in one processor's cache. One thread owns an instance at a time.
 */
public final class ReadAheadInputStream extends InputStream {
  private static final int BUFFER_BYTES = 512 << 10;
  private static final int BUFFER_COUNT = 16;

  private final InputStream source;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("read-ahead").factory());
  private final Deque<CompletableFuture<ByteBuffer>> pendingReads = new ArrayDeque<>();

  public ReadAheadInputStream(InputStream source) {
    this.source = source;
    for (int index = 0; index < BUFFER_COUNT; index++) {
      submitRead(new byte[BUFFER_BYTES]);
    }
  }

  @Override
  public int read() throws IOException {
    ByteBuffer buffer = awaitBuffer();
    return buffer.hasRemaining() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    ByteBuffer buffer = awaitBuffer();
    int count = Math.min(length, buffer.remaining());
    buffer.get(target, offset, count);
    return count == 0 && length > 0 ? -1 : count;
  }

  /** Closes the source after the read in progress, without waiting for that read. */
  @Override
  public void close() {
    if (!executor.isShutdown()) {
      pendingReads.forEach(read -> read.cancel(false));
      executor.execute(this::closeSource);
      executor.shutdown();
    }
  }

  /** Returns a buffer that is empty only at the end of the source. */
  private ByteBuffer awaitBuffer() throws IOException {
    try {
      ByteBuffer buffer = PendingTasks.awaitResult(pendingReads.getFirst());
      if (buffer.position() < BUFFER_BYTES) {
        return buffer;
      }
      submitRead(pendingReads.removeFirst().join().array());
      return PendingTasks.awaitResult(pendingReads.getFirst());
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  private void submitRead(byte[] buffer) {
    pendingReads.add(CompletableFuture.supplyAsync(() -> fillBuffer(buffer), executor));
  }

  private ByteBuffer fillBuffer(byte[] buffer) {
    try {
      return ByteBuffer.wrap(buffer, 0, source.readNBytes(buffer, 0, buffer.length));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void closeSource() {
    try {
      source.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
