package io.isoproof.benchmarks.generator;

import io.isoproof.history.Outcome;
import io.isoproof.workload.WorkloadOptions;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * A discrete-event simulation of closed-loop workers and a database. A transaction's invocation,
 * snapshot, commit and completion are separate events, so their orders differ as in a real run. One
 * thread runs the whole simulation, so the history has no boundary that no dependency crosses.
 */
final class Simulation {
  // The mean latency is about 8 ms, which gives 50,000 transactions a second with 400 workers.
  private static final int MEAN_NETWORK_MICROS = 750;
  private static final int MEAN_EXECUTION_MICROS = 6_200;

  private static final int TIMEOUT_MICROS = 100_000;
  private static final int MAX_BURST_PERIOD = 200_000;
  private static final double BURST_TIMEOUT_PROBABILITY = 0.5;
  private static final double LOST_REQUEST_PROBABILITY = 0.5;

  private final GeneratorOptions options;
  private final SplittableRandom random;
  private final KeyArchive archive;
  private final KeyTable keyTable;
  private final BlockPipeline pipeline;
  private final TimerWheel events;
  private final long burstPeriod;
  private final Queue<DelayedRequest> delayedRequests = new ArrayDeque<>();
  private final Queue<PlantedAnomaly> anomalies =
      new PriorityQueue<>(Comparator.comparingLong(PlantedAnomaly::getNextIndex));
  private long transactionIndex;

  private enum Phase {
    SNAPSHOT,
    COMMIT,
    COMPLETION
  }

  private record DelayedRequest(long dueIndex, SimulatedTransaction transaction) {}

  Simulation(GeneratorOptions options, KeyArchive archive, BlockPipeline pipeline) {
    this.options = options;
    this.archive = archive;
    this.pipeline = pipeline;
    random = new SplittableRandom(options.seed());
    keyTable = new KeyTable(options, random, archive);
    events = new TimerWheel(options.workerCount());
    burstPeriod = Math.clamp(options.transactionCount() / 5, 1, MAX_BURST_PERIOD);
    for (int ordinal = 0; ordinal < options.planting().types().size(); ordinal++) {
      anomalies.add(new PlantedAnomaly(ordinal, options, keyTable));
    }
  }

  /** Runs every transaction, archives every key, and returns the simulated time at the end. */
  long runWorkload() {
    Worker[] workers = new Worker[options.workerCount()];
    for (int index = 0; index < workers.length; index++) {
      workers[index] = new Worker(index);
      workers[index].invokeTransaction();
    }
    while (!events.isEmpty()) {
      workers[events.removeNextEvent()].handleEvent();
    }
    delayedRequests.forEach(request -> request.transaction().clearOperations(keyTable));
    keyTable.releaseAllKeys();
    anomalies.forEach(anomaly -> anomaly.archiveKeys(archive));
    return events.getTimeMicros();
  }

  private void runDueWork() {
    while (!anomalies.isEmpty() && anomalies.element().getNextIndex() <= transactionIndex) {
      PlantedAnomaly anomaly = anomalies.remove();
      anomaly.writeNextStep(pipeline, events.getTimeMicros());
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
      transaction.addRead(retiredKey);
      keyTable.releaseKey(retiredKey);
      return;
    }
    WorkloadOptions workload = options.workload();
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
    private int processGeneration = 1;
    private long startMicros;
    private boolean isDelayed;

    Worker(int index) {
      this.index = index;
      stream = options.getProcessIds().getStream(index);
    }

    void invokeTransaction() {
      if (transactionIndex == options.transactionCount()) {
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
          pipeline.beginRow(outcome, process, false, startMicros, endMicros),
          outcome == Outcome.OK);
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
