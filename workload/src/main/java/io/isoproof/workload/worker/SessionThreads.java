package io.isoproof.workload.worker;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Runs sessions concurrently, each on a virtual thread of its own. When a plugin call hangs, its
 * session continues on a new thread. Owned by the thread that calls {@link #runSessions}.
 */
final class SessionThreads {
  /** How long hung calls may occupy every carrier thread before the process gives up. */
  private static final Duration THREAD_START_TIMEOUT = Duration.ofSeconds(15);

  private final BlockingQueue<Step> events = new LinkedBlockingQueue<>();
  private int runningCount;

  /** An action that may block. */
  interface Step {
    void run() throws InterruptedException;
  }

  private SessionThreads() {}

  /**
   * Returns when all {@code sessionCount} sessions have ended, and throws when the first fails.
   *
   * @param loopFactory creates the work of one session. After a hung call it is run again, so it
   *     must keep its progress outside its stack.
   */
  static void runSessions(
      WorkerContext context,
      int sessionCount,
      BooleanSupplier isCancelled,
      Function<Session, Step> loopFactory)
      throws InterruptedException {
    SessionThreads threads = new SessionThreads();
    for (int index = 0; index < sessionCount; index++) {
      Session session =
          new Session(
              context,
              context.parameters.firstWorkerIndex() + index % context.parameters.workerCount(),
              isCancelled);
      threads.startSession(session, loopFactory.apply(session));
    }
    while (threads.runningCount > 0) {
      threads.events.take().run();
    }
  }

  private void startSession(Session session, Step loop) {
    runningCount++;
    session.setAbandonmentListener(() -> events.add(() -> resumeSession(session, loop)));
    startThread(session, loop);
  }

  private void resumeSession(Session session, Step loop) throws InterruptedException {
    CountDownLatch started = new CountDownLatch(1);
    startThread(
        session,
        () -> {
          started.countDown();
          session.recoverFromHungCall();
          loop.run();
        });
    if (!started.await(THREAD_START_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      throw new IllegalStateException("hung plugin calls occupy every carrier thread");
    }
  }

  private void startThread(Session session, Step loop) {
    Thread.startVirtualThread(
        () -> {
          try {
            loop.run();
            session.close();
            events.add(() -> runningCount--);
          } catch (Watchdog.AbandonedCallError _) {
            // Another thread owns the session now.
          } catch (InterruptedException | RuntimeException | Error e) {
            events.add(
                () -> {
                  throw new IllegalStateException("a worker failed: " + e, e);
                });
          }
        });
  }
}
