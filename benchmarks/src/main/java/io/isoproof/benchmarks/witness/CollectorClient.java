package io.isoproof.benchmarks.witness;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/** Delivers each batch to the collector at least once, on a thread of its own. Thread-safe. */
final class CollectorClient {
  /** Ten minutes of batches. An overflow leaves a sequence gap, which fails the comparison. */
  private static final int MAX_QUEUED_BATCH_COUNT = 30_000;

  private static final int MAX_UNACKNOWLEDGED_BATCH_COUNT = 100;
  private static final int TIMEOUT_MILLIS = 3_000;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final InetSocketAddress address;
  private final BlockingQueue<FingerprintBatch> queue =
      new LinkedBlockingQueue<>(MAX_QUEUED_BATCH_COUNT);
  private final Thread thread;

  CollectorClient(InetSocketAddress address) {
    this.address = address;
    thread = Thread.ofPlatform().daemon().name("witness-sender").start(this::sendWithRetries);
  }

  void addBatch(FingerprintBatch batch) {
    if (!queue.offer(batch)) {
      System.err.println("witness: the queue is full; dropped batch " + batch.sequence());
    }
  }

  /** Waits until the collector has acknowledged the last batch, or until the timeout. */
  void awaitLastBatch() {
    try {
      thread.join(TIMEOUT_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendWithRetries() {
    List<FingerprintBatch> unacknowledged = new ArrayList<>();
    while (true) {
      try (Socket socket = new Socket()) {
        socket.connect(
            new InetSocketAddress(address.getHostString(), address.getPort()), TIMEOUT_MILLIS);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.setTcpNoDelay(true);
        sendBatches(socket, unacknowledged);
        return;
      } catch (IOException e) {
        System.err.println("witness: cannot send to " + address + ", retrying: " + e);
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private void sendBatches(Socket socket, List<FingerprintBatch> unacknowledged)
      throws IOException, InterruptedException {
    boolean last = false;
    while (!last) {
      if (unacknowledged.isEmpty()) {
        unacknowledged.add(queue.take());
        queue.drainTo(unacknowledged, MAX_UNACKNOWLEDGED_BATCH_COUNT - 1);
      }
      for (FingerprintBatch batch : unacknowledged) {
        socket.getOutputStream().write(batch.encodeBatch());
      }
      socket.getInputStream().skipNBytes(unacknowledged.size());
      last = unacknowledged.getLast().last();
      unacknowledged.clear();
    }
  }
}
