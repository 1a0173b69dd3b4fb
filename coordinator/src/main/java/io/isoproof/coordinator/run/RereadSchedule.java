package io.isoproof.coordinator.run;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.List;

/**
 * Decides when the passes of rereads run and end, from the keys that each one finds incomplete.
 * They end only when reads that began a whole timeout after the last change found nothing new, so a
 * slow checker or a slow pass never shortens the database's time to catch up. Owned by the event
 * loop.
 */
final class RereadSchedule {
  private static final long MIN_DELAY_MILLIS = 250;

  /** Limits how fast the rereads of many lost keys grow the history. */
  private static final long KEYS_PER_DELAY_MILLISECOND = 10;

  /** What a pass shows. */
  enum Progress {
    /** No key is incomplete. */
    COMPLETE,
    /** Another pass is needed. */
    PENDING,
    /** The incomplete keys stayed the same for the timeout. */
    STALLED,
    /** They were still changing after the overall timeout. */
    OVERDUE
  }

  private final long stallTimeoutMillis;
  private final long overallTimeoutMillis;
  private KeyDigest previousKeys = KeyDigest.EMPTY;
  private long previousStartMillis;
  private long stallDeadlineMillis;
  private long overallDeadlineMillis = Long.MAX_VALUE;

  /** The size and an order-independent hash of a set of keys. */
  record KeyDigest(long keyCount, long hash) {
    static final KeyDigest EMPTY = new KeyDigest(0, 0);

    KeyDigest addKeys(List<Long> keys) {
      return new KeyDigest(
          keyCount + keys.size(), hash + keys.stream().mapToLong(HashCommon::murmurHash3).sum());
    }
  }

  RereadSchedule(Duration stallTimeout, Duration overallTimeout) {
    stallTimeoutMillis = stallTimeout.toMillis();
    overallTimeoutMillis = overallTimeout.toMillis();
  }

  /**
   * Notes a pass that listed and then reread {@code keys}. They show what the previous pass read.
   */
  Progress recordPass(KeyDigest keys, long startMillis, long endMillis) {
    if (keys.keyCount() == 0) {
      return Progress.COMPLETE;
    }
    if (!keys.equals(previousKeys)) {
      if (startMillis > overallDeadlineMillis) {
        return Progress.OVERDUE;
      }
      stallDeadlineMillis = endMillis + stallTimeoutMillis;
      overallDeadlineMillis = Math.min(overallDeadlineMillis, endMillis + overallTimeoutMillis);
    } else if (previousStartMillis >= stallDeadlineMillis) {
      return Progress.STALLED;
    }
    previousKeys = keys;
    previousStartMillis = startMillis;
    return Progress.PENDING;
  }

  /** Returns the delay before the next pass. */
  Duration computeDelay(long nowMillis) {
    return Duration.ofMillis(
        Math.clamp(
            stallDeadlineMillis - nowMillis,
            0,
            MIN_DELAY_MILLIS + previousKeys.keyCount() / KEYS_PER_DELAY_MILLISECOND));
  }
}
