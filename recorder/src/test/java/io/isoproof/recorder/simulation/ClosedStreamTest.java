package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.TestBatches;
import io.isoproof.recorder.control.ControlSession;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.SealedLengths;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A coordinator closes the stream of a worker process for the sweep, on three recorders. */
final class ClosedStreamTest {
  private static final int STREAM_ID = 0;
  private static final long SETTLE_MILLIS = 10_000;

  private final Scheduler scheduler = new Scheduler(0);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, 3);
  private final List<SimulatedRecorder> recorders =
      new RecorderMachines(scheduler, network, PlantedDefect.NONE).current;
  private final SimulatedProcess worker = network.addProcess(_ -> {});
  private final List<Endpoint> workerEndpoints = network.getRecorderEndpoints(worker);
  private final ClientRecord clientRecord = new ClientRecord();
  private SimulatedProcess coordinator;
  private ControlSession session;

  @BeforeEach
  void startRun() {
    network.heal();
    startCoordinator();
  }

  @Test
  void sealOmitsABatchThatEveryRecorderRefuses() {
    closeStream();
    sendBatch(0, 1, 2);

    assertThat(sealStream()).isZero();
  }

  @Test
  void sealOmitsABatchThatAMajorityRefuses() {
    storeLateBatch();

    assertThat(sealStream()).isZero();
  }

  @Test
  void sealOmitsALateBatchAfterAPowerLossOfAllRecordersAndATakeover() {
    storeLateBatch();
    recorders.forEach(recorder -> recorder.crash(/* losesPower= */ true));
    startCoordinator();

    assertThat(sealStream()).isZero();
  }

  @Test
  void readerOmitsABatchThatAMajorityRefuses() {
    storeLateBatch();

    assertThat(countReadableBatches()).isZero();
  }

  @Test
  void recordedBatchIsCopiedAndSealedIfOneOfItsTwoRecordersIsLostAtTheClosure() {
    network.connectOnly(Set.of(worker.id, 0, 2));
    sendBatch(0, 2);
    recorders.get(2).stopPermanently();
    network.heal();

    closeStream();

    assertThat(recorders.get(1).getLength(STREAM_ID)).isOne();
    assertThat(countReadableBatches()).isOne();
    assertThat(sealStream()).isOne();
  }

  @Test
  void successorDecidesTheFinalLengthOfAnInterruptedClosure() {
    sendBatch(0, 1, 2);
    network.cutLink(0, 1);
    network.cutLink(0, 2);
    network.cutLink(0, coordinator.id);
    network.cutLink(coordinator.id, 1);
    network.cutLink(coordinator.id, 2);
    session.closeWorkerStreams(Set.of(STREAM_ID));
    scheduler.runFor(SETTLE_MILLIS);
    // The successor learns of the closure only after its takeover.
    network.cutLink(0, Integer.parseInt(network.getNextAddress()));
    startCoordinator();

    network.heal();

    assertThat(countReadableBatches()).isOne();
  }

  /** The closure reaches two recorders, and the third then stores a batch, which they copy. */
  private void storeLateBatch() {
    network.connectOnly(Set.of(coordinator.id, 0, 1));
    closeStream();
    network.connectOnly(Set.of(worker.id, 2));
    sendBatch(2);
    network.heal();
    sendBatch(0, 1);
    assertThat(recorders).allMatch(recorder -> recorder.getLength(STREAM_ID) == 1);
  }

  private void startCoordinator() {
    if (coordinator != null) {
      coordinator.kill();
    }
    coordinator = network.addProcess(_ -> {});
    session =
        new ControlSession(
            network.getRecorderEndpoints(coordinator), coordinator.createEnvironment());
    coordinator.start(session);
    awaitResult(session.acquireEpoch());
  }

  private void closeStream() {
    session.closeWorkerStreams(Set.of(STREAM_ID));
    awaitResult(session.awaitClosedStreams());
  }

  private void sendBatch(int... recorderIndexes) {
    Batch batch = TestBatches.createBatch(STREAM_ID, 0);
    clientRecord.addSent(batch);
    var append =
        new Message.Append(
            CrashVector.createInitial(3),
            STREAM_ID,
            0,
            List.of(batch.payload()),
            0,
            0,
            InvocationCounts.of(1),
            0);
    for (int index : recorderIndexes) {
      workerEndpoints.get(index).send(append);
    }
    scheduler.runFor(SETTLE_MILLIS);
  }

  private long countReadableBatches() {
    scheduler.runFor(SETTLE_MILLIS);
    SimulatedReader reader = new SimulatedReader(network, clientRecord, PlantedDefect.NONE);
    scheduler.runFor(SETTLE_MILLIS);
    return reader.getLengths().getOrDefault(STREAM_ID, 0L);
  }

  private long sealStream() {
    SealedLengths seal = awaitResult(session.sealRun());
    return seal.lengths().getCount(STREAM_ID);
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    scheduler.runFor(SETTLE_MILLIS);
    return future.resultNow();
  }
}
