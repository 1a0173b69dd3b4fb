package io.isoproof.databases.reference.client;

import io.isoproof.databases.reference.protocol.Frames;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;

/**
 * Sends the transactions of all workers to the leader, many to a request, on a thread of its own.
 * Thread-safe.
 */
final class TransactionSender implements AutoCloseable {
  /** One reply resumes many workers. This delay puts their next transactions in one packet. */
  private static final long LINGER_NANOS = 100_000;

  private static final int TARGET_REQUEST_LENGTH = 16 << 10;

  private final LeaderLocator locator;
  private final BlockingQueue<PendingTransaction> queue = new LinkedTransferQueue<>();
  private final Thread thread;

  TransactionSender(LeaderLocator locator) {
    this.locator = locator;
    thread = Thread.ofPlatform().daemon().name("reference-sender").start(this::sendRequests);
  }

  void enqueueTransaction(PendingTransaction transaction) {
    queue.add(transaction);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void sendRequests() {
    try {
      while (true) {
        PendingTransaction first = queue.take();
        Thread.sleep(Duration.ofNanos(LINGER_NANOS));
        sendRequest(locator.awaitLeader(), first);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendRequest(NodeConnection leader, PendingTransaction first) {
    List<PendingTransaction> transactions = new ArrayList<>();
    ByteBuf body = Unpooled.buffer();
    PendingTransaction next = first;
    while (next != null) {
      if (next.markSent(leader.getNode())) {
        transactions.add(next);
        TransactionCodec.writeOperations(body, next.getOperations());
      }
      next = body.readableBytes() < TARGET_REQUEST_LENGTH ? queue.poll() : null;
    }
    var _ =
        leader
            .sendRequest(
                Frames.EXECUTE,
                body,
                reply -> handleReply(leader, transactions, reply),
                index -> transactions.get(index).reportError(ErrorCode.WRITE_CONFLICT))
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    transactions.forEach(
                        transaction -> transaction.reportError(ErrorCode.CONNECTION_LOST));
                  }
                });
  }

  private byte handleReply(
      NodeConnection leader, List<PendingTransaction> transactions, NodeConnection.Reply reply) {
    switch (reply.result()) {
      case Frames.OK ->
          transactions.forEach(transaction -> deliverResult(transaction, reply.body()));
      case Frames.NOT_LEADER -> {
        // The only retry: this node states that it executed none of the transactions.
        locator.invalidateLeader(leader);
        for (PendingTransaction transaction : transactions) {
          if (transaction.markRejected()) {
            queue.add(transaction);
          }
        }
      }
      default ->
          transactions.forEach(transaction -> transaction.reportError(ErrorCode.LEADERSHIP_LOST));
    }
    return reply.result();
  }

  private static void deliverResult(PendingTransaction transaction, ByteBuf results) {
    List<long[]> lists = TransactionCodec.readResult(results, transaction.getOperations());
    if (lists == null) {
      transaction.reportError(ErrorCode.WRITE_CONFLICT);
    } else {
      transaction.reportCommit(lists);
    }
  }
}
