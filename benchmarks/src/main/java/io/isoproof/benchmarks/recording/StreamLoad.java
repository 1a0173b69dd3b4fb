package io.isoproof.benchmarks.recording;

import io.isoproof.history.Outcome;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.ClockSampler;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.batch.Request;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RoundTrip;
import io.isoproof.recorder.StampClock;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.network.NetworkStreamWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The recording traffic of one worker process: invocations, clock samples, and each completion once
 * its invocation is recorded. Batches go out on a timer whether or not earlier ones were
 * acknowledged, so a stall shows in the latency of every batch that it delays. One thread runs it;
 * the listener methods only hand events over.
 */
final class StreamLoad implements StreamWriter.Listener {
  private static final int MAX_BATCH_INVOCATIONS = 3000;
  private static final int MAX_OPEN_INVOCATIONS = 16_000;

  private record OpenInvocation(long number, long batchSequence, Request request, long hash) {}

  final StreamWriter writer;
  final WorkerDigests digests = new WorkerDigests();
  private final int stream;
  private final LoadOptions options;
  private final StampClock clock = new StampClock(ClockFault.NONE);
  private final SerialDatabase database;
  private final BatchEncoder encoder = new BatchEncoder();
  private final ClockSampler sampler = new ClockSampler(encoder);
  private final Queue<OpenInvocation> openInvocations = new ArrayDeque<>();
  private final Deque<Request> unusedRequests = new ArrayDeque<>();
  private final Queue<RoundTrip> roundTrips = new ConcurrentLinkedQueue<>();
  private long batchCount;
  private volatile long acknowledgedBatchCount;
  private volatile long completionCount;
  private volatile long requestedIntervalNanos;
  private volatile @Nullable RecordingException failure;

  StreamLoad(RecorderGroup group, int stream, LoadOptions options) {
    this.stream = stream;
    this.options = options;
    database = new SerialDatabase(stream, options.streamCount(), options.getLiveKeysPerStream());
    writer = new NetworkStreamWriter(group, stream, options.createRelayPlan(stream), clock, this);
  }

  /** Invokes until {@code isStopped}, then completes the open invocations. */
  void runUntil(BooleanSupplier isStopped) throws InterruptedException {
    long dueNanos =
        System.nanoTime() + options.computeBatchIntervalNanos(0) * stream / options.streamCount();
    double dueTotal = 0;
    while (!isStopped.getAsBoolean() || !openInvocations.isEmpty()) {
      long intervalNanos = options.computeBatchIntervalNanos(requestedIntervalNanos);
      dueNanos += intervalNanos;
      Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      if (failure != null) {
        throw failure;
      }
      long previousTotal = (long) dueTotal;
      dueTotal +=
          options.rate() == LoadOptions.UNLIMITED_RATE
                  || completionCount * options.streamCount() < options.initialCount()
              ? MAX_BATCH_INVOCATIONS
              : intervalNanos / 1e9 * options.rate() / options.streamCount();
      sendBatch(isStopped.getAsBoolean() ? 0 : (long) dueTotal - previousTotal);
    }
  }

  long getCompletionCount() {
    return completionCount;
  }

  @Override
  public void onAcknowledged(long acknowledgedCount, InvocationCounts counts) {
    acknowledgedBatchCount = acknowledgedCount;
  }

  @Override
  public void onRoundTrip(RoundTrip roundTrip) {
    roundTrips.add(roundTrip);
  }

  @Override
  public void onBatchInterval(Duration interval) {
    requestedIntervalNanos = interval.toNanos();
  }

  @Override
  public void onFailed(RecordingException exception) {
    failure = exception;
  }

  private void sendBatch(long invocationCount) {
    while (!roundTrips.isEmpty()) {
      sampler.offerSample(roundTrips.remove().toClockSample(stream));
    }
    while (!openInvocations.isEmpty()
        && openInvocations.element().batchSequence() < acknowledgedBatchCount) {
      addCompletion(openInvocations.remove());
    }
    for (int i = 0; i < invocationCount && openInvocations.size() < MAX_OPEN_INVOCATIONS; i++) {
      Request request = unusedRequests.isEmpty() ? new Request() : unusedRequests.pop();
      long hash = database.executeTransaction(request);
      openInvocations.add(
          new OpenInvocation(encoder.addInvocation(request), batchCount, request, hash));
    }
    if (encoder.hasOperations()) {
      int addedCount = encoder.getInvocationCount();
      batchCount = writer.append(encoder.finishBatch(), InvocationCounts.of(addedCount)) + 1;
    }
  }

  private void addCompletion(OpenInvocation invocation) {
    int workerCount = options.getWorkersPerStream();
    long process = (long) stream * workerCount + invocation.number() % workerCount;
    long nowMicros = TimeUnit.NANOSECONDS.toMicros(clock.readNanos());
    Timing timing = Timing.ofEpochMicros(stream, nowMicros, nowMicros);
    encoder.addCompletion(
        new Completion(invocation.number(), Outcome.OK, process, timing, "n1", null, null),
        invocation.request());
    digests.addTransaction(process, invocation.hash());
    unusedRequests.push(invocation.request());
    completionCount = invocation.number() + 1;
  }
}
