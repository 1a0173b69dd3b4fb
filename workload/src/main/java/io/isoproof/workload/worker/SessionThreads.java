package io.isoproof.workload.worker;

import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;

/** Runs sessions concurrently, each on a virtual thread of its own. */
final class SessionThreads {
  /** The work of one session. */
  interface Body {
    void runSession(Session session) throws InterruptedException;
  }

  private SessionThreads() {}

  /** Returns when all {@code sessionCount} sessions have ended, and throws when the first fails. */
  static void runSessions(WorkerContext context, int sessionCount, Body body)
      throws InterruptedException {
    CompletionService<Integer> sessions =
        new ExecutorCompletionService<>(Thread::startVirtualThread);
    for (int index = 0; index < sessionCount; index++) {
      int workerIndex = context.parameters.firstWorkerIndex() + index;
      sessions.submit(
          () -> {
            try (Session session = new Session(context, workerIndex)) {
              body.runSession(session);
            }
            return workerIndex;
          });
    }
    try {
      for (int index = 0; index < sessionCount; index++) {
        sessions.take().get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException("a worker failed: " + e.getCause(), e);
    }
  }
}
