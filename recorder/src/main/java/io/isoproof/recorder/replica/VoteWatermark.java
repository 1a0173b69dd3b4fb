package io.isoproof.recorder.replica;

import java.util.Optional;

/**
 * How much a recorder's disk held at its latest vote. It outlives the process but not the kernel,
 * and no restored disk brings back an earlier value, so it is either absent or current. Owned by
 * the replica's thread.
 */
public interface VoteWatermark {
  /** The recorder's own incarnation, and the number of batches in all streams. */
  record Value(long incarnation, long batchCount) {
    /** Returns whether this state of a directory is not older than {@code other}. */
    boolean covers(Value other) {
      return incarnation >= other.incarnation && batchCount >= other.batchCount;
    }
  }

  Optional<Value> readValue();

  /** Stores {@code value}, or else deletes the previous one. */
  void writeValue(Value value);

  void deleteValue();
}
