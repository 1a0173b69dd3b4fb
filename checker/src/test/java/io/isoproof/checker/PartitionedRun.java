package io.isoproof.checker;

import io.isoproof.history.ClockSample;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.ClockSampler;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.run.HistoryChunk;
import io.isoproof.history.run.StreamedHistory;
import io.isoproof.history.segment.StreamRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Records streams that each reach only some recorders, through the real sampler and encoder. Every
 * stream and every recorder has its own clock offset.
 */
final class PartitionedRun {
  private static final long STEP_MICROS = 12_000;

  private final StreamedHistory history;
  private final List<StreamState> streams = new ArrayList<>();
  private final Map<Integer, Long> syncMicrosByRecorder = new HashMap<>();
  private long nowMicros;
  private long nextKey;
  private long nextProcess;

  private static final class StreamState {
    final BatchEncoder encoder = new BatchEncoder();
    final ClockSampler sampler = new ClockSampler(encoder);
    long batchCount;
  }

  PartitionedRun(StreamedHistory history) {
    this.history = history;
  }

  /** Makes {@code recorder} reply once every {@code millis}, to a request of that age. */
  void setSyncDuration(int recorder, long millis) {
    syncMicrosByRecorder.put(recorder, millis * 1000);
  }

  /**
   * Samples for {@code millis}. Element i has the digits of the recorders that stream i reaches.
   */
  void sampleClocks(long millis, String... recordersByStream) {
    while (streams.size() < recordersByStream.length) {
      streams.add(new StreamState());
    }
    for (long end = nowMicros + millis * 1000; nowMicros < end; nowMicros += STEP_MICROS) {
      for (int stream = 0; stream < recordersByStream.length; stream++) {
        long stamp = readStamp(stream);
        for (int recorder : recordersByStream[stream].chars().map(digit -> digit - '0').toArray()) {
          long syncMicros = syncMicrosByRecorder.getOrDefault(recorder, 0L);
          if (syncMicros > 0 && (nowMicros < syncMicros || nowMicros % syncMicros >= STEP_MICROS)) {
            continue;
          }
          long sendStamp = stamp + 1_000 - syncMicros;
          long reading = nowMicros + 1_500 - recorder * 77_000_000L;
          streams
              .get(stream)
              .sampler
              .offerSample(new ClockSample(stream, recorder, 1, sendStamp, reading, stamp + 2_000));
        }
      }
    }
  }

  /** Records an append to a new key and, 100 ms later, a read that lacks it. */
  void recordStaleRead(int stream, String... recordersByStream) {
    recordStaleRead(stream, 100, recordersByStream);
  }

  /** Records an append to a new key and, {@code stalenessMillis} later, a read that lacks it. */
  void recordStaleRead(int stream, long stalenessMillis, String... recordersByStream) {
    long key = recordAppend(stream);
    for (int length = 0; length < 2; length++) {
      sampleClocks(stalenessMillis, recordersByStream);
      recordRead(stream, key, length);
    }
  }

  /** Records an append to a new key, and returns that key. */
  long recordAppend(int stream) {
    Request request = new Request();
    request.reset(SweepKind.NONE);
    request.addAppend(nextKey, 1);
    recordTransaction(stream, request);
    return nextKey++;
  }

  /** Records a read of {@code key} that returns {@code length} elements, which is 0 or 1. */
  void recordRead(int stream, long key, int length) {
    Request request = new Request();
    request.reset(SweepKind.NONE);
    request.addRead(key);
    request.setResult(0, new long[] {1}, 0, length);
    recordTransaction(stream, request);
  }

  /** Adds what {@code stream} has recorded since its last delivery to the history. */
  void deliverBatch(int stream) {
    StreamState state = streams.get(stream);
    if (state.encoder.getByteCount() > 0) {
      Batch batch = new Batch(stream, state.batchCount++, state.encoder.finishBatch());
      StreamRange range = new StreamRange(stream, batch.sequence(), state.batchCount);
      history.addChunks(List.of(new HistoryChunk(List.of(range), List.of(batch), new byte[0])));
    }
  }

  void finishRun() {
    for (int stream = 0; stream < streams.size(); stream++) {
      deliverBatch(stream);
    }
    history.finishHistory(history.getWorkerBatchCounts());
  }

  private void recordTransaction(int stream, Request request) {
    BatchEncoder encoder = streams.get(stream).encoder;
    Timing timing = Timing.ofEpochMicros(stream, readStamp(stream), readStamp(stream) + 100);
    encoder.addCompletion(
        new Completion(
            encoder.addInvocation(request), Outcome.OK, nextProcess++, timing, "n1", null, null),
        request);
  }

  private long readStamp(int stream) {
    return nowMicros + stream * 33_000_000L;
  }
}
