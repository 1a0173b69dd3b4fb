package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.generator.RetiredKeys;
import io.isoproof.workload.generator.TransactionGenerator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** One worker's transaction loop. Owned by its virtual thread. */
final class Worker {
  private static final long MAX_PARK_NANOS = 250_000_000;

  private final WorkerContext context;
  private final Session session;
  private final BooleanSupplier isCancelled;
  private final RandomGenerator random;
  private final Pacer pacer;
  private final RetiredKeys retiredKeys;
  private final int lookahead;
  private final ArrayDeque<Invocation> invocations = new ArrayDeque<>();

  private Worker(WorkerContext context, Session session, BooleanSupplier isCancelled) {
    this.context = context;
    this.session = session;
    this.isCancelled = isCancelled;
    WorkerConfiguration configuration = context.configuration;
    int totalWorkerCount = configuration.totalWorkerCount();
    lookahead = configuration.workload().lookahead();
    random = context.createRandom(session.getProcessId());
    pacer = new Pacer(configuration.totalRate() / totalWorkerCount, random, System.nanoTime());
    long openInvocationCount = (long) totalWorkerCount * (lookahead + 1);
    retiredKeys =
        new RetiredKeys(
            context.keySpace,
            session.getWorkerIndex(),
            totalWorkerCount,
            2 * openInvocationCount,
            context.log.getInvocationTotal());
  }

  /** Runs all the process's workers until {@code isCancelled}. */
  static void runWorkers(WorkerContext context, BooleanSupplier isCancelled)
      throws InterruptedException {
    // A replacement process must learn the invocation total before it chooses keys.
    context.log.awaitAllRecorded();
    SessionThreads.runSessions(
        context,
        context.configuration.workerCount(),
        session -> new Worker(context, session, isCancelled).runTransactions());
  }

  private void runTransactions() throws InterruptedException {
    while (!isCancelled.getAsBoolean()) {
      if (!session.tryConnect()) {
        // Their keys will have retired by the time the node is back.
        cancelInvocations();
        continue;
      }
      while (invocations.size() <= lookahead) {
        invocations.add(context.log.addInvocation(generateOperations(), false));
      }
      if (waitUntil(pacer.scheduleNextStart(System.nanoTime()))) {
        session.runInvocation(invocations.remove());
      }
    }
    cancelInvocations();
  }

  private List<MicroOperation> generateOperations() {
    long invocationTotal = context.log.getInvocationTotal();
    LongList keys = retiredKeys.pollKeys(invocationTotal);
    return keys.isEmpty()
        ? context.generator.generateOperations(random, invocationTotal)
        : TransactionGenerator.createReads(keys);
  }

  /** Returns false if the worker is cancelled before {@code deadlineNanos}. */
  private boolean waitUntil(long deadlineNanos) {
    while (!isCancelled.getAsBoolean()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return true;
      }
      LockSupport.parkNanos(Math.min(remainingNanos, MAX_PARK_NANOS));
    }
    return false;
  }

  private void cancelInvocations() {
    invocations.forEach(context.log::addCancellation);
    invocations.clear();
  }
}
