package io.isoproof.benchmarks.generator;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.batch.Request;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.generator.KeyLayout;
import io.isoproof.workload.generator.RetiredKeys;
import io.isoproof.workload.generator.Rotation;
import io.isoproof.workload.generator.TransactionGenerator;
import io.isoproof.workload.generator.WorkerRoles;
import io.isoproof.workload.shape.LongShape;
import io.isoproof.workload.shape.TransactionMix;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A discrete-event simulation of a whole run: the workload's own shapes, roles and retirement reads
 * on several clusters, recorded with lookahead. Each cluster has an outage at regular intervals.
 * Unlike {@link Simulation}, it runs on one thread, which owns it.
 */
public final class RunSimulation {
  private static final int LOOKAHEAD = 2;
  private static final int RETIREMENT_READ_PERIOD = 8;

  /** The delay of a retirement read, in invocations of each worker. */
  private static final int RETIREMENT_READ_DELAY = 8;

  private static final int MAX_MEAN_LATENCY_MICROS = 20_000;
  private static final long OUTAGE_INTERVAL_MICROS = 30_000_000;
  private static final long OUTAGE_MICROS = 500_000;

  private final RunOptions options;
  private final WorkloadOptions workload;
  private final SimulatedRecorder recorder;
  private final SplittableRandom random;
  private final Rotation rotation;
  private final TimerWheel events;
  private final WorkerRoles roles;
  private final List<KeyLayout> layouts;
  private final List<SnapshotStore> stores;
  private final List<TransactionGenerator> generators;
  private final long[] invocationCounts;

  /** What the last acknowledgements have told the workers. */
  private InvocationCounts recordedCounts = InvocationCounts.ZERO;

  private long transactionCount;
  private int requestedLostUpdateCount;

  /**
   * What a coordinator knows at the end of the workload.
   *
   * @param lostUpdateCount those that occurred
   */
  public record Result(InvocationCounts counts, int lostUpdateCount) {}

  private record Invocation(long number, List<MicroOperation> operations, boolean isRetirement) {}

  private RunSimulation(RunOptions options, Path runDirectory) throws IOException {
    this.options = options;
    workload = options.workload().options();
    recorder = new SimulatedRecorder(options, runDirectory);
    random = new SplittableRandom(options.seed());
    rotation = new Rotation(workload, options.seed());
    events = new TimerWheel(options.workload().workerCount());
    int clusterCount = options.clusterCount();
    roles = WorkerRoles.divideWorkers(workload, options.workload().workerCount() / clusterCount);
    layouts = IntStream.range(0, clusterCount).mapToObj(options::createLayout).toList();
    stores = Stream.generate(SnapshotStore::new).limit(clusterCount).toList();
    generators =
        IntStream.range(0, options.workload().processCount())
            .mapToObj(
                stream -> new TransactionGenerator(layouts.get(stream % clusterCount), stream))
            .toList();
    invocationCounts = new long[layouts.getFirst().countKeySpaces()];
  }

  /** Writes the history as a sealed run directory. */
  public static Result generateRun(RunOptions options, Path runDirectory) throws IOException {
    return new RunSimulation(options, runDirectory).simulateRun();
  }

  private Result simulateRun() {
    List<Worker> workers =
        IntStream.range(0, options.workload().workerCount()).mapToObj(Worker::new).toList();
    while (!events.isEmpty()) {
      Worker worker = workers.get(events.removeNextEvent());
      if (recorder.sendDueBatches(events.getTimeMicros())) {
        updateRecordedCounts();
        requestDueLostUpdate();
      }
      worker.handleEvent();
    }
    updateRecordedCounts();
    new RunSweep(options, recorder, stores, events.getTimeMicros()).sweepKeys(recordedCounts);
    recorder.sealHistory();
    return new Result(
        recordedCounts, requestedLostUpdateCount - stores.getFirst().getPendingLostUpdateCount());
  }

  private void updateRecordedCounts() {
    recordedCounts = new InvocationCounts(0, LongArrayList.wrap(invocationCounts));
  }

  private void requestDueLostUpdate() {
    if (requestedLostUpdateCount < options.lostUpdateCount()
        && transactionCount * (options.lostUpdateCount() + 1)
            > options.transactionCount() * (requestedLostUpdateCount + 1)) {
      requestedLostUpdateCount++;
      stores.getFirst().requestLostUpdate();
    }
  }

  private final class Worker {
    private final int index;
    private final int clusterIndex;
    private final String node;
    private final WorkerRoles.Role role;
    private final double intervalMicros;
    private final List<RetiredKeys> retiredKeys;
    private final Queue<Invocation> invocations = new ArrayDeque<>();
    private final SnapshotStore.Snapshot snapshot = new SnapshotStore.Snapshot();
    private long processGeneration = 1;
    private int countSinceRetirementRead;
    private boolean isRunning;
    private boolean timesOut;
    private long startMicros;
    private long dueMicros;

