package io.isoproof.coordinator.run;

import static java.util.Objects.requireNonNull;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.FencedException;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.protocol.StreamIds;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ControlRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;

/**
 * This coordinator's control stream. No caller has to wait for a write. Owned by the event loop.
 */
public final class ControlLog {
  /** A record stays queued for the whole run; the waits that depend on it have the deadlines. */
  private static final Duration APPEND_TIMEOUT = Duration.ofDays(1);

  private static final long STALL_TIMEOUT_MILLIS = 1_000;

  /** The records between two checkpoints. A takeover repeats the faults of up to twice as many. */
  private static final int CHECKPOINT_RECORD_COUNT = 1_000;

  private record PendingRecord(ControlRecord record, long appendMillis) {}

  private final EventLoop loop;
  private final ControlClient client;
  private final SortedMap<Long, PendingRecord> unacknowledgedRecords = new TreeMap<>();
  private long progressMillis;
  private long lastLatencyMillis;
  private long recordCount;
  private long checkpointIndex;
  private int requestCount;
  private int epoch;
  private boolean closed;
  private boolean sealed;
  private boolean workerStreamsClosed;

  public ControlLog(EventLoop loop, ControlClient client) {
    this.loop = loop;
    this.client = client;
  }

  /** Fences all earlier coordinators, and returns what they recorded. */
  public ControlClient.Takeover acquireEpoch(Duration timeout) throws ExecutionException {
    ControlClient.Takeover takeover = awaitResult(client.acquireEpoch(timeout), timeout);
    epoch = takeover.epoch();
    workerStreamsClosed = takeover.workerStreamsClosed();
    return takeover;
  }

  /** Returns 0 unless {@link #acquireEpoch} has succeeded. */
  public int getEpoch() {
    return epoch;
  }

  /** Returns whether this coordinator has an epoch, and no predecessor began the seal. */
  public boolean canWorkersRecord() {
    return epoch > 0 && !workerStreamsClosed;
  }

  /** Returns whether this coordinator has an epoch, and no coordinator has begun the seal. */
  boolean isBeforeSeal() {
    return canWorkersRecord() && !closed;
  }

  /** Returns an ID that no coordinator of this run has used. */
  public long allocateRequestId() {
    return (long) epoch << Integer.SIZE | requestCount++;
  }

  public void appendRecord(ControlRecord record) {
    appendRecord(record, () -> {});
  }

  /**
   * Appends {@code record}, and runs {@code onDurable} if a majority acknowledges it. Does nothing
   * before the epoch is acquired or after the seal has begun.
   */
  public void appendRecord(ControlRecord record, Runnable onDurable) {
    if (epoch == 0 || closed) {
      return;
    }
    if (unacknowledgedRecords.isEmpty()) {
      progressMillis = loop.getClockMillis();
    }
    long index = recordCount++;
    PendingRecord pending = new PendingRecord(record, loop.getClockMillis());
    unacknowledgedRecords.put(index, pending);

    loop.handleCompletion(
        client.appendRecord(record.encodeJson(), APPEND_TIMEOUT),
        _ -> {
          unacknowledgedRecords.remove(index);
          progressMillis = loop.getClockMillis();
          lastLatencyMillis = progressMillis - pending.appendMillis();
          onDurable.run();
        },
        ControlLog::throwIfFenced);
    if (recordCount - checkpointIndex >= CHECKPOINT_RECORD_COUNT
        && !unacknowledgedRecords.containsKey(checkpointIndex)) {
      checkpointIndex = recordCount;
      appendRecord(new ControlRecord.Checkpoint(loop.getWallTimeMillis()));
    }
  }

  /** Returns {@code lengths} and the length of this stream, which has a batch for each record. */
  public Map<Integer, Long> addOwnLength(Map<Integer, Long> lengths) {
    Map<Integer, Long> allLengths = new TreeMap<>(lengths);
    allLengths.put(StreamIds.getControlStream(epoch), recordCount);
    return allLengths;
  }

  /** Returns a condition that holds once a majority has acknowledged every record so far. */
  public BooleanSupplier createDurabilityCondition() {
    long endIndex = recordCount;
    return () -> unacknowledgedRecords.headMap(endIndex).isEmpty();
  }

  /** Returns how long the last acknowledgement took, or how long the next has taken if longer. */
  public long measureLatencyMillis() {
    return unacknowledgedRecords.isEmpty()
        ? lastLatencyMillis
        : Math.max(
            lastLatencyMillis,
            loop.getClockMillis() - unacknowledgedRecords.firstEntry().getValue().appendMillis());
  }

  /** Returns whether the recorders have stopped acknowledging this stream. */
  public boolean isStalled() {
    return !unacknowledgedRecords.isEmpty()
        && loop.getClockMillis() - progressMillis > STALL_TIMEOUT_MILLIS;
  }

  /**
   * Returns the records that the history may lack, for the results to include them anyway. A
   * finished sweep is left out, so that a run passes only if its stored history would.
   */
  public List<ControlRecord> listUnacknowledgedRecords() {
    return unacknowledgedRecords.values().stream()
        .map(PendingRecord::record)
        .filter(record -> !(record instanceof ClusterSwept end && end.failure() == null))
        .toList();
  }

  /** Returns the number of batches in each stream. */
  public Map<Integer, Long> sealRun(Duration timeout) throws ExecutionException {
    closed = true;
    Map<Integer, Long> lengths = awaitResult(client.sealRun(timeout), timeout);
    sealed = true;
    return lengths;
  }

  /** Returns whether {@link #sealRun} has succeeded. */
  public boolean isSealed() {
    return sealed;
  }

  private <T> T awaitResult(CompletableFuture<T> future, Duration timeout)
      throws ExecutionException {
    try {
      return loop.awaitResult(future, timeout);
    } catch (ExecutionException e) {
      throwIfFenced(requireNonNull(e.getCause()));
      throw e;
    }
  }

  private static void throwIfFenced(Throwable error) {
    if (error instanceof RecordingException failure
        && failure.getReason() == RecordingException.Reason.FENCED) {
      throw new FencedException(error);
    }
  }
}
