package io.isoproof.coordinator.supervisor;

import io.isoproof.run.state.CheckerLag;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures the checker's lag on the coordinator's clock, so that it grows while the checker is
 * stuck, paused or dead. Owned by the event loop.
 */
final class CheckerLagTracker {
  /** When each total of recorded transactions was first seen. */
  private final NavigableMap<Long, Long> millisByTotal = new TreeMap<>();

  private @Nullable Long requestMillis;

  /** Notes that the run waits for an answer from {@code nowMillis} on. */
  void startRequest(long nowMillis) {
    requestMillis = nowMillis;
  }

  void finishRequest() {
    requestMillis = null;
  }

  /** Returns the lag. Its time is as precise as the interval between calls. */
  CheckerLag measureLag(long recordedTotal, long analyzedCount, long nowMillis) {
    millisByTotal.putIfAbsent(recordedTotal, nowMillis);
    Map.Entry<Long, Long> oldest = millisByTotal.higherEntry(analyzedCount);
    long startMillis =
        Math.min(
            oldest == null ? nowMillis : oldest.getValue(),
            requestMillis == null ? nowMillis : requestMillis);
    return new CheckerLag(nowMillis - startMillis, Math.max(0, recordedTotal - analyzedCount));
  }
}
