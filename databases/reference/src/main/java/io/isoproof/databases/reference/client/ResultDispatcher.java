package io.isoproof.databases.reference.client;

import io.isoproof.databases.reference.protocol.Varints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Decodes replies and resumes their workers, in the order of the calls. It runs on a virtual
 * thread, so a transaction's objects stay in its carrier's cache, and resuming a worker needs no
 * system call (journal/transaction-cost.md). Thread-safe.
 */
final class ResultDispatcher implements AutoCloseable {
  /** The leader executes the next transactions of these workers while the others are resumed. */
  private static final int WORKERS_PER_TURN = 64;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Thread thread = Thread.ofVirtual().name("reference-results").start(this::runTasks);
  private int resumedCount;

  /** {@code body} has an index in {@code transactions} before each result. */
  void dispatchEarlyResults(List<PendingTransaction> transactions, ByteBuf body) {
    ByteBuf results = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body));
    submitTask(
        transactions,
        () -> {
          while (results.isReadable()) {
            deliverResult(transactions.get(Varints.readInt(results)), results);
          }
        });
  }

  /** {@code body} has a result for each of {@code transactions} that had no early one. */
  void dispatchResults(List<PendingTransaction> transactions, ByteBuf body) {
    ByteBuf results = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body));
    submitTask(
        transactions,
        () -> {
          for (PendingTransaction transaction : transactions) {
            if (!transaction.hasResult()) {
              deliverResult(transaction, results);
            }
          }
        });
  }

  /** Fails each of {@code transactions} that had no early result. */
  void dispatchError(List<PendingTransaction> transactions, ErrorCode error) {
    tasks.add(() -> transactions.forEach(transaction -> transaction.reportError(error)));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void submitTask(List<PendingTransaction> transactions, Runnable decoder) {
    tasks.add(
        () -> {
          try {
            decoder.run();
          } catch (RuntimeException _) {
            // The reply is malformed, so the remaining outcomes are unknown.
            transactions.forEach(transaction -> transaction.reportError(ErrorCode.CONNECTION_LOST));
          }
        });
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only the size of requests depends on the scheduler.
  private void deliverResult(PendingTransaction transaction, ByteBuf results) {
    transaction.deliverResult(results);
    if (++resumedCount == WORKERS_PER_TURN) {
      resumedCount = 0;
      Thread.yield();
    }
  }

  private void runTasks() {
    try {
      while (true) {
        if (tasks.isEmpty()) {
          resumedCount = 0;
        }
        tasks.take().run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
