package io.isoproof.benchmarks.generator;

import io.isoproof.history.Outcome;
import io.isoproof.workload.shape.FixedShape;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * A discrete-event simulation of closed-loop workers and a database. A transaction's invocation,
 * snapshot, commit and completion are separate events, so their orders differ as in a real run. An
 * instance simulates one of the history's {@link Epochs}, and one thread owns it.
 */
final class Simulation {
  // The mean latency is about 8 ms, which gives 50,000 transactions a second with 400 workers.
  private static final int MEAN_NETWORK_MICROS = 750;
  private static final int MEAN_EXECUTION_MICROS = 6_200;

  private static final int TIMEOUT_MICROS = 100_000;
  private static final int MAX_BURST_PERIOD = 200_000;
  private static final double BURST_TIMEOUT_PROBABILITY = 0.5;
  private static final double LOST_REQUEST_PROBABILITY = 0.5;

  /** The time that is reserved for an epoch, relative to its duration without latency outliers. */
  private static final double EPOCH_DURATION_FACTOR = 1.05;

  private static final long EPOCH_MARGIN_MICROS = 2_000_000;

  private final GeneratorOptions options;
  private final Epochs epochs;
  private final KeyTable keyTable;
  private final SimulationOutput output;
  private final TimerWheel events;
  private final long burstPeriod;
  private final Queue<DelayedRequest> delayedRequests = new ArrayDeque<>();
  private final Queue<PlantedAnomaly> anomalies =
      new PriorityQueue<>(
          Comparator.comparingLong(PlantedAnomaly::getNextIndex)
              .thenComparingInt(PlantedAnomaly::getOrdinal));
  private SplittableRandom random;
  private Worker[] workers = {};
  private long transactionIndex;
  private long epochEndIndex;

  private enum Phase {
    SNAPSHOT,
    COMMIT,
    COMPLETION
  }

  private record DelayedRequest(long dueIndex, SimulatedTransaction transaction) {}

  Simulation(GeneratorOptions options, Epochs epochs, SimulationOutput output) {
    this.options = options;
    this.epochs = epochs;
    this.output = output;
    random = new SplittableRandom(options.seed());
    keyTable = new KeyTable(options, random, output);
    events = new TimerWheel(options.workerCount());
    burstPeriod = Math.clamp(options.transactionCount() / 5, 1, MAX_BURST_PERIOD);
    for (int ordinal = 0; ordinal < options.planting().types().size(); ordinal++) {
      anomalies.add(new PlantedAnomaly(ordinal, options, keyTable));
    }
  }

  /**
   * Writes the output from the retirement of the last key that {@code epoch} inherits, up to that
   * point of the next epoch or to the end of the workload.
   */
  void runEpoch(int epoch) {
    beginEpoch(epoch);
    output.enableOutput();
    while (!events.isEmpty()) {
      workers[events.removeNextEvent()].handleEvent();
    }
    if (epoch + 1 < epochs.count()) {
      beginEpoch(epoch + 1);
    } else {
      delayedRequests.forEach(request -> request.transaction().clearOperations(keyTable));
      keyTable.releaseAllKeys();
      anomalies.forEach(anomaly -> anomaly.archiveKeys(output));
    }
  }

  /** Starts new workers, and runs them until the state no longer depends on earlier epochs. */
  private void beginEpoch(int epoch) {
    if (epoch == 0) {
      output.enableOutput();
    } else {
      resetState(epoch);
    }
    epochEndIndex = epochs.getFirstIndex(epoch + 1);
    workers = new Worker[options.workerCount()];
    Arrays.setAll(workers, Worker::new);
    Arrays.stream(workers).forEach(Worker::invokeTransaction);
    while (keyTable.hasInheritedKeys()) {
      if (events.isEmpty()) {
        throw new IllegalStateException("a key did not retire within epoch " + epoch);
      }
      workers[events.removeNextEvent()].handleEvent();
    }
  }

  private void resetState(int epoch) {
    transactionIndex = epochs.getFirstIndex(epoch);
    random = new SplittableRandom(options.seed() ^ HashCommon.murmurHash3(transactionIndex));
    events.advanceTime(computeStartMicros(epoch));
    keyTable.beginEpoch(transactionIndex, random);
    List<PlantedAnomaly> planted = List.copyOf(anomalies);
    anomalies.clear();
    for (PlantedAnomaly anomaly : planted) {
      anomaly.beginEpoch(transactionIndex, index -> computeStartMicros(epochs.findEpoch(index)));
      anomalies.add(anomaly);
    }
  }

  private long computeStartMicros(int epoch) {
    double transactionCount = (double) epochs.getFirstIndex(epoch);
    // An epoch can have one more burst of timeouts than its length implies.
    double timeoutCount =
        options.timeoutFraction() * (transactionCount + (double) epoch * burstPeriod);
    double workerMicros =
        transactionCount * (2 * MEAN_NETWORK_MICROS + MEAN_EXECUTION_MICROS)
            + timeoutCount * TIMEOUT_MICROS;
    return (long) (EPOCH_DURATION_FACTOR * workerMicros / options.workerCount())
        + epoch * EPOCH_MARGIN_MICROS;
  }

