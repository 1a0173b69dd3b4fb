package io.isoproof.recorder.writer;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.RoundTrip;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Acknowledgement;
import io.isoproof.recorder.protocol.Message.Append;
import io.isoproof.recorder.protocol.Quorums;
import io.isoproof.recorder.protocol.StateMachine;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Sends a stream's batches to every recorder and reports those that a majority of current
 * incarnations confirmed. It never waits for a particular recorder. Owned by one thread.
 */
public final class QuorumWriter implements StateMachine {
  private static final long MIN_PROBE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** Limits the probes of all writers together to 900 a second for each recorder. */
  private static final long PROBE_INTERVAL_NANOS_PER_WRITER = 1_100_000;

  /** All writers together queue at most this many full windows at a recorder. */
  private static final int SHARED_WINDOW_COUNT = 8;

  /** A recorder that lags further copies segments from a peer, which need no compaction. */
  private static final long RETENTION_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * The same for a recorder that asks for pauses. If the majority comes to need it, writers stall
   * for about this long.
   */
  private static final long PACED_RETENTION_NANOS = Duration.ofMillis(1500).toNanos();

  private final int stream;
  private final BufferLimits limits;
  private final Environment environment;
  private final StreamWriter.Listener listener;
  private final List<RecorderProgress> recorders;
  private final BatchQueue batches = new BatchQueue();

  /** The time at which each retained, recorded batch was recorded. */
  private final LongArrayFIFOQueue recordedNanos = new LongArrayFIFOQueue();

  /** The same for the batches that were recorded within {@link #PACED_RETENTION_NANOS}. */
  private final LongArrayFIFOQueue recentlyRecordedNanos = new LongArrayFIFOQueue();

  private final BitSet answeredRecorders = new BitSet();
  private final long[] sortedLengths;
  private final long[] sortedIntervalNanos;
  private CrashVector vector;
  private long recordedLength;
  private InvocationCounts streamCounts = InvocationCounts.ZERO;
  private InvocationCounts runCounts = InvocationCounts.ZERO;
  private long probeIntervalNanos = MIN_PROBE_INTERVAL_NANOS;
  private long probeNanosPerWriter = PROBE_INTERVAL_NANOS_PER_WRITER;
  private long windowBytes;
  private long batchIntervalNanos;
  private boolean failed;

  public QuorumWriter(
      int stream,
      List<? extends Endpoint> endpoints,
      BufferLimits limits,
      Environment environment,
      StreamWriter.Listener listener) {
    this.stream = stream;
    this.limits = limits;
    this.environment = environment;
    this.listener = listener;
    windowBytes = limits.windowBytes();
    long sendNanos = environment.readTimerNanos() - probeIntervalNanos;
    recorders =
        endpoints.stream().map(endpoint -> new RecorderProgress(endpoint, sendNanos)).toList();
    sortedLengths = new long[recorders.size()];
    sortedIntervalNanos = new long[recorders.size()];
    vector = CrashVector.createInitial(recorders.size());
  }

  /** Queues a batch for the next {@link #flush} and returns its sequence number. */
  public long append(byte[] payload, InvocationCounts invocationCounts) {
    batches.add(payload, invocationCounts);
    return batches.getEndSequence() - 1;
  }

  /** Returns the memory occupied by batches, recorded or not. */
  public long getRetainedBytes() {
    return batches.countBytes(0, batches.getEndSequence());
  }

  long countUnrecordedBytes() {
    return batches.countBytes(recordedLength, batches.getEndSequence());
  }

  /** Keeps the probe interval at its minimum, however many writers the run has. */
  void disableProbeBackOff() {
    probeNanosPerWriter = 0;
  }

  /** Makes the next {@link #flush} repeat the batches that no majority has confirmed. */
  void resendUnrecorded() {
    recorders.forEach(recorder -> recorder.rewindTo(recordedLength));
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    if (failed || !(message instanceof Acknowledgement reply)) {
      return;
    }
    if (reply.result() == Message.AppendResult.FENCED) {
      reportFailure(
          Reason.FENCED, reply, "it was fenced by a takeover, the final sweep or the seal");
    } else if (reply.length() > (isStreamKnownUnused() ? batches.getEndSequence() : 0)) {
      reportFailure(
          Reason.STREAM_IN_USE, reply, "another writer appended " + reply.length() + " batches");
    } else {
      onAcknowledgement(reply);
    }
  }

  /** Probes idle recorders, which detects lost messages and measures clocks. */
  @Override
  public void onTick() {
    for (RecorderProgress recorder : recorders) {
      if (environment.readTimerNanos() - recorder.sendNanos >= probeIntervalNanos) {
        sendAppend(recorder, List.of());
      }
    }
  }

  @Override
  public void flush() {
    long nowNanos = environment.readTimerNanos();
    for (RecorderProgress recorder : recorders) {
      if (nowNanos - recorder.resumeNanos < 0) {
        continue;
      }
      List<byte[]> payloads = new ArrayList<>();
      for (long sequence = recorder.nextSequence; canSend(recorder, sequence); sequence++) {
        payloads.add(batches.getPayload(sequence));
      }
      if (!payloads.isEmpty()) {
        sendAppend(recorder, payloads);
      }
    }
  }

