package io.isoproof.databases.reference.client;

import io.isoproof.databases.reference.protocol.Frames;
import io.isoproof.databases.reference.protocol.LatencyLog;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Sends the transactions of all workers to the leader, many to a request, on a virtual thread.
 * Thread-safe.
 */
final class TransactionSender implements AutoCloseable {
  private static final int INITIAL_REQUEST_CAPACITY = 2 << 10;
  private static final int TARGET_REQUEST_LENGTH = 16 << 10;

  /** Pacing delays a transaction by at most this share of its timeout. */
  private static final double MAX_DELAY_FRACTION = 0.4;

  private final LeaderLocator locator;
  private final BlockingQueue<PendingTransaction> queue = new LinkedTransferQueue<>();
  private final ClientActivity activity = new ClientActivity();
  private final ResultDispatcher dispatcher = new ResultDispatcher();
  private final LatencyLog roundTrips = new LatencyLog("Round trips of requests");
  private final Thread thread;

  /** Whether the last request had no room for further transactions. Owned by {@link #thread}. */
  private boolean wasRequestFull;

  TransactionSender(LeaderLocator locator) {
    this.locator = locator;
    thread = Thread.ofVirtual().name("reference-sender").start(this::sendRequests);
  }

  ClientActivity getActivity() {
    return activity;
  }

  void enqueueTransaction(PendingTransaction transaction) {
    queue.add(transaction);
    activity.addQueuedStep();
  }

  @Override
  public void close() {
    thread.interrupt();
    dispatcher.close();
  }

  private void sendRequests() {
    try {
      long intervalStartTime = System.nanoTime();
      Duration interval = Duration.ZERO;
      while (true) {
        PendingTransaction first = queue.take();
        long dueTime = intervalStartTime + chooseIntervalNanos(interval, first.getTimeout());
        delayRequest(dueTime - System.nanoTime(), first.getTimeout());
        NodeConnection leader = locator.awaitLeader();
        CountDownLatch replied = sendRequest(leader, first);
        interval = leader.getRequestInterval();
        if (interval.isPositive()) {
          // The interval starts at the reply, so that an overloaded leader gets fewer requests.
          replied.await(first.getTimeout().toNanos(), TimeUnit.NANOSECONDS);
        }
        intervalStartTime = System.nanoTime();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only the size of requests depends on the scheduler.
  private void delayRequest(long pacingNanos, Duration timeout) throws InterruptedException {
    if (pacingNanos > 0) {
      Thread.sleep(Duration.ofNanos(pacingNanos));
      return;
    }
    if (!wasRequestFull) {
      activity.awaitBusyClients(
          Math.min(
              activity.computeMaxDelayNanos(), (long) (timeout.toNanos() * MAX_DELAY_FRACTION)));
    }
    // Lets the runnable workers add their transactions to the same request.
    Thread.yield();
  }

  /** The jitter spreads the requests of processes that found a new leader at the same time. */
  private static long chooseIntervalNanos(Duration meanInterval, Duration timeout) {
    double maxNanos =
        Math.min(meanInterval.toNanos() * 1.25, timeout.toNanos() * MAX_DELAY_FRACTION);
    return (long) (maxNanos * ThreadLocalRandom.current().nextDouble(0.6, 1));
  }

  /** Returns a latch that opens when the request has a reply or has failed. */
  private CountDownLatch sendRequest(NodeConnection leader, PendingTransaction first) {
    List<PendingTransaction> transactions = new ArrayList<>();
    ByteBuf body = Unpooled.buffer(INITIAL_REQUEST_CAPACITY);
    int dequeuedCount = 0;
    for (PendingTransaction next = first; next != null; dequeuedCount++) {
      if (next.markSent(leader.getNode())) {
        transactions.add(next);
        TransactionCodec.writeStep(body, next.getStep());
      }
      wasRequestFull = body.readableBytes() >= TARGET_REQUEST_LENGTH;
      next = wasRequestFull ? null : queue.poll();
    }
    activity.removeQueuedSteps(dequeuedCount);
    CountDownLatch replied = new CountDownLatch(1);
    long sendNanos = System.nanoTime();
    var _ =
        leader
            .sendRequest(
                Frames.EXECUTE,
                body,
                reply -> handleReply(leader, transactions, reply),
                results -> dispatcher.dispatchEarlyResults(transactions, results))
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    dispatcher.dispatchError(transactions, ErrorCode.CONNECTION_LOST);
                  } else {
                    roundTrips.addSample(sendNanos);
                  }
                  replied.countDown();
                });
    return replied;
  }

  private byte handleReply(
      NodeConnection leader, List<PendingTransaction> transactions, NodeConnection.Reply reply) {
    switch (reply.result()) {
      case Frames.OK -> dispatcher.dispatchResults(transactions, reply.body());
      case Frames.NOT_LEADER -> {
        // The only retry: this node states that it executed none of the transactions.
        locator.invalidateLeader(leader);
        for (PendingTransaction transaction : transactions) {
          if (transaction.markRejected()) {
            enqueueTransaction(transaction);
          }
        }
      }
      default -> dispatcher.dispatchError(transactions, ErrorCode.LEADERSHIP_LOST);
    }
    return reply.result();
  }
}
