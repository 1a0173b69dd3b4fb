package io.isoproof.report.html;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.run.log.FaultRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fault on the report's time axis. */
public record FaultView(FaultRecord record, TimeAxis axis) {
  /** The interval that the plots shade, in seconds. {@code end} is null for a stuck fault. */
  record Band(String kind, String label, double start, @Nullable Double end) {}

  public String formatLabel() {
    return formatLabel(record);
  }

  public static String formatLabel(FaultRecord record) {
    return Limits.truncateText(
        "#" + record.id() + " " + record.specification().formatDescription());
  }

  public String formatStart() {
    return axis.formatElapsedTime(getStartMicros());
  }

  public String formatEnd() {
    return record.healedAtMillis() == null ? "never" : axis.formatElapsedTime(getEndMicros());
  }

  /** Returns the times from the scheduled start to the application and to its confirmation. */
  public String formatLateness() {
    FaultRecord.Timing timing = record.timing();
    return timing == null
        ? ""
        : timing.applicationLatenessMillis() + " / " + record.latenessMillis() + " ms";
  }

  public String formatDetail() {
    return formatDetail(record);
  }

  public static String formatDetail(FaultRecord record) {
    return Limits.truncateText(requireNonNullElse(record.detail(), ""));
  }

  /** A fault without a cluster affects the whole run. */
  boolean affectsAnyCluster(List<Integer> clusterIndexes) {
    return record.specification().cluster() == 0
        || clusterIndexes.contains(record.specification().cluster() - 1);
  }

  boolean overlapsInterval(long startMicros, long endMicros) {
    return record.effective() && getStartMicros() <= endMicros && startMicros <= getEndMicros();
  }

  Band createBand() {
    return new Band(
        record.specification().kind(),
        formatLabel(),
        axis.toSeconds(getStartMicros()),
        record.healedAtMillis() == null ? null : axis.toSeconds(getEndMicros()));
  }

  private long getStartMicros() {
    return 1000 * record.computeStartMillis();
  }

  private long getEndMicros() {
    Long healedAtMillis = record.healedAtMillis();
    return healedAtMillis == null ? Long.MAX_VALUE : healedAtMillis * 1000;
  }
}
