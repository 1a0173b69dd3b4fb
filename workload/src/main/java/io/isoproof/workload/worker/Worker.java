package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.generator.RetiredKeys;
import io.isoproof.workload.generator.TransactionGenerator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** One worker's transaction loop. Owned by its virtual thread. */
final class Worker {
  private static final long MAX_PARK_NANOS = 250_000_000;

  /** Keys can retire faster than transactions run, and their reads must not displace appends. */
  private static final int MIN_RETIREMENT_READ_PERIOD = 8;

  /** Bounds the repetitions of retirement reads that fail while other transactions commit. */
  private static final int MAX_FAILED_READ_COUNT = 3;

  private final WorkerContext context;
  private final Session session;
  private final BooleanSupplier isCancelled;
  private final RandomGenerator random;
  private final Pacer pacer;
  private final RetiredKeys retiredKeys;
  private final LookaheadRange lookaheadRange;
  private final LatencyEstimator transactionTime = new LatencyEstimator();
  private final ArrayDeque<Invocation> invocations = new ArrayDeque<>();
  private final Set<List<MicroOperation>> retirementReads =
      Collections.newSetFromMap(new IdentityHashMap<>(2));
  private long countSinceRetirementRead;
  private int failedReadCount;
  private boolean hasCommittedSinceRead;

  private Worker(
      WorkerContext context, Session session, long originNanos, BooleanSupplier isCancelled) {
    this.context = context;
    this.session = session;
    this.isCancelled = isCancelled;
    WorkerParameters parameters = context.parameters;
    int totalWorkerCount = parameters.totalWorkerCount();
    lookaheadRange =
        LookaheadRange.forWorkload(parameters.workload(), context.keySpace, totalWorkerCount);
    random = context.createRandom(session.getProcessId());
    pacer = new Pacer(parameters.totalRate() / totalWorkerCount, random, originNanos);
    long openInvocationCount = (long) totalWorkerCount * (lookaheadRange.maximum() + 1);
    long readDelay = 2 * openInvocationCount;
    // A predecessor has not read the keys that were not yet due, or whose reads it had only queued.
    // A key that no transaction has used makes the digest of its whole range differ.
    long firstTotal = Math.max(0, context.log.getInvocationTotal() - 2 * readDelay);
    retiredKeys =
        new RetiredKeys(
            context.keySpace,
            session.getWorkerIndex() - parameters.clusterShare().firstWorkerIndex(),
            parameters.clusterShare().workerCount(),
            readDelay,
            firstTotal);
  }

  /**
   * Runs all the process's workers until {@code isCancelled}. They start {@code lag} behind their
   * schedule.
   */
  static void runWorkers(WorkerContext context, Duration lag, BooleanSupplier isCancelled)
      throws InterruptedException {
    long originNanos = System.nanoTime() - lag.toNanos();
    // A replacement process must learn the invocation total before it chooses keys.
    context.log.awaitAllRecorded();
    SessionThreads.runSessions(
        context,
        context.parameters.workerCount(),
        isCancelled,
        session -> new Worker(context, session, originNanos, isCancelled)::runTransactions);
  }

  private void runTransactions() throws InterruptedException {
    while (!isCancelled.getAsBoolean()) {
      if (!session.tryConnect()) {
        // Their keys will have retired by the time the node is back.
        cancelInvocations();
        continue;
      }
      int lookahead =
          lookaheadRange.selectLookahead(
              context.log.getRecordingNanos(), transactionTime.getMeanNanos());
      while (invocations.size() <= lookahead) {
        invocations.add(context.log.addInvocation(generateOperations(), SweepKind.NONE));
      }
      if (waitUntil(pacer.scheduleNextStart(System.nanoTime()))) {
        Invocation invocation = invocations.remove();
        // The wait is no part of the transaction's time: it would lower the lookahead that ends it.
        context.log.awaitRecorded(invocation);
        long startNanos = System.nanoTime();
        // Only the workload's commits count toward coverage, not those of the final probe.
        if (runInvocation(invocation) == Outcome.OK) {
          context.metrics.countWorkloadCommit(invocation);
        }
        transactionTime.addSample(
            Math.max(System.nanoTime() - startNanos, pacer.getCatchUpIntervalNanos()));
      }
    }
    cancelInvocations();
  }

  private Outcome runInvocation(Invocation invocation) throws InterruptedException {
    Outcome outcome = session.runInvocation(invocation);
    scheduleRereads(invocation.operations, outcome);
    return outcome;
  }

  private List<MicroOperation> generateOperations() {
    long invocationTotal = context.log.getInvocationTotal();
    if (++countSinceRetirementRead >= MIN_RETIREMENT_READ_PERIOD) {
      LongList keys = retiredKeys.pollKeys(invocationTotal);
      if (!keys.isEmpty()) {
        countSinceRetirementRead = 0;
        List<MicroOperation> reads = TransactionGenerator.createReads(keys);
        retirementReads.add(reads);
        return reads;
      }
    }
    return context.generator.generateOperations(random, invocationTotal);
  }

  /** A digest of the final sweep can stand only for a key that was read after its last append. */
  private void scheduleRereads(List<MicroOperation> operations, Outcome outcome) {
    long invocationTotal = context.log.getInvocationTotal();
    if (retirementReads.remove(operations)) {
      failedReadCount =
          outcome == Outcome.OK ? 0 : failedReadCount + (hasCommittedSinceRead ? 1 : 0);
      hasCommittedSinceRead = false;
      if (outcome != Outcome.OK && failedReadCount <= MAX_FAILED_READ_COUNT) {
        operations.forEach(read -> retiredKeys.repeatIfDue(read.key(), invocationTotal));
      }
    } else if (outcome != Outcome.FAIL) {
      hasCommittedSinceRead |= outcome == Outcome.OK;
      for (MicroOperation operation : operations) {
        if (operation instanceof MicroOperation.Append) {
          retiredKeys.repeatIfDue(operation.key(), invocationTotal);
        }
      }
    }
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
    invocations.forEach(invocation -> scheduleRereads(invocation.operations, Outcome.FAIL));
    invocations.clear();
  }
}
