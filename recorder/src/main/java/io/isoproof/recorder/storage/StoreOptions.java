package io.isoproof.recorder.storage;

import io.isoproof.history.storage.Membership;

/**
 * The identity and limits of a {@link RecorderStore}.
 *
 * @param maxBytes limit on the total size of logs and segments
 * @param logBytes size at which a log is closed and compacted into one segment
 * @param compactionParallelism the number of logs that may be compacted at once
 */
public record StoreOptions(
    String runId, Membership membership, long maxBytes, int logBytes, int compactionParallelism) {
  public static final int DEFAULT_LOG_BYTES = 6 << 20;
}
