package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.recorder.RecorderStatus;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tells one recorder's lasting lack of disk space from a temporary one, which another program may
 * cause. Owned by the event loop.
 */
final class LowDiskSpace {
  /** Under low space, the workload may store 1 byte for this many that remain for the sweep. */
  private static final int RESERVE_RATIO = 8;

  private final long maxBytes;
  private final long timeoutMillis;
  private long usedBytesBeforeShortage;
  private @Nullable Long fullSinceMillis;
  private boolean low;
  private boolean lowAtLastAnswer;
  private boolean endsWorkload;
  private boolean endsRecording;
  private boolean atSizeLimit;

  /**
   * Creates the state of a recorder with enough space.
   *
   * @param maxBytes the test's limit for the recorder's directory, at which waiting cannot help
   * @param timeout how long the disk may be full
   */
  LowDiskSpace(long maxBytes, Duration timeout) {
    this.maxBytes = maxBytes;
    timeoutMillis = timeout.toMillis();
  }

  void addStatus(RecorderStatus status, long nowMillis) {
    if (!low) {
      usedBytesBeforeShortage = status.usedBytes();
    }
    low = status.lowSpace();
    lowAtLastAnswer = RecorderSupervisor.isReachable(status) ? low : lowAtLastAnswer;
    fullSinceMillis = status.full() ? requireNonNullElse(fullSinceMillis, nowMillis) : null;
    atSizeLimit = low && status.usedBytes() >= maxBytes - maxBytes / 4;
    endsWorkload =
        atSizeLimit
            || (low
                && !status.full()
                && (status.usedBytes() - usedBytesBeforeShortage) * RESERVE_RATIO
                    > status.freeBytes());
    endsRecording =
        fullSinceMillis != null && (atSizeLimit || nowMillis - fullSinceMillis > timeoutMillis);
  }

  /** Returns whether the final sweep needs the remaining space. */
  boolean endsWorkload() {
    return endsWorkload;
  }

  /** A full disk ends no workload by itself, but cannot stand in for one that does. */
  boolean hasSpaceForWorkload() {
    return !endsWorkload && fullSinceMillis == null;
  }

  /** Returns whether the recorder refuses workers, and cannot be expected to accept them again. */
  boolean endsRecording() {
    return endsRecording;
  }

  /** A recorder exits when a write fails, so this may be why it no longer answers. */
  boolean wasLowAtLastAnswer() {
    return lowAtLastAnswer;
  }

  boolean isAtSizeLimit() {
    return atSizeLimit;
  }
}