  private void runDueWork() {
    while (!anomalies.isEmpty() && anomalies.element().getNextIndex() <= transactionIndex) {
      PlantedAnomaly anomaly = anomalies.remove();
      anomaly.writeNextStep(output, events.getTimeMicros());
      anomalies.add(anomaly);
    }
    while (!delayedRequests.isEmpty() && delayedRequests.element().dueIndex() <= transactionIndex) {
      SimulatedTransaction transaction = delayedRequests.remove().transaction();
      transaction.takeCurrentSnapshot(random);
      transaction.tryCommit(transactionIndex);
      transaction.clearOperations(keyTable);
    }
  }

  private void generateOperations(SimulatedTransaction transaction, int stream) {
    SimulatedKey retiredKey = keyTable.pollRetiredKey();
    if (retiredKey != null) {
      boolean isRead = !drawBoolean(1 - options.finalReads().retirementFraction());
      if (isRead) {
        transaction.addRead(retiredKey);
      }
      keyTable.releaseKey(retiredKey);
      if (isRead) {
        return;
      }
    }
    FixedShape workload = options.workload();
    int operationCount =
        random.nextInt(workload.minOperationCount(), workload.maxOperationCount() + 1);
    for (int count = 0; count < operationCount; count++) {
      int slot = keyTable.chooseSlot(transactionIndex);
      SimulatedKey key = keyTable.getKey(slot);
      if (drawBoolean(workload.readFraction())) {
        transaction.addRead(key);
      } else {
        transaction.addAppend(key, keyTable.allocateElement(slot, stream));
      }
    }
  }

  /** Timeouts occur in one burst at the start of each period. */
  private boolean drawTimeout() {
    return (transactionIndex % burstPeriod) * BURST_TIMEOUT_PROBABILITY
            < options.timeoutFraction() * burstPeriod
        && drawBoolean(BURST_TIMEOUT_PROBABILITY);
  }

  private boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private final class Worker {
    private final int index;
    private final int stream;
    private SimulatedTransaction transaction = new SimulatedTransaction(options);
    private Phase phase = Phase.SNAPSHOT;
    private Outcome outcome = Outcome.OK;
    private long processGeneration = transactionIndex + 1;
    private long startMicros;
    private boolean isDelayed;

    Worker(int index) {
      this.index = index;
      stream = options.getProcessIds().getStream(index);
    }

    void invokeTransaction() {
      if (transactionIndex == epochEndIndex) {
        return;
      }
      runDueWork();
      generateOperations(transaction, stream);
      outcome = drawTimeout() ? Outcome.INDETERMINATE : Outcome.OK;
      isDelayed = outcome == Outcome.INDETERMINATE && drawBoolean(options.lateCommits().fraction());
      startMicros = events.getTimeMicros() + 1 + random.nextInt(4);
      transactionIndex++;
      if (isDelayed
          || (outcome == Outcome.INDETERMINATE && drawBoolean(LOST_REQUEST_PROBABILITY))) {
        schedulePhase(Phase.COMPLETION, TIMEOUT_MICROS);
      } else {
        schedulePhase(Phase.SNAPSHOT, Latencies.drawMicros(random, MEAN_NETWORK_MICROS));
      }
    }

    void handleEvent() {
      switch (phase) {
        case SNAPSHOT -> takeSnapshot();
        case COMMIT -> commitTransaction();
        case COMPLETION -> completeTransaction();
      }
    }

    private void takeSnapshot() {
      if (drawBoolean(options.staleSnapshots().fraction())) {
        transaction.takeSnapshotAt(transactionIndex - options.staleSnapshots().distance());
      } else {
        transaction.takeCurrentSnapshot(random);
      }
      schedulePhase(Phase.COMMIT, Latencies.drawMicros(random, MEAN_EXECUTION_MICROS));
    }

    private void commitTransaction() {
      if (!transaction.tryCommit(transactionIndex) && outcome == Outcome.OK) {
        outcome = Outcome.FAIL;
      }
      schedulePhase(
          Phase.COMPLETION,
          outcome == Outcome.INDETERMINATE
              ? TIMEOUT_MICROS
              : Latencies.drawMicros(random, MEAN_NETWORK_MICROS));
    }

    private void completeTransaction() {
      long process = options.getProcessIds().getWorkerId(index, processGeneration);
      // The jitter keeps the resolution of the event queue from making stamps compress
      // unrealistically.
      long endMicros = events.getTimeMicros() - random.nextInt(8);
      transaction.writeOperations(
          output.beginRow(outcome, process, startMicros, endMicros), outcome == Outcome.OK);
      if (outcome == Outcome.INDETERMINATE) {
        processGeneration++;
      }
      if (isDelayed) {
        delayedRequests.add(
            new DelayedRequest(transactionIndex + options.lateCommits().distance(), transaction));
        transaction = new SimulatedTransaction(options);
      } else {
        transaction.clearOperations(keyTable);
      }
      invokeTransaction();
    }

    private void schedulePhase(Phase nextPhase, long delayMicros) {
      phase = nextPhase;
      events.scheduleEvent(index, delayMicros);
    }
  }
}
