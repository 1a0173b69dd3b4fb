package io.isoproof.coordinator.simulation;

import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.WorkerStreams;
import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.run.log.RunPhase;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A coordinator's access to the {@link SimulatedRecorders}. Its operations complete in order. */
final class SimulatedControlClient implements ControlClient {
  /** An operation that awaits a majority. {@code json} is null unless it appends a record. */
  private record PendingOperation<T>(String json, Supplier<T> action, CompletableFuture<T> result) {
    void runOperation() {
      result.complete(action.get());
    }
  }

  /**
   * Operations complete one at a time, so that a failure can fall between any two. A longer backlog
   * completes at once, because the real stream has many batches in flight.
   */
  private static final int MAX_SEQUENTIAL_OPERATION_COUNT = 8;

  private final SimulatedProcess coordinator;
  private final Simulator simulator;
  private final SimulatedRun run;
  private final SimulatedRecorders recorders;
  private final Deque<PendingOperation<?>> operations = new ArrayDeque<>();

  /** When the last delayed operation reaches the recorders. No later one overtakes it. */
  private long arrivalMillis = -1;

  private final Set<Integer> closedStreamIds = new HashSet<>();
  private int epoch;
  private boolean closed;
  private boolean workloadEnded;

  SimulatedControlClient(SimulatedProcess coordinator, SimulatedRun run) {
    this.coordinator = coordinator;
    this.run = run;
    simulator = coordinator.simulator;
    recorders = run.recorders;
  }

  @Override
  public CompletableFuture<ControlClient.Takeover> acquireEpoch(Duration timeout) {
    CompletableFuture<ControlClient.Takeover> result =
        addOperation(
            null,
            () -> {
              int recordCount = recorders.getRecords().size();
              ControlClient.Takeover takeover = recorders.grantEpoch(simulator);
              // The successor may adopt records that only a minority had.
              recorders.getRecords().stream()
                  .skip(recordCount)
                  .forEach(run.observer::observeRecord);
              epoch = takeover.epoch();
              recorders.replaceControlWriter(coordinator);
              return takeover;
            });
    simulator.scheduleAction(timeout.toMillis(), () -> closed |= !result.isDone());
    return run.logReadMillis == 0
        ? result
        : result.thenCompose(takeover -> simulator.completeLater(run.logReadMillis, takeover));
  }

  @Override
  public CompletableFuture<Void> appendRecord(String json, Duration timeout) {
    return addOperation(
        json,
        () -> {
          run.observeRecord(recorders.addRecord(json));
          return null;
        });
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> sealRun(Duration timeout) {
    long requestMillis = simulator.getNowMillis();
    var _ =
        addOperation(
            null,
            () -> {
              if (!recorders.areWorkerStreamsClosed()) {
                run.observer.sealRequestMillis = requestMillis;
              }
              recorders.closeWorkerStreams();
              return null;
            });
    return addOperation(
        null,
        () -> {
          recorders.storeSeal();
          run.observePhase(RunPhase.CHECKING);
          return recorders.getWorkerStreamLengths();
        });
  }

  private <T> CompletableFuture<T> addOperation(String json, Supplier<T> action) {
    PendingOperation<T> operation = new PendingOperation<>(json, action, new CompletableFuture<>());
    long nowMillis = simulator.getNowMillis();
    if (recorders.controlDelayMillis == 0 && arrivalMillis < nowMillis) {
      queueOperation(operation);
    } else {
      arrivalMillis = Math.max(arrivalMillis, nowMillis + recorders.controlDelayMillis);
      simulator.scheduleAction(arrivalMillis - nowMillis, () -> queueOperation(operation));
    }
    return operation.result();
  }

  private void queueOperation(PendingOperation<?> operation) {
    operations.add(operation);
    if (operations.size() == 1) {
      simulator.scheduleAction(simulator.drawInteger(2, 60), this::attemptOperation);
    }
  }

  private void attemptOperation() {
    if (closed || !coordinator.isAlive()) {
      return;
    }
    boolean fenced = epoch > 0 && epoch < recorders.getEpoch();
    int delayMillis = 300;
    if (coordinator.isRunning() && recorders.hasMajority(coordinator)) {
      delayMillis = simulator.drawInteger(0, 40);
      if (fenced) {
        operations
            .remove()
            .result()
            .completeExceptionally(
                new RecordingException(RecordingException.Reason.FENCED, "a later epoch exists"));
      } else {
        do {
          operations.remove().runOperation();
        } while (operations.size() > MAX_SEQUENTIAL_OPERATION_COUNT);
      }
    } else if (epoch > 0 && !fenced && recorders.canReachAny(coordinator)) {
      recorders.setMinorityRecords(
          operations.stream().map(PendingOperation::json).takeWhile(Objects::nonNull).toList());
    }
    if (!operations.isEmpty()) {
      simulator.scheduleAction(delayMillis, this::attemptOperation);
    }
  }

  @Override
  public void announceWorkloadEnd() {
    workloadEnded = true;
    recorders.markWorkloadEnded(coordinator);
  }

  @Override
  public void closeWorkerStreams(Set<Integer> streamIds) {
    closedStreamIds.addAll(streamIds);
    sendClosedStreamIds();
  }

  private void sendClosedStreamIds() {
    if (recorders.hasMajority(coordinator)) {
      run.closedStreamIds.addAll(closedStreamIds);
    }
  }

  @Override
  public CompletableFuture<List<RecorderStatus>> getStatuses(Duration timeout) {
    sendClosedStreamIds();
    if (workloadEnded) {
      recorders.markWorkloadEnded(coordinator);
    }
    List<RecorderStatus> statuses = recorders.listStatuses(coordinator);
    boolean allAnswer =
        statuses.stream().noneMatch(status -> status.state() == RecorderStatus.State.UNREACHABLE);
    return simulator.completeLater(allAnswer ? 5 : timeout.toMillis(), statuses);
  }

  @Override
  public CompletableFuture<WorkerStreams> getWorkerStreams(Duration timeout) {
    return recorders.hasMajority(coordinator)
        ? simulator.completeLater(
            5, new WorkerStreams(recorders.getWorkerStreamLengths(), run.history.invocationCounts))
        : CompletableFuture.failedFuture(new IOException("no majority answers"));
  }

  @Override
  public CompletableFuture<RecorderPlacement> mergePlacement(RecorderPlacement placement) {
    return CompletableFuture.completedFuture(recorders.exchangePlacement(coordinator, placement));
  }

  @Override
  public CompletableFuture<RecorderPlacement> proposeLocation(
      int index, RecorderLocation location) {
    return recorders
        .proposeLocation(coordinator, index, location)
        .map(placement -> simulator.completeLater(100, placement))
        .orElseGet(() -> simulator.failLater(100));
  }

  @Override
  public CompletableFuture<Boolean> verifyCopies(
      int excludedIndex, Map<Integer, Long> workerLengths, Duration timeout) {
    return simulator.completeLater(
        5, recorders.verifyCopies(coordinator, excludedIndex, workerLengths));
  }

  @Override
  public void close() {
    closed = true;
  }
}
