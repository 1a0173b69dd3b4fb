package io.isoproof.coordinator.supervisor;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lengths of the worker streams that cover every batch recorded before the first reading. One
 * reading can include a batch that is then lost with the only recorder that had it, so the lengths
 * are the minimum of all readings. Owned by the event loop.
 */
final class RecordedPrefix {
  private @Nullable Map<Integer, Long> lengths;

  /** Adds a majority's lengths, and returns the minimum so far. */
  Map<Integer, Long> addReading(Map<Integer, Long> reading) {
    if (lengths == null) {
      lengths = new HashMap<>(reading);
    }
    lengths.replaceAll((stream, length) -> Math.min(length, reading.getOrDefault(stream, 0L)));
    lengths.values().removeIf(length -> length == 0);
    return Map.copyOf(lengths);
  }
}
