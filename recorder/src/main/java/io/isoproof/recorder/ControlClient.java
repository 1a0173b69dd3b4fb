package io.isoproof.recorder;

import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A coordinator's access to the recorders. Thread-safe. Futures complete on the client's network
 * thread and fail with {@link RecordingException}.
 */
public interface ControlClient extends AutoCloseable {
  /**
   * The result of {@link #acquireEpoch}.
   *
   * @param epoch at least 1, and held by no other coordinator
   * @param records every recorded control record of earlier epochs, in epoch and append order
   * @param workerStreamsClosed true if an earlier coordinator began to seal the run
   */
  record Takeover(int epoch, List<String> records, boolean workerStreamsClosed) {}

  /**
   * Fences all earlier coordinators on a majority with a new epoch, reads their control streams,
   * and opens this client's own.
   */
  CompletableFuture<Takeover> acquireEpoch(Duration timeout);

  /**
   * Appends a JSON control record after {@link #acquireEpoch}; completes once a majority has it.
   * After a timeout the record stays queued, in order, and may still be recorded.
   */
  CompletableFuture<Void> appendRecord(String json, Duration timeout);

  /**
   * Waits for this client's records, closes all streams on a majority, brings a majority up to the
   * longest copy of each, and stores the seal. A later epoch may append records and seal again.
   *
   * @return the number of batches in each stream, by stream ID
   */
  CompletableFuture<Map<Integer, Long>> sealRun(Duration timeout);

  /**
   * Uses and announces the greater locations of {@code placement} from now on, and returns them
   * merged with those learned from the recorders. Needs no epoch and no answer.
   */
  CompletableFuture<RecorderPlacement> mergePlacement(RecorderPlacement placement);

  /**
   * Sends the new {@code location} of recorder {@code index} once to the others that are connected.
   * This client adopts it only from a recorder's reply, so a proposal that reaches none has no
   * effect. Returns the placement after a short wait; {@link #mergePlacement} has later replies.
   */
  CompletableFuture<RecorderPlacement> proposeLocation(int index, RecorderLocation location);

  /**
   * Tells the recorders, now and with each later {@link #getStatuses}, that the workload has ended.
   * Their acknowledgements pass that on, so it reaches every writer that can still record.
   */
  void announceWorkloadEnd();

  /**
   * Begins to close these worker streams on a majority, and to decide their final lengths, which
   * cover every recorded batch. Retries without limit. Requires an epoch.
   */
  void closeWorkerStreams(Set<Integer> streamIds);

  /** Returns each recorder's status, by index. Needs no epoch, and does not fail on timeout. */
  CompletableFuture<List<RecorderStatus>> getStatuses(Duration timeout);

  /**
   * Returns bounds that cover every batch recorded before this call. It waits for the final lengths
   * of closed streams, so no seal has more of those than the bounds. Needs no epoch.
   */
  CompletableFuture<WorkerStreams> getWorkerStreams(Duration timeout);

  /**
   * Returns whether a majority of the recorders, not counting {@code excludedIndex}, each hold
   * {@code workerLengths} and every control record that this client has read or recorded. They need
   * not be active. Requires an epoch, and does not fail on timeout.
   */
  CompletableFuture<Boolean> verifyCopies(
      int excludedIndex, Map<Integer, Long> workerLengths, Duration timeout);

  @Override
  void close();
}
