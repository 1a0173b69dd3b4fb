package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.RoundTrip;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.TestBatches;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.writer.BufferLimits;
import io.isoproof.recorder.writer.QuorumWriter;
import io.isoproof.recorder.writer.RelayRouter;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** A worker process that appends batches through the real {@link QuorumWriter}. */
final class SimulatedWorker implements StateMachine, StreamWriter.Listener {
  private static final int MAX_PENDING_BATCHES = 8;

  private final int stream;
  private final ClientRecord clientRecord;
  private final PlantedDefect defect;
  final SimulatedProcess process;
  private final QuorumWriter writer;
  private final StateMachine machine;
  private long appendedCount;
  private long acknowledgedCount;
  private boolean stopped;

  SimulatedWorker(
      int stream,
      Scheduler scheduler,
      SimulatedNetwork network,
      List<SimulatedRelay> relays,
      ClientRecord clientRecord,
      PlantedDefect defect) {
    this.stream = stream;
    this.clientRecord = clientRecord;
    this.defect = defect;
    process = network.addProcess(_ -> {});
    BufferLimits limits =
        scheduler.drawElement(
            List.of(new BufferLimits(1, 0), new BufferLimits(300, 500), BufferLimits.DEFAULT));
    Environment environment = process.createEnvironment();
    List<Endpoint> recorders = network.getRecorderEndpoints(process);
    Function<List<? extends Endpoint>, QuorumWriter> writerFactory =
        endpoints -> new QuorumWriter(stream, endpoints, limits, environment, this);
    if (relays.isEmpty()) {
      writer = writerFactory.apply(recorders);
      machine = writer;
    } else {
      RelayRouter router =
          new RelayRouter(
              recorders,
              network.connectRelays(process, relays),
              Duration.ofMillis(25),
              environment.timer(),
              writerFactory);
      writer = router.getWriter();
      machine = router;
    }
    process.start(this);
  }

  void stopAppending() {
    stopped = true;
  }

  void kill() {
    process.kill();
  }

  boolean isFinished() {
    return !process.isRunning() || acknowledgedCount == appendedCount;
  }

  @Override
  public void onTick() {
    if (!stopped && appendedCount - acknowledgedCount < MAX_PENDING_BATCHES) {
      Batch batch = TestBatches.createBatch(stream, appendedCount++);
      clientRecord.addSent(batch);
      writer.append(batch.payload(), new InvocationCounts(0, List.of(1L)));
    }
    machine.onTick();
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    machine.onMessage(defect.alterReply(message), sender);
  }

  @Override
  public void flush() {
    machine.flush();
  }

  @Override
  public void onAcknowledged(long batchCount, InvocationCounts counts) {
    acknowledgedCount = batchCount;
    clientRecord.addAcknowledged(stream, batchCount);
    assertThat(counts.otherCount()).isZero();
    assertThat(counts.getTotal(0)).isLessThanOrEqualTo(clientRecord.countAcknowledged());
  }

  /** All stamp clocks show the simulated time, so the four readings must be in order. */
  @Override
  public void onRoundTrip(RoundTrip trip) {
    if (trip.localSendNanos() > trip.recorderArrivalNanos()
        || trip.recorderArrivalNanos() > trip.recorderReplyNanos()
        || trip.recorderReplyNanos() > trip.localReceiveNanos()) {
      throw new ClientRecord.Violation("readings out of order in " + trip);
    }
  }

  @Override
  public void onFailed(RecordingException exception) {
    assertThat(exception.getReason()).isEqualTo(Reason.FENCED);
    kill();
  }
}
