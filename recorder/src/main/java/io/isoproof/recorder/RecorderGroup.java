package io.isoproof.recorder;

import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recorders of one run. Serializable as JSON.
 *
 * @param runId identifies the run; recorders refuse peers, clients and directories of other runs
 * @param addresses the {@link RecorderLocation} of each recorder, in the same order in every
 *     process
 * @param credentialsDirectory mutual TLS credentials on the local machine, or null on loopback
 */
public record RecorderGroup(
    String runId, List<String> addresses, @Nullable String credentialsDirectory) {
  public static final int MAX_RECORDER_COUNT = 15;

  public RecorderGroup {
    addresses = List.copyOf(addresses);
    if (addresses.isEmpty() || addresses.size() > MAX_RECORDER_COUNT) {
      throw new IllegalArgumentException(
          "expected 1 to " + MAX_RECORDER_COUNT + " recorder addresses, got " + addresses.size());
    }
    if (RecorderPlacement.parseAddresses(addresses).locations().stream()
            .map(RecorderLocation::address)
            .distinct()
            .count()
        != addresses.size()) {
      throw new IllegalArgumentException("recorder addresses must be distinct: " + addresses);
    }
  }

  public RecorderPlacement parsePlacement() {
    return RecorderPlacement.parseAddresses(addresses);
  }

  /** Returns the options that name this group to {@code isoproof recorder} and {@code follow}. */
  public List<String> toArguments() {
    List<String> arguments = new ArrayList<>();
    arguments.add("--run-id=" + runId);
    arguments.add("--addresses=" + String.join(",", addresses));
    if (credentialsDirectory != null) {
      arguments.add("--credentials=" + credentialsDirectory);
    }
    return arguments;
  }
}