    Worker(int index) {
      this.index = index;
      clusterIndex = index % options.clusterCount();
      int indexInCluster = index / options.clusterCount();
      node = "n" + (clusterIndex * options.nodeCount() + indexInCluster % options.nodeCount() + 1);
      role = roles.findRole(indexInCluster);
      int workerCount = options.workload().workerCount();
      intervalMicros =
          1e6 / roles.computeRate(role.kind(), options.workload().rate() / workerCount);
      long delay = (long) RETIREMENT_READ_DELAY * role.kindCount() * options.clusterCount();
      retiredKeys =
          IntStream.range(0, invocationCounts.length)
              .mapToObj(layouts.get(clusterIndex)::getKeySpace)
              .map(
                  keySpace ->
                      new RetiredKeys(
                          keySpace,
                          isPausing() ? keySpace.getSlotCount() : role.kindIndex(),
                          role.kindCount(),
                          delay,
                          0))
              .toList();
      scheduleEvent((long) (intervalMicros * random.nextDouble()));
    }

    void handleEvent() {
      if (events.getTimeMicros() + TimerWheel.TICK_MICROS <= dueMicros) {
        scheduleEvent(dueMicros); // The delay exceeded one revolution.
      } else if (isRunning) {
        completeTransaction();
      } else if (transactionCount < options.transactionCount()) {
        startTransaction();
      } else {
        invocations.forEach(unused -> recorder.addCancellation(getProcess(), unused.number()));
      }
    }

    private void startTransaction() {
      transactionCount++;
      startMicros = events.getTimeMicros();
      while (invocations.size() <= (isPausing() ? 0 : LOOKAHEAD)) {
        addInvocation();
      }
      List<MicroOperation> operations = invocations.element().operations();
      stores.get(clusterIndex).takeSnapshot(operations, snapshot);
      long outageOffset = OUTAGE_INTERVAL_MICROS * clusterIndex / options.clusterCount();
      timesOut =
          (startMicros + outageOffset) % OUTAGE_INTERVAL_MICROS
              > OUTAGE_INTERVAL_MICROS - OUTAGE_MICROS;
      long latencyMicros =
          timesOut
              ? OUTAGE_MICROS
              : Latencies.drawMicros(
                  random, (int) Math.min(intervalMicros / 2, MAX_MEAN_LATENCY_MICROS));
      if (operations.size() > 1 && operations.get(1) instanceof MicroOperation.Read read) {
        latencyMicros += read.getPause().toNanos() / 1_000;
      }
      isRunning = true;
      scheduleEvent(startMicros + latencyMicros);
    }

    private void completeTransaction() {
      Invocation invocation = invocations.remove();
      List<MicroOperation> operations = invocation.operations();
      SnapshotStore store = stores.get(clusterIndex);
      boolean hasCommitted =
          (!timesOut || random.nextBoolean()) && store.tryCommit(operations, snapshot, !timesOut);
      Outcome outcome = timesOut ? Outcome.INDETERMINATE : hasCommitted ? Outcome.OK : Outcome.FAIL;
      Request request = recorder.prepareRequest(operations, SweepKind.NONE);
      if (outcome == Outcome.OK) {
        store.addResults(operations, snapshot, request);
      }
      recorder.addCompletion(
          getProcess(), invocation.number(), outcome, startMicros, events.getTimeMicros(), node);
      processGeneration += timesOut ? 1 : 0;
      scheduleRereads(invocation, outcome);
      isRunning = false;
      scheduleEvent(startMicros + (long) (intervalMicros * random.nextDouble(0.5, 1.5)));
    }

    private void scheduleRereads(Invocation invocation, Outcome outcome) {
      int keySpaceIndex = KeyRanges.findKeySpace(invocation.operations().getFirst().key());
      for (MicroOperation operation : invocation.operations()) {
        if (invocation.isRetirement()
            ? outcome != Outcome.OK
            : outcome != Outcome.FAIL && operation instanceof MicroOperation.Append) {
          retiredKeys
              .get(keySpaceIndex)
              .repeatIfDue(operation.key(), recordedCounts.getTotal(keySpaceIndex));
        }
      }
    }

    private void addInvocation() {
      TransactionMix mix =
          role.kind() == WorkerRoles.Kind.ROTATING
              ? rotation.findTurn(startMicros / 1_000).mix()
              : new LongShape()
                  .drawMix(random, workload.listShapesByKeySpace().indexOf(new LongShape()));
      LongList keys =
          ++countSinceRetirementRead < RETIREMENT_READ_PERIOD
              ? LongList.of()
              : retiredKeys
                  .get(mix.keySpaceIndex())
                  .pollKeys(recordedCounts.getTotal(mix.keySpaceIndex()));
      TransactionGenerator generator = generators.get(index % generators.size());
      List<MicroOperation> operations;
      if (!keys.isEmpty()) {
        countSinceRetirementRead = 0;
        operations = TransactionGenerator.createReads(keys);
      } else if (isPausing()) {
        operations =
            generator.generatePausingOperations(
                random, mix, role.shapeWorkerIndex(), recordedCounts, LongShape.MAX_PAUSE);
      } else {
        operations =
            generator.generateOperations(random, mix, role.shapeWorkerIndex(), recordedCounts);
      }
      invocationCounts[mix.keySpaceIndex()]++;
      var _ = recorder.prepareRequest(operations, SweepKind.NONE);
      invocations.add(
          new Invocation(recorder.addInvocation(getProcess()), operations, !keys.isEmpty()));
    }

    private boolean isPausing() {
      return role.kind() == WorkerRoles.Kind.PAUSING;
    }

    private long getProcess() {
      return options.getProcessIds().getWorkerId(index, processGeneration);
    }

    private void scheduleEvent(long timeMicros) {
      dueMicros = timeMicros;
      events.scheduleEvent(index, timeMicros - events.getTimeMicros());
    }
  }
}
