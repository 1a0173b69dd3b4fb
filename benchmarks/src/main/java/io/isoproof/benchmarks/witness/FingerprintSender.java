package io.isoproof.benchmarks.witness;

import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Groups one process's fingerprints into numbered batches. An empty batch is sent too, so the last
 * batch of a killed process gives its time of death. Thread-safe.
 */
final class FingerprintSender implements AutoCloseable {
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(20);

  private final long incarnationId = new SecureRandom().nextLong();
  private final Queue<Long> pendingFingerprints = new ConcurrentLinkedQueue<>();
  private final Queue<PinnedEvent> pendingPinnedEvents = new ConcurrentLinkedQueue<>();
  private final CollectorClient client;
  private volatile boolean closed;

  FingerprintSender(InetSocketAddress collectorAddress) {
    client = new CollectorClient(collectorAddress);
    Thread.ofPlatform().daemon().name("witness-batcher").start(this::createBatches);
  }

  /** Never blocks. */
  void addFingerprint(long fingerprint) {
    pendingFingerprints.add(fingerprint);
  }

  /** Adds {@code event} and its fingerprint to the same batch. Never blocks. */
  void addPinnedEvent(PinnedEvent event) {
    pendingPinnedEvents.add(event);
  }

  @Override
  public void close() {
    closed = true;
    client.awaitLastBatch();
  }

  private void createBatches() {
    boolean last = false;
    for (int sequence = 0; !last; sequence++) {
      LockSupport.parkNanos(BATCH_INTERVAL.toNanos());
      boolean closing = closed;
      List<PinnedEvent> pinnedEvents = pollElements(pendingPinnedEvents).toList();
      long[] fingerprints =
          Stream.concat(
                  pollElements(pendingFingerprints),
                  pinnedEvents.stream().map(PinnedEvent::fingerprint))
              .mapToLong(Long::longValue)
              .toArray();
      last = closing && pendingFingerprints.isEmpty() && pendingPinnedEvents.isEmpty();
      client.addBatch(
          new FingerprintBatch(
              incarnationId,
              sequence,
              System.currentTimeMillis(),
              last,
              fingerprints,
              pinnedEvents));
    }
  }

  private static <T> Stream<T> pollElements(Queue<T> queue) {
    return Stream.generate(queue::poll)
        .limit(FingerprintBatch.MAX_FINGERPRINT_COUNT / 2)
        .takeWhile(Objects::nonNull);
  }
}
