package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.KeySpace;
import io.isoproof.workload.generator.RetiredKeys;
import io.isoproof.workload.generator.Rotation;
import io.isoproof.workload.generator.TransactionGenerator;
import io.isoproof.workload.shape.TransactionMix;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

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
  private final Supplier<TransactionMix> currentMix;

  /** The index of this worker within its cluster. */
  private final int workerIndex;

  private final List<RetiredKeys> retiredKeysByKeySpace;
  private final LatencyEstimator transactionTime = new LatencyEstimator();
  private final ArrayDeque<Invocation> invocations = new ArrayDeque<>();
  private final Set<List<MicroOperation>> retirementReads =
      Collections.newSetFromMap(new IdentityHashMap<>(2));
  private long countSinceRetirementRead;
  private int failedReadCount;
  private boolean hasCommittedSinceRead;

  private Worker(
      WorkerContext context,
      Session session,
      Supplier<TransactionMix> currentMix,
      long originNanos,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.currentMix = currentMix;
    this.session = session;
    this.isCancelled = isCancelled;
    WorkerParameters parameters = context.parameters;
    workerIndex = session.getWorkerIndex() - parameters.clusterShare().firstWorkerIndex();
    random = context.createRandom(session.getProcessId());
    pacer = new Pacer(parameters.totalRate() / parameters.totalWorkerCount(), random, originNanos);
    retiredKeysByKeySpace =
        IntStream.range(0, context.keyLayout.countKeySpaces())
            .mapToObj(this::createRetiredKeys)
            .toList();
  }

  private RetiredKeys createRetiredKeys(int keySpaceIndex) {
    KeySpace keySpace = context.keyLayout.getKeySpace(keySpaceIndex);
    long openInvocationCount =
        context.parameters.totalWorkerCount()
            * (createLookaheadRange(keySpace.getRotationPeriod()).maximum() + 1L);
    long readDelay = 2 * openInvocationCount;
    // A predecessor has not read the keys that were not yet due, or whose reads it had only queued.
    // A key that no transaction has used makes the digest of its whole range differ.
    long firstTotal = Math.max(0, getInvocationTotal(keySpaceIndex) - 2 * readDelay);
    return new RetiredKeys(
        keySpace,
        workerIndex,
        context.parameters.clusterShare().workerCount(),
        readDelay,
        firstTotal);
  }

  private LookaheadRange createLookaheadRange(long rotationPeriod) {
    return LookaheadRange.forWorkload(
        context.parameters.workload(), rotationPeriod, context.parameters.totalWorkerCount());
  }

  /** Runs all the process's workers until {@code isCancelled}. */
  static void runWorkers(
      WorkerContext context, WorkerRequest.Start start, BooleanSupplier isCancelled)
      throws InterruptedException {
    long originNanos = System.nanoTime() - Duration.ofMillis(start.lagMillis()).toNanos();
    long originMillis =
        start.durationMillis() == Long.MAX_VALUE
            ? WorkerProcess.readClockMillis()
            : start.originClockMillis();
    Rotation rotation = new Rotation(context.parameters.workload(), context.parameters.seed());
    Supplier<TransactionMix> currentMix =
        () -> rotation.findTurn(WorkerProcess.readClockMillis() - originMillis).mix();
    // A replacement process must learn the invocation counts before it chooses keys.
    context.log.awaitAllRecorded();
    SessionThreads.runSessions(
        context,
        context.parameters.workerCount(),
        isCancelled,
        session ->
            new Worker(context, session, currentMix, originNanos, isCancelled)::runTransactions);
  }

  private void runTransactions() throws InterruptedException {
    while (!isCancelled.getAsBoolean()) {
      if (!session.tryConnect()) {
        // Their keys will have retired by the time the node is back.
        cancelInvocations();
        continue;
      }
      TransactionMix mix = currentMix.get();
      KeySpace keySpace = context.keyLayout.getKeySpace(mix.keySpaceIndex());
      int lookahead =
          createLookaheadRange(keySpace.getRotationPeriod(mix.liveKeyCount()))
              .selectLookahead(context.log.getRecordingNanos(), transactionTime.getMeanNanos());
      while (invocations.size() <= lookahead) {
        invocations.add(context.log.addInvocation(generateOperations(mix), SweepKind.NONE));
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

  private List<MicroOperation> generateOperations(TransactionMix mix) {
    if (++countSinceRetirementRead >= MIN_RETIREMENT_READ_PERIOD) {
      LongList keys =
          retiredKeysByKeySpace
              .get(mix.keySpaceIndex())
              .pollKeys(getInvocationTotal(mix.keySpaceIndex()));
      if (!keys.isEmpty()) {
        countSinceRetirementRead = 0;
        List<MicroOperation> reads = TransactionGenerator.createReads(keys);
        retirementReads.add(reads);
        return reads;
      }
    }
    return context.generator.generateOperations(
        random, mix, workerIndex, context.log.getInvocationCounts());
  }

  private long getInvocationTotal(int keySpaceIndex) {
    return context.log.getInvocationCounts().getTotal(keySpaceIndex);
  }

  /** A digest of the final sweep can stand only for a key that was read after its last append. */
  private void scheduleRereads(List<MicroOperation> operations, Outcome outcome) {
    int keySpaceIndex = KeyRanges.findKeySpace(operations.getFirst().key());
    RetiredKeys retiredKeys = retiredKeysByKeySpace.get(keySpaceIndex);
    long invocationTotal = getInvocationTotal(keySpaceIndex);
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