  /** Sending starts once a majority has reported the stream empty, so a reused ID does no harm. */
  private boolean isStreamKnownUnused() {
    return answeredRecorders.cardinality() >= Quorums.getMajoritySize(recorders.size());
  }

  private boolean canSend(RecorderProgress recorder, long sequence) {
    return isStreamKnownUnused()
        && sequence < batches.getEndSequence()
        && sequence >= batches.getFirstSequence()
        && recorder.reportedLength >= getFirstOfferedSequence(recorder)
        && batches.countBytes(recorder.reportedLength, sequence) < windowBytes;
  }

  /** Returns the sequence number below which {@code recorder} must copy from its peers. */
  private long getFirstOfferedSequence(RecorderProgress recorder) {
    return recorder.isPaced
        ? Math.max(batches.getFirstSequence(), recordedLength - recentlyRecordedNanos.size())
        : batches.getFirstSequence();
  }

  private void sendAppend(RecorderProgress recorder, List<byte[]> payloads) {
    if (failed) {
      return;
    }
    recorder.endpoint.send(
        new Append(
            vector,
            stream,
            recorder.nextSequence,
            payloads,
            getFirstOfferedSequence(recorder),
            recorder.attempt,
            streamCounts,
            environment.readStamp()));
    recorder.nextSequence += payloads.size();
    recorder.sendNanos = environment.readTimerNanos();
  }

  private void onAcknowledgement(Acknowledgement reply) {
    long incarnation = reply.vector().getIncarnation(reply.recorder());
    listener.onRoundTrip(
        new RoundTrip(
            reply.recorder(),
            incarnation,
            reply.sendStamp(),
            reply.arrivalReading(),
            reply.replyReading(),
            environment.readStamp()));
    if (reply.workloadEnded()) {
      listener.onWorkloadEnded();
    }
    runCounts = runCounts.mergeCounts(reply.invocationCounts());
    int writerCount = reply.flowControl().writerCount();
    probeIntervalNanos = Math.max(MIN_PROBE_INTERVAL_NANOS, writerCount * probeNanosPerWriter);
    windowBytes =
        Math.ceilDiv(
            (long) limits.windowBytes() * SHARED_WINDOW_COUNT,
            Math.max(SHARED_WINDOW_COUNT, writerCount));
    answeredRecorders.set(reply.recorder());
    discardVotesOfRestartedRecorders(reply.vector());
    if (incarnation == vector.getIncarnation(reply.recorder())) {
      recorders.get(reply.recorder()).update(reply, environment.readTimerNanos());
      updateBatchInterval();
      advanceRecordedLength();
    }
  }

  /**
   * Selects the shortest interval that a majority accepts, so that no minority slows the writer.
   */
  private void updateBatchInterval() {
    Arrays.setAll(sortedIntervalNanos, i -> recorders.get(i).batchIntervalNanos);
    Arrays.sort(sortedIntervalNanos);
    long majorityNanos = sortedIntervalNanos[Quorums.getMajoritySize(recorders.size()) - 1];
    if (majorityNanos != batchIntervalNanos) {
      batchIntervalNanos = majorityNanos;
      listener.onBatchInterval(Duration.ofNanos(majorityNanos));
    }
  }

  private void discardVotesOfRestartedRecorders(CrashVector received) {
    for (int i = 0; i < recorders.size(); i++) {
      if (received.getIncarnation(i) > vector.getIncarnation(i)) {
        recorders.get(i).confirmedLength = 0;
      }
    }
    vector = vector.merge(received);
  }

  private void advanceRecordedLength() {
    Arrays.setAll(sortedLengths, i -> recorders.get(i).confirmedLength);
    Arrays.sort(sortedLengths);
    long majorityLength =
        sortedLengths[recorders.size() - Quorums.getMajoritySize(recorders.size())];
    if (majorityLength > recordedLength) {
      while (recordedLength < majorityLength) {
        streamCounts = streamCounts.addCounts(batches.getInvocationCounts(recordedLength++));
        recordedNanos.enqueue(environment.readTimerNanos());
        recentlyRecordedNanos.enqueue(environment.readTimerNanos());
      }
      listener.onAcknowledged(recordedLength, runCounts);
    }
    while (batches.getFirstSequence() < sortedLengths[0] || exceedsRetention()) {
      batches.removeFirst();
      recordedNanos.dequeueLong();
    }
    while (!recentlyRecordedNanos.isEmpty()
        && environment.readTimerNanos() - recentlyRecordedNanos.firstLong()
            > PACED_RETENTION_NANOS) {
      recentlyRecordedNanos.dequeueLong();
    }
  }

  /** Returns whether to drop the oldest recorded batch although a recorder lacks it. */
  private boolean exceedsRetention() {
    return !recordedNanos.isEmpty()
        && (batches.countBytes(0, recordedLength) > limits.retainedBytes()
            || environment.readTimerNanos() - recordedNanos.firstLong() > RETENTION_NANOS);
  }

  private void reportFailure(Reason reason, Acknowledgement reply, String cause) {
    failed = true;
    listener.onFailed(
        new RecordingException(
            reason,
            "recorder %d refused stream %d: %s".formatted(reply.recorder(), stream, cause)));
  }
}
