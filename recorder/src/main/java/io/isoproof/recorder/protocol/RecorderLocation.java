package io.isoproof.recorder.protocol;

import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where one recorder runs, written as {@code HOST:PORT[@EPOCH[/AGENT]]}. Of two locations of one
 * recorder, the greater replaces the other.
 *
 * @param epoch the placement epoch: 0 at the start of a run, and higher after each replacement
 * @param agent the name of the agent that runs a replacement, or empty
 */
public record RecorderLocation(String address, int epoch, String agent)
    implements Comparable<RecorderLocation> {
  private static final Pattern SYNTAX = Pattern.compile("([^@]+)(?:@(\\d{1,4})(?:/(.+))?)?");

  /** Concurrent coordinators can choose the same epoch, so the other components break ties. */
  private static final Comparator<RecorderLocation> ORDER =
      Comparator.comparingInt(RecorderLocation::epoch)
          .thenComparing(RecorderLocation::address)
          .thenComparing(RecorderLocation::agent);

  public RecorderLocation {
    if (epoch < 0 || epoch > CrashVector.MAX_PLACEMENT_EPOCH) {
      throw new IllegalArgumentException(
          "expected a placement epoch from 0 to %d, got %d"
              .formatted(CrashVector.MAX_PLACEMENT_EPOCH, epoch));
    }
    agent = epoch == 0 ? "" : agent;
  }

  static RecorderLocation parseLocation(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a recorder address as HOST:PORT or HOST:PORT@EPOCH, got '" + text + "'");
    }
    return new RecorderLocation(
        matcher.group(1),
        matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2)),
        matcher.group(3) == null ? "" : matcher.group(3));
  }

  String formatLocation() {
    return address + (epoch == 0 ? "" : "@" + epoch) + (agent.isEmpty() ? "" : "/" + agent);
  }

  @Override
  public int compareTo(RecorderLocation other) {
    return ORDER.compare(this, other);
  }
}
