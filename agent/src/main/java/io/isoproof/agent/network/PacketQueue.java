package io.isoproof.agent.network;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the packets of one fault until their link's model releases them. A thread of the agent does
 * that, so no queue outlives the agent. The methods are thread-safe.
 */
public final class PacketQueue implements AutoCloseable {
  private enum State {
    HOLDING,
    PASSING,
    CLOSING
  }

  private record HeldPacket(long releaseNanos, long sequenceNumber, int id) {}

  /** How soon the thread notices a new state. */
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(20).toNanos();

  private final QueueSocket socket;
  private final Supplier<LinkModel> modelFactory;
  private final long originNanos = System.nanoTime();
  private final CompletableFuture<@Nullable Void> released = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> closed = new CompletableFuture<>();
  private final AtomicLong heldCount = new AtomicLong();
  private final AtomicLong droppedCount = new AtomicLong();
  private volatile State state = State.HOLDING;
  private volatile @Nullable String failure;

  // Owned by the thread.
  private final Map<ByteBuffer, LinkModel> modelsByAddresses = new HashMap<>();
  private final PriorityQueue<HeldPacket> heldPackets =
      new PriorityQueue<>(
          Comparator.comparingLong(HeldPacket::releaseNanos)
              .thenComparingLong(HeldPacket::sequenceNumber));
  private int lastPacketId;

  private PacketQueue(QueueSocket socket, Supplier<LinkModel> modelFactory) {
    this.socket = socket;
    this.modelFactory = modelFactory;
  }

  /** Returns why this process cannot queue packets, with the remedy. */
  public static Optional<String> findProblem() {
    return NftablesFilter.findProblem().or(PacketQueue::findKernelProblem);
  }

  private static Optional<String> findKernelProblem() {
    try (var socket = new NetlinkSocket()) {
      QueueSocket.requireQueues(socket);
      QueueTarget.requireTarget(socket);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          e.getMessage() + ". Run 'modprobe -a nfnetlink_queue nft_compat xt_NFQUEUE' as root");
    }
  }

  /** Opens a queue with a model from {@code modelFactory} for each source and destination. */
  static PacketQueue open(Supplier<LinkModel> modelFactory) throws IOException {
    PacketQueue queue = new PacketQueue(new QueueSocket(), modelFactory);
    Thread.ofPlatform().daemon().name("queue-" + queue.getNumber()).start(queue::serveQueue);
    return queue;
  }

  int getNumber() {
    return socket.getNumber();
  }

  private void serveQueue() {
    try (socket) {
      while (state != State.CLOSING) {
        HeldPacket next = heldPackets.peek();
        long waitNanos = next == null ? MAX_WAIT_NANOS : next.releaseNanos() - readClock();
        for (var packet : socket.receivePackets(Math.clamp(waitNanos, 0, MAX_WAIT_NANOS))) {
          schedulePacket(packet);
        }
        releaseDuePackets();
      }
    } catch (IOException | RuntimeException | Error e) {
      failure = "its queue failed (" + e + ")";
    } finally {
      released.complete(null);
      closed.complete(null);
    }
  }

  private long readClock() {
    return System.nanoTime() - originNanos;
  }

  private void schedulePacket(QueueSocket.Packet packet) throws IOException {
    // Packets of different CPUs can arrive out of order, and then undo their gap.
    int gap = packet.id() - lastPacketId;
    lastPacketId += Math.max(gap, 0);
    droppedCount.addAndGet(Math.max(gap, 0) - 1L);

    OptionalLong releaseNanos =
        state == State.HOLDING
            ? modelsByAddresses
                .computeIfAbsent(packet.addresses(), _ -> modelFactory.get())
                .schedulePacket(readClock(), packet.byteCount())
            : OptionalLong.of(Long.MAX_VALUE);
    if (releaseNanos.isPresent()) {
      heldPackets.add(
          new HeldPacket(releaseNanos.getAsLong(), heldCount.incrementAndGet(), packet.id()));
    } else {
      droppedCount.incrementAndGet();
      socket.addVerdict(packet.id(), false);
    }
  }

  private void releaseDuePackets() throws IOException {
    boolean releasesAll = state != State.HOLDING;
    long limitNanos = releasesAll ? Long.MAX_VALUE : readClock();
    while (!heldPackets.isEmpty() && heldPackets.element().releaseNanos() <= limitNanos) {
      socket.addVerdict(heldPackets.remove().id(), true);
    }
    socket.flushVerdicts();
    if (releasesAll) {
      released.complete(null);
    }
  }

  boolean hasHeldPacket() {
    return heldCount.get() > 0;
  }

  /** Returns why the queue no longer exists. The text continues "the fault ended when". */
  Optional<String> findFailure() {
    return Optional.ofNullable(failure);
  }

  String describeCounts() {
    return "queue %d held %d packets and dropped %d"
        .formatted(getNumber(), heldCount.get(), droppedCount.get());
  }

  /** Delivers the held packets, and from now on every other one at once. */
  void releasePackets() {
    state = State.PASSING;
    released.join();
  }

  /** Deletes the queue. Its rules then pass every packet. */
  @Override
  public void close() {
    state = State.CLOSING;
    closed.join();
  }
}
