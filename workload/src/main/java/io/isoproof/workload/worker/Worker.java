package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.workload.ClusterShare;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.KeySpace;
import io.isoproof.workload.generator.RetiredKeys;
import io.isoproof.workload.generator.Rotation;
import io.isoproof.workload.generator.TransactionGenerator;
import io.isoproof.workload.generator.WorkerRoles;
import io.isoproof.workload.shape.LongShape;
import io.isoproof.workload.shape.TransactionMix;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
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
  private final StartTimer startTimer;
  private final Supplier<TransactionMix> currentMix;

  /** The time until the workload's planned end. */
  private final LongSupplier remainingMillis;

  private final WorkerRoles.Role role;

  /** The number of the run's workers that use this worker's keys. */
  private final int shapeWorkerCount;

  private final List<RetiredKeys> retiredKeysByKeySpace;
  private final LatencyEstimator transactionTime = new LatencyEstimator();
  private final ArrayDeque<PlannedTransaction> plannedTransactions = new ArrayDeque<>();
  private long countSinceRetirementRead;
  private int failedReadCount;
  private boolean hasCommittedSinceRead;

  /** An invocation whose keys were chosen at {@code invocationTotal} of their key space. */
  private record PlannedTransaction(
      Invocation invocation, int keySpaceIndex, long invocationTotal, boolean isRetirementRead) {}

  private Worker(
      WorkerContext context,
      Session session,
      Supplier<TransactionMix> turnMix,
      StartTimer startTimer,
      long originNanos,
      LongSupplier remainingMillis,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.remainingMillis = remainingMillis;
    this.session = session;
    this.startTimer = startTimer;
    this.isCancelled = isCancelled;
    WorkerParameters parameters = context.parameters;
    ClusterShare share = parameters.clusterShare();
    WorkerRoles roles = WorkerRoles.divideWorkers(parameters.workload(), share.workerCount());
    role = roles.findRole(session.getWorkerIndex() - share.firstWorkerIndex());
    random = context.createRandom(session.getProcessId());
    if (role.kind() == WorkerRoles.Kind.ROTATING) {
      currentMix = turnMix;
      shapeWorkerCount = parameters.totalWorkerCount();
    } else {
      LongShape shape = new LongShape();
      TransactionMix mix =
          shape.drawMix(random, parameters.workload().listShapesByKeySpace().indexOf(shape));
      currentMix = () -> mix;
      shapeWorkerCount = roles.longWorkerCount() * share.clusterCount();
      session.extendTimeout(LongShape.MAX_PAUSE);
    }
    double meanRate = parameters.totalRate() / parameters.totalWorkerCount();
    pacer = new Pacer(roles.computeRate(role.kind(), meanRate), random, originNanos);
    retiredKeysByKeySpace =
        IntStream.range(0, context.keyLayout.countKeySpaces())
            .mapToObj(this::createRetiredKeys)
            .toList();
  }

  private RetiredKeys createRetiredKeys(int keySpaceIndex) {
    KeySpace keySpace = context.keyLayout.getKeySpace(keySpaceIndex);
    long openInvocationCount =
        shapeWorkerCount * (createLookaheadRange(keySpace.getRotationPeriod()).maximum() + 1L);
    long readDelay = 2 * openInvocationCount;
    // A predecessor has not read the keys that were not yet due, or whose reads it had only queued.
    // A key that no transaction has used makes the digest of its whole range differ.
    long firstTotal = Math.max(0, getInvocationTotal(keySpaceIndex) - 2 * readDelay);
    // A worker that pauses runs too few transactions to own a slot.
    int firstSlot =
        role.kind() == WorkerRoles.Kind.PAUSING ? keySpace.getSlotCount() : role.kindIndex();
    return new RetiredKeys(keySpace, firstSlot, role.kindCount(), readDelay, firstTotal);
  }

  private LookaheadRange createLookaheadRange(long rotationPeriod) {
    return LookaheadRange.forWorkload(
        context.parameters.workload(), rotationPeriod, shapeWorkerCount);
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
    LongSupplier elapsedMillis = () -> WorkerProcess.readClockMillis() - originMillis;
    Supplier<TransactionMix> turnMix = () -> rotation.findTurn(elapsedMillis.getAsLong()).mix();
    LongSupplier remainingMillis =
        () -> start.durationMillis() - Math.max(0, elapsedMillis.getAsLong());
    // A replacement process must learn the invocation counts before it chooses keys.
    context.log.awaitAllRecorded();
    try (StartTimer timer = new StartTimer()) {
      SessionThreads.runSessions(
          context,
          context.parameters.workerCount(),
          isCancelled,
          session ->
              new Worker(
                      context, session, turnMix, timer, originNanos, remainingMillis, isCancelled)
                  ::runTransactions);
    }
  }

  private void runTransactions() throws InterruptedException {
    while (!isCancelled.getAsBoolean()) {
      if (!session.tryConnect()) {
        // Their keys will have retired by the time the node is back.
        cancelInvocations();
        continue;
      }
      long startNanos = pacer.scheduleNextStart(System.nanoTime());
      // Keys that are chosen a pause ahead of their use would have retired by then.
      boolean choosesKeysLate = role.kind() == WorkerRoles.Kind.PAUSING;
      if (choosesKeysLate && !waitUntil(startNanos)) {
        break;
      }
      TransactionMix mix = currentMix.get();
      KeySpace keySpace = context.keyLayout.getKeySpace(mix.keySpaceIndex());
      int lookahead =
          choosesKeysLate
              ? 0
              : createLookaheadRange(keySpace.getRotationPeriod(mix.liveKeyCount()))
                  .selectLookahead(context.log.getRecordingNanos(), transactionTime.getMeanNanos());
      while (plannedTransactions.size() <= lookahead) {
        plannedTransactions.add(planTransaction(mix));
      }
      if (waitUntil(startNanos)) {
        PlannedTransaction planned = plannedTransactions.remove();
        // The wait is no part of the transaction's time: it would lower the lookahead that ends it.
        context.log.awaitRecorded(planned.invocation());
        long callNanos = System.nanoTime();
        Outcome outcome = session.runInvocation(planned.invocation());
        scheduleRereads(planned, outcome);
        // Only the workload's commits count toward coverage, not those of the final probe.
        if (outcome == Outcome.OK) {
          context.metrics.countWorkloadCommit(planned.invocation());
        }
        long latencyNanos = System.nanoTime() - callNanos;
        pacer.addLatency(latencyNanos);
        transactionTime.addSample(Math.max(latencyNanos, pacer.getCatchUpIntervalNanos()));
      }
    }
    cancelInvocations();
  }

  private PlannedTransaction planTransaction(TransactionMix mix) {
    InvocationCounts counts = context.log.getInvocationCounts();
    long total = counts.getTotal(mix.keySpaceIndex());
    LongList retiredKeys =
        ++countSinceRetirementRead >= MIN_RETIREMENT_READ_PERIOD
            ? retiredKeysByKeySpace.get(mix.keySpaceIndex()).pollKeys(total)
            : LongList.of();
    boolean isRetirementRead = !retiredKeys.isEmpty();
    if (isRetirementRead) {
      countSinceRetirementRead = 0;
    }
    List<MicroOperation> operations =
        isRetirementRead
            ? TransactionGenerator.createReads(retiredKeys)
            : generateOperations(mix, counts);
    return new PlannedTransaction(
        context.log.addInvocation(operations, SweepKind.NONE),
        mix.keySpaceIndex(),
        total,
        isRetirementRead);
  }

  private List<MicroOperation> generateOperations(TransactionMix mix, InvocationCounts counts) {
    if (role.kind() == WorkerRoles.Kind.PAUSING) {
      Duration maxPause = Duration.ofMillis(Math.max(0, remainingMillis.getAsLong()));
      return context.generator.generatePausingOperations(
          random, mix, role.shapeWorkerIndex(), counts, maxPause);
    }
    return context.generator.generateOperations(random, mix, role.shapeWorkerIndex(), counts);
  }

  private long getInvocationTotal(int keySpaceIndex) {
    return context.log.getInvocationCounts().getTotal(keySpaceIndex);
  }

  /** A digest of the final sweep can stand only for a key that was read after its last append. */
  private void scheduleRereads(PlannedTransaction planned, Outcome outcome) {
    List<MicroOperation> operations = planned.invocation().operations;
    RetiredKeys retiredKeys = retiredKeysByKeySpace.get(planned.keySpaceIndex());
    long invocationTotal = getInvocationTotal(planned.keySpaceIndex());
    if (planned.isRetirementRead()) {
      failedReadCount =
          outcome == Outcome.OK ? 0 : failedReadCount + (hasCommittedSinceRead ? 1 : 0);
      hasCommittedSinceRead = false;
      if (outcome != Outcome.OK && failedReadCount <= MAX_FAILED_READ_COUNT) {
        operations.forEach(read -> retiredKeys.repeatIfDue(read.key(), invocationTotal));
      }
    } else if (outcome != Outcome.FAIL) {
      hasCommittedSinceRead |= outcome == Outcome.OK;
      if (retiredKeys.canBeDue(planned.invocationTotal(), invocationTotal)) {
        for (MicroOperation operation : operations) {
          if (operation instanceof MicroOperation.Append) {
            retiredKeys.repeatIfDue(operation.key(), invocationTotal);
          }
        }
      }
    }
  }

  /** Returns false if the worker is cancelled before {@code deadlineNanos}. */
  private boolean waitUntil(long deadlineNanos) {
    while (!isCancelled.getAsBoolean()) {
      long nowNanos = System.nanoTime();
      long remainingNanos = deadlineNanos - nowNanos;
      if (remainingNanos <= 0) {
        return true;
      }
      startTimer.parkUntil(nowNanos + Math.min(remainingNanos, MAX_PARK_NANOS));
    }
    return false;
  }

  private void cancelInvocations() {
    for (PlannedTransaction planned : plannedTransactions) {
      context.log.addCancellation(planned.invocation());
      scheduleRereads(planned, Outcome.FAIL);
    }
    plannedTransactions.clear();
  }
}
