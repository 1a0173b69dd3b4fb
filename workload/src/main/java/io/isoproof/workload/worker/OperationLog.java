package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.history.ClockSample;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.SweepKind;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.ClockSampler;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.batch.Request;
import io.isoproof.history.digest.DigestRecord;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RoundTrip;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.WriterStatistics;
import io.isoproof.workload.WorkerCounts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects the events of a process's workers into the batches of its stream. Thread-safe.
 *
 * <p>A batch is sent when a worker waits for it, or else at the next {@link #flushOperations}.
 * Workers with enough lookahead never wait, so the timer alone sets the message rate. If the
 * recorders ask for a batch interval, the workload's transactions always wait for the timer.
 *
 * <p>Workers add events to a lock-free queue, and the thread that sends a batch encodes them under
 * this object's monitor. One database reply resumes many workers at once, so a monitor on their
 * path would form a lock convoy (journal/worker-threads.md).
 */
final class OperationLog implements StreamWriter.Listener, AutoCloseable {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private record SentBatch(
      long sequence, List<CountDownLatch> latches, long completionCount, long sendNanos) {}

  private final int streamId;
  private final long flushIntervalNanos;
  private final int sampledRecorderCount;
  private final LatencyEstimator acknowledgementLatency = new LatencyEstimator();
  private final Consumer<Throwable> failureHandler;
  private final BatchEncoder encoder = new BatchEncoder();
  private final ClockSampler clockSampler = new ClockSampler(encoder);
  private final Request request = new Request();
  private final ArrayDeque<SentBatch> sentBatches = new ArrayDeque<>();
  private final BitSet repliedRecorders = new BitSet();
  private final StreamWriter writer;

  /** Each element adds one event to the open batch. */
  private final Queue<Runnable> pendingEvents = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean flushRequested = new AtomicBoolean();
  private final AtomicInteger waitingCount = new AtomicInteger();

  /** The open batch's invocations of the workload. */
  private final LongArrayList countByKeySpace = new LongArrayList();

  private List<CountDownLatch> openBatchLatches = new ArrayList<>();
  private volatile CountDownLatch openBatchRecorded = new CountDownLatch(1);
  private @Nullable Map<Integer, Long> lastDigestBatchCounts;
  private long completionCount;
  private long lastPolledSequence = -1;
  private long lastProgressNanos = System.nanoTime();
  private volatile long recordedCompletionCount;
  private volatile long recordedBatchCount;
  private volatile InvocationCounts invocationCounts = InvocationCounts.ZERO;
  private volatile boolean workloadEnded;
  private volatile long recordingNanos;
  private volatile long requestedIntervalNanos;

  OperationLog(
      int streamId,
      Duration flushInterval,
      int sampledRecorderCount,
      Function<StreamWriter.Listener, StreamWriter> writerFactory,
      Consumer<Throwable> failureHandler) {
    this.streamId = streamId;
    flushIntervalNanos = flushInterval.toNanos();
    this.sampledRecorderCount = sampledRecorderCount;
    this.failureHandler = failureHandler;
    writer = writerFactory.apply(this);
  }

  /** Converts a clock reading to the unit of stamps. */
  static long toMicros(long nanos) {
    return Math.floorDiv(nanos, 1_000);
  }

  /** Returns the highest run-wide counts of recorded invocations that a recorder reported. */
  InvocationCounts getInvocationCounts() {
    return invocationCounts;
  }

  long getInvocationTotal() {
    return invocationCounts.computeSum();
  }

  /** Returns a time within which most invocations are sent and acknowledged. */
  long getRecordingNanos() {
    return recordingNanos;
  }

  /** Returns the interval at which {@link #flushOperations} is expected. */
  long getFlushIntervalNanos() {
    return Math.max(flushIntervalNanos, requestedIntervalNanos);
  }

  long getRecordedBatchCount() {
    return recordedBatchCount;
  }

  long getRecordedCompletionCount() {
    return recordedCompletionCount;
  }

  /** Returns whether a batch is recorded, and none has waited for a second without progress. */
  synchronized boolean isRecording() {
    if (sentBatches.isEmpty()) {
      return recordedBatchCount > 0;
    }
    long nowNanos = System.nanoTime();
    long waitNanos =
        Math.min(nowNanos - lastProgressNanos, nowNanos - sentBatches.getFirst().sendNanos());
    return recordedBatchCount > 0 && waitNanos / 1_000_000 < WorkerCounts.INTERVAL_MILLIS;
  }

  /** Returns whether the oldest unacknowledged batch is the same as at the previous call. */
  synchronized boolean pollStall() {
    long previousSequence = lastPolledSequence;
    lastPolledSequence = sentBatches.isEmpty() ? -1 : sentBatches.getFirst().sequence();
    return previousSequence >= 0 && previousSequence == lastPolledSequence;
  }

  /** Returns whether {@code majoritySize} recorders have replied since this last returned true. */
  synchronized boolean pollMajorityReply(int majoritySize) {
    boolean majorityReplied = repliedRecorders.cardinality() >= majoritySize;
    if (majorityReplied) {
      repliedRecorders.clear();
    }
    return majorityReplied;
  }

  WriterStatistics takeStatistics() {
    return writer.takeStatistics();
  }

  Invocation addInvocation(List<MicroOperation> operations, SweepKind sweepKind) {
    Invocation invocation = new Invocation(operations, sweepKind);
    addInvocation(invocation);
    return invocation;
  }

  void addInvocation(Invocation invocation) {
    pendingEvents.add(() -> encodeInvocation(invocation));
  }

  /** Adds the digest that is the result of {@code invocation}. Its completion must follow. */
  void addDigest(Invocation invocation, Map<Integer, Long> batchCounts, ListDigest digest) {
    pendingEvents.add(
        () -> {
          encoder.addControlRecord(
              new DigestRecord(
                      streamId + ":" + invocation.number,
                      batchCounts.equals(lastDigestBatchCounts) ? null : batchCounts,
                      digest)
                  .encodeJson());
          lastDigestBatchCounts = batchCounts;
        });
  }

  void addCompletion(Invocation invocation, Completion completion) {
    pendingEvents.add(() -> encodeCompletion(invocation, completion));
  }

  void addCounts(WorkerCounts counts) {
    String json = counts.encodeJson();
    pendingEvents.add(() -> encoder.addControlRecord(json));
  }

  void addCancellation(Invocation invocation) {
    pendingEvents.add(() -> encoder.addCancellation(invocation.number));
  }

  /** Blocks until a majority of recorders has {@code invocation}. */
  void awaitRecorded(Invocation invocation) throws InterruptedException {
    CountDownLatch recorded = invocation.recorded;
    if (recorded == null || recorded.getCount() > 0) {
      waitingCount.incrementAndGet();
      try {
        awaitBatch(invocation);
      } finally {
        waitingCount.decrementAndGet();
      }
    }
  }

  /** Returns the number of threads that wait in {@link #awaitRecorded}. */
  int getWaitingCount() {
    return waitingCount.get();
  }

  private void awaitBatch(Invocation invocation) throws InterruptedException {
    boolean waitsForTimer = requestedIntervalNanos > 0 && invocation.sweepKind == SweepKind.NONE;
    if (!invocation.isSent() && !waitsForTimer) {
      // Lets the other runnable workers add their invocations to the same batch.
      yieldCarrier();
      if (!invocation.isSent()) {
        requestFlush();
      }
    }
    CountDownLatch recorded = invocation.recorded;
    while (recorded == null) {
      // If the invocation is in no batch after this read, it will be in this one or a later one.
      CountDownLatch openBatch = openBatchRecorded;
      if (!invocation.isSent()) {
        openBatch.await();
      }
      recorded = invocation.recorded;
    }
    recorded.await();
  }

  /** Blocks until every event so far is recorded and the invocation total is current. */
  void awaitAllRecorded() throws InterruptedException {
    CountDownLatch recorded = new CountDownLatch(1);
    pendingEvents.add(() -> openBatchLatches.add(recorded));
    requestFlush();
    recorded.await();
  }

  /** Sends a batch if there is a pending event. */
  void flushOperations() {
    if (!pendingEvents.isEmpty()) {
      requestFlush();
    }
  }

  /** Sends a batch even if it has only clock samples. */
  synchronized void flushClockSamples() {
    if (encoder.getByteCount() > 0) {
      requestFlush();
    }
  }

  @Override
  public synchronized void onAcknowledged(long batchCount, InvocationCounts reportedCounts) {
    recordedBatchCount = batchCount;
    invocationCounts = reportedCounts;
    while (!sentBatches.isEmpty() && sentBatches.getFirst().sequence() < batchCount) {
      SentBatch batch = sentBatches.removeFirst();
      recordedCompletionCount = batch.completionCount();
      lastProgressNanos = System.nanoTime();
      acknowledgementLatency.addSample(System.nanoTime() - batch.sendNanos());
      recordingNanos = getFlushIntervalNanos() + acknowledgementLatency.getUpperBoundNanos();
      batch.latches().forEach(CountDownLatch::countDown);
    }
    flushIfRequested();
  }

  @Override
  public synchronized void onRoundTrip(RoundTrip trip) {
    repliedRecorders.set(trip.recorderIndex());
    if (trip.recorderIndex() >= sampledRecorderCount) {
      return;
    }
    clockSampler.offerSample(
        new ClockSample(
            streamId,
            trip.recorderIndex(),
            trip.incarnation(),
            toMicros(trip.localSendNanos()),
            toMicros(trip.recorderReplyNanos()),
            toMicros(trip.localReceiveNanos())));
  }

  @Override
  public synchronized void onStoredSamples(
      int recorderIndex, List<ClockSample> samples, long localReceiveNanos) {
    clockSampler.offerStoredSamples(recorderIndex, samples, toMicros(localReceiveNanos));
  }

  @Override
  public void onBatchInterval(Duration interval) {
    requestedIntervalNanos = FlushPolicy.limitRequestedInterval(interval);
  }

  @Override
  public void onWorkloadEnded() {
    workloadEnded = true;
  }

  /** Returns whether a recorder has said so, which needs no agent to reach this process. */
  boolean hasWorkloadEnded() {
    return workloadEnded;
  }

  @Override
  public void onFailed(RecordingException exception) {
    failureHandler.accept(exception);
  }

  @Override
  public void close() {
    writer.close();
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only the batch size depends on the scheduler.
  private static void yieldCarrier() {
    Thread.yield();
  }

  /** Sends the pending events, now or after the next acknowledgement. */
  private void requestFlush() {
    if (flushRequested.compareAndSet(false, true)) {
      flushIfRequested();
    }
  }

  private synchronized void flushIfRequested() {
    // The flag is cleared before the queue is drained, so no event of a requester stays behind.
    if (sentBatches.size() < FlushPolicy.MAX_UNACKNOWLEDGED_BATCH_COUNT
        && flushRequested.getAndSet(false)) {
      for (Runnable event = pendingEvents.poll(); event != null; event = pendingEvents.poll()) {
        if (encoder.getByteCount() >= MAX_BATCH_BYTES) {
          sendBatch();
        }
        event.run();
      }
      sendBatch();
    }
  }

  private void sendBatch() {
    InvocationCounts counts =
        InvocationCounts.divideSum(encoder.getInvocationCount(), countByKeySpace);
    countByKeySpace.clear();
    long sequence = writer.append(encoder.finishBatch(), counts);
    openBatchLatches.add(openBatchRecorded);
    openBatchRecorded = new CountDownLatch(1);
    sentBatches.add(new SentBatch(sequence, openBatchLatches, completionCount, System.nanoTime()));
    openBatchLatches = new ArrayList<>();
  }

  private void encodeInvocation(Invocation invocation) {
    fillRequest(invocation.operations, invocation.sweepKind, false);
    invocation.number = encoder.addInvocation(request);
    invocation.recorded = openBatchRecorded;
    int keySpaceIndex =
        invocation.sweepKind == SweepKind.NONE
            ? KeyRanges.findKeySpace(invocation.operations.getFirst().key())
            : KeyRanges.NO_KEY_SPACE;
    if (keySpaceIndex != KeyRanges.NO_KEY_SPACE) {
      countByKeySpace.size(Math.max(countByKeySpace.size(), keySpaceIndex + 1));
      countByKeySpace.set(keySpaceIndex, countByKeySpace.getLong(keySpaceIndex) + 1);
    }
  }

  private void encodeCompletion(Invocation invocation, Completion completion) {
    fillRequest(invocation.operations, invocation.sweepKind, completion.outcome() == Outcome.OK);
    encoder.addCompletion(completion.withInvocation(invocation.number), request);
    completionCount++;
  }

  private void fillRequest(
      List<MicroOperation> operations, SweepKind sweepKind, boolean withResults) {
    request.reset(sweepKind);
    for (int index = 0; index < operations.size(); index++) {
      switch (operations.get(index)) {
        case MicroOperation.Append append -> request.addAppend(append.key(), append.value());
        case MicroOperation.Read read -> {
          request.addRead(read.key());
          long[] result = read.getResult();
          if (withResults && result != null) {
            request.setResult(index, result, 0, result.length);
            request.setQueryKind(index, findQueryKind(read.getQuery()));
          }
        }
      }
    }
  }

  /** A client that did not finish the query has read its keys in another way. */
  private static QueryKind findQueryKind(@Nullable Query query) {
    if (query == null || !query.isFinished()) {
      return QueryKind.NONE;
    }
    return switch (query.getPattern()) {
      case KEY_RANGE -> QueryKind.KEY_RANGE;
      case SECONDARY_INDEX -> QueryKind.SECONDARY_INDEX;
    };
  }
}
