package io.isoproof.conformance.checks;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Calls into a plugin that may block forever or fail temporarily.
 *
 * @param transactionTimeout the timeout that clients are opened with
 * @param settleDelay the time after which every client reads a committed append
 * @param retryTimeout how long a failing call is repeated
 */
public record PluginCalls(
    Duration transactionTimeout, Duration settleDelay, Duration retryTimeout) {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration INTERRUPT_TIMEOUT = Duration.ofSeconds(2);

  /** A call without a result. */
  interface Action {
    void run() throws Exception;
  }

  /** A call that did not return, even after an interrupt. */
  static final class BlockedCallException extends Exception {
    BlockedCallException(Duration timeout) {
      super("the call is still blocked after " + timeout.toMillis() + " ms and an interrupt");
    }
  }

  /** Calls as a worker does: on a virtual thread that is interrupted after twice the timeout. */
  <T> T callAsWorker(Callable<T> call) throws Exception {
    return callWithTimeout(transactionTimeout.multipliedBy(2), call);
  }

  /** Repeats {@code call} until it returns. After the timeout, throws its latest exception. */
  <T> T callWithRetries(Callable<T> call) throws Exception {
    return callWithRetries(retryTimeout, call);
  }

  private <T> T callWithRetries(Duration attemptTimeout, Callable<T> call) throws Exception {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    while (true) {
      try {
        return callWithTimeout(attemptTimeout, call);
      } catch (Exception e) {
        // An ExecutionException wraps an Error, such as that of a missing class.
        if (e instanceof ExecutionException || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  void runWithRetries(Action action) throws Exception {
    runWithRetries(retryTimeout, action);
  }

  void runWithRetries(Duration attemptTimeout, Action action) throws Exception {
    callWithRetries(
        attemptTimeout,
        () -> {
          action.run();
          return true;
        });
  }

  /** Waits in short steps, so that a stall of this JVM uses up only one of them. */
  private static boolean awaitInterruptedThread(Thread thread) throws InterruptedException {
    for (long step = 0; step < INTERRUPT_TIMEOUT.dividedBy(RETRY_INTERVAL); step++) {
      if (thread.join(RETRY_INTERVAL)) {
        return true;
      }
    }
    return false;
  }

  private static <T> T callWithTimeout(Duration timeout, Callable<T> call) throws Exception {
    FutureTask<T> task = new FutureTask<>(call);
    Thread thread = Thread.startVirtualThread(task);
    try {
      if (!thread.join(timeout)) {
        thread.interrupt();
        if (!awaitInterruptedThread(thread)) {
          throw new BlockedCallException(timeout);
        }
      }
    } catch (InterruptedException e) {
      thread.interrupt();
      Thread.currentThread().interrupt(); // Ends the caller's retries.
      throw e;
    }
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }
}
