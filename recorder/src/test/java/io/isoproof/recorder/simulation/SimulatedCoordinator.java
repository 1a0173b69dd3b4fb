package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.control.ControlSession;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StreamIds;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A coordinator that takes over and appends control records through the real session. */
final class SimulatedCoordinator {
  private final ClientRecord clientRecord;
  private final SimulatedProcess process;
  private final ControlSession session;
  private int stream;
  private long appendedCount;
  private boolean sealRequested;
  private SealedLengths seal;

  SimulatedCoordinator(SimulatedNetwork network, ClientRecord clientRecord) {
    this.clientRecord = clientRecord;
    process = network.addProcess(_ -> {});
    session =
        new ControlSession(network.getRecorderEndpoints(process), process.createEnvironment());
    process.start(session);
    awaitResult(session.acquireEpoch(), this::onAcquired);
  }

  void requestSeal() {
    sealRequested = true;
  }

  /** Has no effect unless this coordinator runs and has an epoch. */
  void closeWorkerStream(int workerStream) {
    if (stream != 0) {
      process.scheduleWithin(
          1,
          () -> {
            session.closeWorkerStreams(Set.of(workerStream));
            awaitResult(
                session.awaitClosedStreams(),
                closures ->
                    clientRecord.addClosure(
                        workerStream, closures.findFinalLength(workerStream).orElseThrow()));
          });
    }
  }

  Optional<SealedLengths> getSeal() {
    return Optional.ofNullable(seal);
  }

  boolean isRunning() {
    return process.isRunning();
  }

  void kill() {
    process.kill();
  }

  private void onAcquired(ControlSession.Acquisition acquisition) {
    clientRecord.addAcquisition(acquisition);
    stream = StreamIds.getControlStream(acquisition.epoch());
    appendRepeatedly();
  }

  private void appendRepeatedly() {
    Batch batch =
        new Batch(
            stream,
            appendedCount,
            BatchEncoder.encodeControlRecord("[" + stream + "," + appendedCount + "]"));
    appendedCount++;
    clientRecord.addSent(batch);
    awaitResult(
        session.append(batch.payload()),
        _ -> clientRecord.addAcknowledged(stream, batch.sequence() + 1));
    if (sealRequested) {
      awaitResult(session.sealRun(), this::onSealed);
    } else {
      process.scheduleWithin(300, this::appendRepeatedly);
    }
  }

  private void onSealed(SealedLengths storedSeal) {
    seal = storedSeal;
    clientRecord.addSeal(storedSeal);
    kill();
  }

  /** Continues in a new event, because a future would swallow a failed check. */
  private <T> void awaitResult(CompletableFuture<T> future, Consumer<T> onSuccess) {
    Runnable handleResult =
        () -> {
          if (future.isCompletedExceptionally()) {
            assertThat(future.exceptionNow()).hasFieldOrPropertyWithValue("reason", Reason.FENCED);
            kill();
          } else {
            onSuccess.accept(future.resultNow());
          }
        };
    var _ = future.whenComplete((_, _) -> process.scheduleWithin(1, handleResult));
  }
}
