package io.isoproof.recorder.network;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.RelayPlan;
import io.isoproof.recorder.RoundTrip;
import io.isoproof.recorder.StampClock;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.WriterStatistics;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.protocol.StreamIds;
import io.isoproof.recorder.writer.BufferLimits;
import io.isoproof.recorder.writer.QuorumWriter;
import io.isoproof.recorder.writer.RelayRouter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link QuorumWriter} on an event loop of its own. The counters are guarded by {@code this}. */
public final class NetworkStreamWriter implements StreamWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(NetworkStreamWriter.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final ProtocolLoop loop;
  private final QuorumWriter writer;
  private final @Nullable RelayServer relayServer;
  private final Listener listener;
  private final LatencyTracker latencies = new LatencyTracker();
  private final StampClock clock;
  private final Set<Integer> queriedRecorders = ConcurrentHashMap.newKeySet();
  private long appendedCount;
  private long acknowledgedCount;

  /** Opens a writer that uses no relay. */
  public NetworkStreamWriter(
      RecorderGroup group, int streamId, StampClock clock, Listener listener) {
    this(group, streamId, RelayPlan.NONE, clock, listener);
  }

  /**
   * Opens a writer without waiting for connections. It uses relays, and hosts one until it is
   * closed, as {@code relayPlan} says.
   *
   * @param streamId at least 0, and never used before in this run
   */
  public NetworkStreamWriter(
      RecorderGroup group, int streamId, RelayPlan relayPlan, StampClock clock, Listener listener) {
    if (StreamIds.isControl(streamId)) {
      throw new IllegalArgumentException("streamId must be at least 0, got " + streamId);
    }
    this.listener = listener;
    this.clock = clock;
    loop = new ProtocolLoop(group);
    InjectedDelays delays = new InjectedDelays(loop, clock.getFault());
    Function<List<? extends Endpoint>, QuorumWriter> writerFactory =
        endpoints ->
            new QuorumWriter(
                streamId,
                endpoints.stream().map(delays::delaySending).toList(),
                BufferLimits.DEFAULT,
                Environment.createSystem(clock::readNanos),
                new WriterEvents());
    StateMachine machine;
    if (relayPlan.usesRelays()) {
      RelayRouter router =
          new RelayRouter(
              loop.getLinks(),
              new RelayLinks(loop, streamId),
              relayPlan.getDirectInterval(),
              System::nanoTime,
              writerFactory);
      writer = router.getWriter();
      machine = router;
    } else {
      writer = writerFactory.apply(loop.getLinks());
      machine = writer;
    }
    relayServer = relayPlan.hostsRelay() ? new RelayServer(group, relayPlan) : null;
    var _ = loop.getFailure().thenAccept(this::reportFailure);
    loop.start(delays.delayReceiving(machine));
  }

  @Override
  public synchronized long append(byte[] batch, InvocationCounts invocationCounts) {
    ByteReader.checkBound("batch length", batch.length, Batch.MAX_PAYLOAD_BYTES);
    latencies.recordAppend(System.nanoTime());
    loop.execute(() -> writer.append(batch, invocationCounts));
    return appendedCount++;
  }

  @Override
  public synchronized boolean awaitAcknowledged(Duration timeout) throws InterruptedException {
    long expectedCount = appendedCount;
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (acknowledgedCount < expectedCount) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0 || loop.getFailure().isDone()) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }

  @Override
  public synchronized WriterStatistics takeStatistics() {
    return latencies.takeStatistics(System.nanoTime());
  }

  @Override
  public void close() {
    loop.close();
    if (relayServer != null) {
      relayServer.close();
    }
  }

  private synchronized void recordAcknowledgement(long batchCount) {
    latencies.recordAcknowledgement(batchCount - acknowledgedCount, System.nanoTime());
    acknowledgedCount = batchCount;
    notifyAll();
  }

  /** After a failure, the recorder's next reply repeats the request. */
  private void requestStoredSamples(int recorderIndex) {
    var _ =
        loop.getLinks()
            .get(recorderIndex)
            .sendRequest(new GetStoredSamples(), REQUEST_TIMEOUT)
            .whenComplete(
                (reply, error) -> {
                  if (error == null) {
                    loop.execute(
                        () ->
                            listener.onStoredSamples(
                                recorderIndex, reply.samples(), clock.readNanos()));
                  } else {
                    queriedRecorders.remove(recorderIndex);
                  }
                });
  }

  private void reportFailure(Throwable cause) {
    synchronized (this) {
      notifyAll();
    }
    if (!(cause instanceof RecordingException exception)) {
      LOGGER.error("The stream writer failed", cause);
      listener.onFailed(
          new RecordingException(Reason.CLOSED, "the stream writer failed: " + cause));
    } else if (exception.getReason() != Reason.CLOSED) {
      listener.onFailed(exception);
    }
  }

  /** Calls {@code listener} without holding the lock, so that it may take locks of its own. */
  private final class WriterEvents implements Listener {
    @Override
    public void onAcknowledged(long batchCount, InvocationCounts invocationCounts) {
      listener.onAcknowledged(batchCount, invocationCounts);
      recordAcknowledgement(batchCount);
    }

    @Override
    public void onRoundTrip(RoundTrip roundTrip) {
      listener.onRoundTrip(roundTrip);
      if (queriedRecorders.add(roundTrip.recorderIndex())) {
        requestStoredSamples(roundTrip.recorderIndex());
      }
    }

    @Override
    public void onBatchInterval(Duration interval) {
      listener.onBatchInterval(interval);
    }

    @Override
    public void onWorkloadEnded() {
      listener.onWorkloadEnded();
    }

    @Override
    public void onFailed(RecordingException exception) {
      loop.getFailure().complete(exception);
    }
  }
}
