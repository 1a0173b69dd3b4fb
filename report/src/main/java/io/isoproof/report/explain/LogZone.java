package io.isoproof.report.explain;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The time zone of a node's timestamps that state none. Zones are quarters of an hour apart, and
 * every line was written during the run, so logs that span the run permit only one.
 *
 * @param isCertain false if the logs permit several zones, or none
 */
record LogZone(ZoneOffset offset, boolean isCertain) {
  private static final long STEP_MILLIS = 15 * 60_000;

  /** How far a node's clock may be from the coordinator's. */
  private static final long MAX_SKEW_MILLIS = 180_000;

  private static final long MIN_OFFSET_MILLIS = -12 * 3_600_000;
  private static final long MAX_OFFSET_MILLIS = 14 * 3_600_000;

  /**
   * Returns the zone, or nothing if {@code timesMillis} is empty.
   *
   * @param timesMillis the first and the last timestamp without a zone of each log, read as UTC
   * @param defaultZone is preferred among several possible zones, and used if none is possible
   */
  static Optional<LogZone> inferZone(List<Long> timesMillis, TimeWindow run, ZoneId defaultZone) {
    if (timesMillis.isEmpty()) {
      return Optional.empty();
    }
    var times = timesMillis.stream().mapToLong(Long::longValue).summaryStatistics();
    long startOffsetMillis = times.getMin() - run.startMillis();
    long endOffsetMillis = times.getMax() - run.endMillis();
    long maxMillis = Math.floorDiv(startOffsetMillis + MAX_SKEW_MILLIS, STEP_MILLIS) * STEP_MILLIS;
    long minMillis = Math.ceilDiv(endOffsetMillis - MAX_SKEW_MILLIS, STEP_MILLIS) * STEP_MILLIS;
    ZoneOffset defaultOffset =
        defaultZone.getRules().getOffset(Instant.ofEpochMilli(run.startMillis()));
    // A rotated log lacks the run's start, and a quiet one its end.
    long nearestMillis =
        Math.abs(startOffsetMillis - maxMillis) <= Math.abs(endOffsetMillis - minMillis)
            ? maxMillis
            : minMillis;
    return Optional.of(
        Stream.of(defaultOffset.getTotalSeconds() * 1000L, 0L, nearestMillis)
            .filter(millis -> millis >= Math.max(minMillis, MIN_OFFSET_MILLIS))
            .filter(millis -> millis <= Math.min(maxMillis, MAX_OFFSET_MILLIS))
            .findFirst()
            .map(
                millis ->
                    new LogZone(
                        ZoneOffset.ofTotalSeconds((int) (millis / 1000)), minMillis == maxMillis))
            .orElse(new LogZone(defaultOffset, /* isCertain= */ false)));
  }

  /** Returns a sentence for the reader of the logs, unless they are certainly in UTC. */
  Optional<String> formatRemark() {
    boolean isUtc = offset.equals(ZoneOffset.UTC);
    String name = isUtc ? "UTC" : "UTC" + offset;
    if (!isCertain) {
      return Optional.of(
          "Timestamps without a zone are assumed to be in %s, because the logs do not determine their zone. In any other, these lines are from the wrong time."
              .formatted(name));
    }
    return isUtc ? Optional.empty() : Optional.of("Timestamps without a zone are in " + name + ".");
  }
}
