package io.isoproof.conformance;

import io.isoproof.conformance.checks.ConformanceResult;
import io.isoproof.conformance.checks.ConformanceResult.Status;
import io.isoproof.conformance.checks.ConformanceSuite;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs the checks on a thread of their own, and cancels them as soon as a node exits. Owned by one
 * thread, which polls the nodes.
 */
final class SupervisedSuite {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(5);

  private final ManagedNodes nodes;
  private final BlockingQueue<ConformanceResult> results = new LinkedBlockingQueue<>();
  private volatile boolean cancelled;

  SupervisedSuite(ManagedNodes nodes) {
    this.nodes = nodes;
  }

  /**
   * Calls {@code suite} with a listener, and passes its results to {@code listener}.
   *
   * @throws IOException with the fix, if a node's main process is not as declared
   */
  void runChecks(Consumer<Consumer<ConformanceResult>> suite, Consumer<ConformanceResult> listener)
      throws IOException, InterruptedException {
    FutureTask<Boolean> task = new FutureTask<>(() -> suite.accept(this::enqueueResult), true);
    Thread thread = Thread.ofPlatform().daemon().name("conformance-checks").start(task);
    try {
      while (!task.isDone() || !results.isEmpty()) {
        ConformanceResult result = results.poll(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        Optional<String> exit = nodes.pollAbnormalExit();
        if (exit.isPresent()) {
          listener.accept(new ConformanceResult("node-exits", Status.FAIL, exit.get()));
          return;
        }
        if (result != null) {
          if (result.checkName().equals(ConformanceSuite.SET_UP)
              && result.status() == Status.PASS) {
            nodes.markNodesReady();
          }
          listener.accept(result);
        }
      }
      if (task.state() == FutureTask.State.FAILED) {
        throw task.exceptionNow() instanceof RuntimeException failure
            ? failure
            : new IllegalStateException(task.exceptionNow());
      }
    } finally {
      cancelled = true;
      thread.interrupt();
      thread.join(CANCEL_TIMEOUT);
    }
  }

  private void enqueueResult(ConformanceResult result) {
    if (cancelled) {
      throw new CancellationException();
    }
    results.add(result);
  }
}
