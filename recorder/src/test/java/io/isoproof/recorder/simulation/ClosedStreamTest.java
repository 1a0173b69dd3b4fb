package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.recorder.TestBatches;
import io.isoproof.recorder.control.ControlSession;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.SealedLengths;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A worker process sends a batch after the coordinator has closed its stream for the sweep. */
final class ClosedStreamTest {
  private static final int STREAM_ID = 0;
  private static final long SETTLE_MILLIS = 10_000;

  @Test
  void sealOmitsABatchThatEveryRecorderRefuses() {
    assertThat(sealAfterLateBatch(3).lengths().getCount(STREAM_ID)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "the third recorder stores the batch, and its peers copy it",
      withExceptions = AssertionError.class)
  void sealOmitsABatchThatAMajorityRefuses() {
    assertThat(sealAfterLateBatch(2).lengths().getCount(STREAM_ID)).isZero();
  }

  /** The closure reaches {@code informedRecorderCount} of the three recorders. */
  private static SealedLengths sealAfterLateBatch(int informedRecorderCount) {
    Scheduler scheduler = new Scheduler(0);
    SimulatedNetwork network = new SimulatedNetwork(scheduler, 3);
    RecorderMachines machines = new RecorderMachines(scheduler, network, PlantedDefect.NONE);
    SimulatedProcess client = network.addProcess(_ -> {});
    List<Endpoint> endpoints = network.getRecorderEndpoints(client);
    ControlSession session = new ControlSession(endpoints, client.createEnvironment());
    client.start(session);
    network.heal();
    var _ = session.acquireEpoch();
    scheduler.runFor(SETTLE_MILLIS);

    machines
        .current
        .subList(0, informedRecorderCount)
        .forEach(recorder -> recorder.closeWorkerStream(STREAM_ID));
    List<byte[]> batches = List.of(TestBatches.createBatch(STREAM_ID, 0).payload());
    var append =
        new Message.Append(CrashVector.createInitial(3), STREAM_ID, 0, batches, 0, 0, 1, 0);
    endpoints.forEach(endpoint -> endpoint.send(append));
    scheduler.runFor(SETTLE_MILLIS);

    CompletableFuture<SealedLengths> seal = session.sealRun();
    scheduler.runFor(SETTLE_MILLIS);
    return seal.resultNow();
  }
}
