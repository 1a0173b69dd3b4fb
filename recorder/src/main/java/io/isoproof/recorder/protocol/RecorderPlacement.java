package io.isoproof.recorder.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * The latest known location of each recorder, by index. Merging is commutative and idempotent, so
 * placements can spread in any order. A placement only routes messages: the {@link CrashVector}
 * decides whose votes count.
 */
public record RecorderPlacement(List<RecorderLocation> locations) {
  public RecorderPlacement {
    locations = List.copyOf(locations);
  }

  /**
   * Parses the result of {@link #formatAddresses}.
   *
   * @throws IllegalArgumentException if an address is malformed
   */
  public static RecorderPlacement parseAddresses(List<String> addresses) {
    return new RecorderPlacement(addresses.stream().map(RecorderLocation::parseLocation).toList());
  }

  public List<String> formatAddresses() {
    return locations.stream().map(RecorderLocation::formatLocation).toList();
  }

  public RecorderLocation getLocation(int recorder) {
    return locations.get(recorder);
  }

  /** Returns this placement with {@code recorder} at {@code location}, if that is the greater. */
  public RecorderPlacement mergeLocation(int recorder, RecorderLocation location) {
    if (location.compareTo(getLocation(recorder)) <= 0) {
      return this;
    }
    List<RecorderLocation> merged = new ArrayList<>(locations);
    merged.set(recorder, location);
    return new RecorderPlacement(merged);
  }

  public RecorderPlacement merge(RecorderPlacement other) {
    if (other.locations.size() != locations.size()) {
      throw new IllegalArgumentException(
          "expected " + locations.size() + " recorder addresses, got " + other.locations.size());
    }
    RecorderPlacement merged = this;
    for (int recorder = 0; recorder < locations.size(); recorder++) {
      merged = merged.mergeLocation(recorder, other.getLocation(recorder));
    }
    return merged;
  }
}
