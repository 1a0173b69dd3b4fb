package io.isoproof.history.jepsen;

import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the part of a history to export. Times count from {@link
 * ExportedRun#workloadStartMicros}, or else from the start of the first transaction.
 *
 * @param keyNames the keys whose micro-operations to keep, as reports show them; empty for all
 * @param from the earliest start of a selected transaction, or null for no bound
 * @param until the exclusive upper bound of that start, or null for no bound
 */
public record ExportFilter(
    Set<String> keyNames, @Nullable Duration from, @Nullable Duration until) {
  public static final ExportFilter ALL = new ExportFilter(Set.of(), null, null);

  public ExportFilter {
    keyNames = Set.copyOf(keyNames);
  }

  boolean hasTimeRange() {
    return from != null || until != null;
  }

  boolean containsTime(long elapsedMicros) {
    return overlapsTimes(elapsedMicros, elapsedMicros);
  }

  /** Returns whether the time range intersects an inclusive range of elapsed times. */
  boolean overlapsTimes(long minMicros, long maxMicros) {
    return (from == null || maxMicros * 1000 >= from.toNanos())
        && (until == null || minMicros * 1000 < until.toNanos());
  }
}
