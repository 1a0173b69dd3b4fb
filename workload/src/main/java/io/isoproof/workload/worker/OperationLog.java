package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.ClockSample;
import io.isoproof.history.Outcome;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.ClockSampler;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RoundTrip;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.WriterStatistics;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Collects the events of a process's workers into the batches of its stream. Thread-safe.
 *
 * <p>A batch is sent when a worker waits for it, or else at the next {@link #flushOperations}.
 * Workers with enough lookahead never wait, so the timer alone sets the message rate.
 */
final class OperationLog implements StreamWriter.Listener, AutoCloseable {
  private static final int MAX_UNACKNOWLEDGED_BATCH_COUNT = 4;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private record SentBatch(long sequence, CountDownLatch recorded, long completionCount) {}

  private final int streamId;
  private final Consumer<Throwable> failureHandler;
  private final BatchEncoder encoder = new BatchEncoder();
  private final ClockSampler clockSampler = new ClockSampler(encoder);
  private final Request request = new Request();
  private final ArrayDeque<SentBatch> sentBatches = new ArrayDeque<>();
  private final StreamWriter writer;
  private CountDownLatch openBatchRecorded = new CountDownLatch(1);
  private boolean openBatchAwaited;
  private long completionCount;
  private volatile long recordedCompletionCount;
  private volatile long invocationTotal;

  OperationLog(
      int streamId,
      Function<StreamWriter.Listener, StreamWriter> writerFactory,
      Consumer<Throwable> failureHandler) {
    this.streamId = streamId;
    this.failureHandler = failureHandler;
    writer = writerFactory.apply(this);
  }

  /** Converts a clock reading to the unit of stamps. */
  static long toMicros(long nanos) {
    return Math.floorDiv(nanos, 1_000);
  }

  /** Returns the highest run-wide total of recorded invocations that a recorder reported. */
  long getInvocationTotal() {
    return invocationTotal;
  }

  long getRecordedCompletionCount() {
    return recordedCompletionCount;
  }

  WriterStatistics takeStatistics() {
    return writer.takeStatistics();
  }

  synchronized Invocation addInvocation(List<MicroOperation> operations, boolean sweep) {
    fillRequest(operations, sweep, false);
    return new Invocation(encoder.addInvocation(request), operations, sweep, openBatchRecorded);
  }

  synchronized void addCompletion(Invocation invocation, Completion completion) {
    fillRequest(invocation.operations(), invocation.sweep(), completion.outcome() == Outcome.OK);
    encoder.addCompletion(completion, request);
    completionCount++;
    if (encoder.getByteCount() >= MAX_BATCH_BYTES) {
      sendBatch();
    }
  }

  synchronized void addCancellation(Invocation invocation) {
    encoder.addCancellation(invocation.number());
  }

  /** Blocks until a majority of recorders has {@code invocation}. */
  void awaitRecorded(Invocation invocation) throws InterruptedException {
    if (invocation.recorded().getCount() > 0) {
      requestBatch(invocation.recorded());
      invocation.recorded().await();
    }
  }

  /** Blocks until every event so far is recorded and the invocation total is current. */
  void awaitAllRecorded() throws InterruptedException {
    CountDownLatch recorded;
    synchronized (this) {
      recorded = openBatchRecorded;
      requestBatch(recorded);
    }
    recorded.await();
  }

  /** Sends the open batch if it has an operation. */
  synchronized void flushOperations() {
    if (encoder.hasOperations()) {
      requestBatch(openBatchRecorded);
    }
  }

  /** Sends the open batch even if it has only clock samples. */
  synchronized void flushClockSamples() {
    if (encoder.getByteCount() > 0) {
      requestBatch(openBatchRecorded);
    }
  }

  @Override
  public synchronized void onAcknowledged(long batchCount, long reportedTotal) {
    if (reportedTotal > invocationTotal) {
      invocationTotal = reportedTotal;
    }
    while (!sentBatches.isEmpty() && sentBatches.getFirst().sequence() < batchCount) {
      SentBatch batch = sentBatches.removeFirst();
      recordedCompletionCount = batch.completionCount();
      batch.recorded().countDown();
    }
    if (openBatchAwaited) {
      requestBatch(openBatchRecorded);
    }
  }

  @Override
  public synchronized void onRoundTrip(RoundTrip trip) {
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
  public void onFailed(RecordingException exception) {
    failureHandler.accept(exception);
  }

  @Override
  public void close() {
    writer.close();
  }

  /** Sends the batch that {@code recorded} belongs to, now or after the next acknowledgement. */
  private synchronized void requestBatch(CountDownLatch recorded) {
    if (recorded.equals(openBatchRecorded)) {
      openBatchAwaited = true;
      if (sentBatches.size() < MAX_UNACKNOWLEDGED_BATCH_COUNT) {
        sendBatch();
      }
    }
  }

  private void sendBatch() {
    int invocationCount = encoder.getInvocationCount();
    long sequence = writer.append(encoder.finishBatch(), invocationCount);
    sentBatches.add(new SentBatch(sequence, openBatchRecorded, completionCount));
    openBatchRecorded = new CountDownLatch(1);
    openBatchAwaited = false;
  }

  private void fillRequest(List<MicroOperation> operations, boolean sweep, boolean withResults) {
    request.reset(sweep);
    for (int index = 0; index < operations.size(); index++) {
      switch (operations.get(index)) {
        case MicroOperation.Append append -> request.addAppend(append.key(), append.value());
        case MicroOperation.Read read -> {
          request.addRead(read.key());
          long[] result = read.getResult();
          if (withResults && result != null) {
            request.setResult(index, result, 0, result.length);
          }
        }
      }
    }
  }
}
