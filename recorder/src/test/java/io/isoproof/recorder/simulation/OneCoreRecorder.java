package io.isoproof.recorder.simulation;

import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.replica.Replica;
import io.isoproof.recorder.storage.RecorderStore;
import io.isoproof.recorder.storage.StoreOptions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * The real {@link Replica} and {@link RecorderStore} on a machine with one core and a link of 140
 * MB/s. Each batch is charged as 50 kB, and as 9 kB in a segment. Background tasks get a tenth of
 * the core, and whatever the protocol leaves.
 */
final class OneCoreRecorder {
  static final int BATCHES_PER_LOG = 120;

  private static final long SLICE_MICROS = 1000;
  private static final long LINK_MICROS_PER_BATCH = 360;
  private static final long CPU_MICROS_PER_MESSAGE = 50;
  private static final long CPU_MICROS_PER_TRANSFERRED_BATCH = 400;
  private static final long CPU_MICROS_PER_COMPACTED_BATCH = 1500;
  private static final long CPU_MICROS_PER_OTHER_TASK = 5000;
  private static final double SEGMENT_SIZE_RATIO = 0.18;

  private static final class BackgroundTask {
    long remainingMicros;
    Runnable completion;
  }

  private final Scheduler scheduler;
  private final SimulatedDisk disk;
  private final Replica replica;
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final Queue<BackgroundTask> tasks = new ArrayDeque<>();
  private long linkIdleMicros;
  private long foregroundDebtMicros;
  private long receivedBatchCount;
  private long sliceCpuMicros = SLICE_MICROS;
  private boolean destroyed;

  OneCoreRecorder(int index, List<Endpoint> peers, int logBytes, Scheduler scheduler) {
    this.scheduler = scheduler;
    disk = new SimulatedDisk(scheduler, /* syncsLate= */ false);
    StoreOptions options =
        new StoreOptions(
            "simulation", new Membership(index, peers.size()), Long.MAX_VALUE, logBytes, 1);
    replica =
        new Replica(
            index,
            0,
            peers,
            new RecorderStore(disk, options, this::executeInBackground),
            new SimulatedWatermark(),
            new Environment(scheduler::getNanos, scheduler::getNanos, scheduler.random.split()));
    scheduler.scheduleRepeatedly(SLICE_MICROS, this::runSlice);
    scheduler.scheduleRepeatedly(20_000, () -> events.add(replica::onTick));
  }

  Replica getReplica() {
    return replica;
  }

  /** Returns the number of batches received outside segments, repetitions included. */
  long getReceivedBatchCount() {
    return receivedBatchCount;
  }

  long countLogs() {
    return disk.listFiles().stream().filter(name -> name.endsWith(RunLayout.LOG_SUFFIX)).count();
  }

  void setSpeed(double factor) {
    sliceCpuMicros = (long) (factor * SLICE_MICROS);
  }

  void destroy() {
    destroyed = true;
  }

  /** Charges this machine's core for sending or receiving {@code message}. */
  void chargeTransfer(Message message) {
    foregroundDebtMicros +=
        CPU_MICROS_PER_MESSAGE + (long) (CPU_MICROS_PER_TRANSFERRED_BATCH * measureSize(message));
  }

  void receive(Message message, Endpoint sender) {
    long nowMicros = scheduler.getNanos() / 1000;
    linkIdleMicros =
        Math.max(linkIdleMicros, nowMicros) + (long) (LINK_MICROS_PER_BATCH * measureSize(message));
    Runnable event =
        () -> {
          chargeTransfer(message);
          receivedBatchCount += countBatches(message);
          replica.onMessage(message, sender);
        };
    scheduler.scheduleAfter(linkIdleMicros - nowMicros, () -> events.add(event));
  }

  private static int countBatches(Message message) {
    return switch (message) {
      case Message.Append append -> append.batches().size();
      case Message.FetchReply reply -> reply.batches().size();
      default -> 0;
    };
  }

  /** Returns the size of {@code message} as a multiple of a batch's. */
  private static double measureSize(Message message) {
    if (message instanceof Message.FetchReply reply && reply.segment().length > 0) {
      return SEGMENT_SIZE_RATIO
          * Segments.readRanges(reply.segment()).stream()
              .mapToLong(range -> range.to() - range.from())
              .sum();
    }
    return countBatches(message);
  }

  private void runSlice() {
    if (destroyed) {
      events.clear();
      return;
    }
    long budgetMicros = tasks.isEmpty() ? sliceCpuMicros : sliceCpuMicros * 9 / 10;
    if (foregroundDebtMicros < budgetMicros && !events.isEmpty()) {
      while (foregroundDebtMicros < budgetMicros && !events.isEmpty()) {
        events.remove().run();
      }
      replica.flush();
    }
    long usedMicros = Math.min(foregroundDebtMicros, budgetMicros);
    foregroundDebtMicros -= usedMicros;
    BackgroundTask task = tasks.poll();
    if (task != null) {
      task.remainingMicros -= sliceCpuMicros - usedMicros;
      if (task.remainingMicros > 0) {
        tasks.add(task);
      } else {
        events.add(task.completion);
      }
    }
  }

  private void executeInBackground(Supplier<Runnable> body) {
    long logCount = countLogs();
    BackgroundTask task = new BackgroundTask();
    task.completion = body.get();
    task.remainingMicros =
        countLogs() < logCount
            ? BATCHES_PER_LOG * CPU_MICROS_PER_COMPACTED_BATCH
            : CPU_MICROS_PER_OTHER_TASK;
    tasks.add(task);
  }
}
