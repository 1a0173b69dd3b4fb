package io.isoproof.recorder.replica;

import java.util.Optional;

/**
 * How much a recorder's disk held at its latest vote. It outlives the process but not the kernel,
 * and no restored disk brings back an earlier value, so it is either absent or current. Owned by
 * the replica's thread.
 */
public interface VoteWatermark {
  /** The recorder's own incarnation, and the number of batches in all streams. */
  record Value(long incarnation, long batchCount) {}

  Optional<Value> readValue();

  /** Stores {@code value}, or else deletes the previous one. */
  void writeValue(Value value);

  void deleteValue();

  /** Returns whether the state of {@code storage} is complete, and not older than the watermark. */
  default boolean confirmsCompleteDisk(int index, Storage storage) {
    DurableState state = storage.getState();
    return state.complete()
        && readValue().stream()
            .allMatch(
                value ->
                    state.group().vector().getIncarnation(index) >= value.incarnation()
                        && storage.getBatchCount() >= value.batchCount());
  }
}
