package io.isoproof.report;

import io.isoproof.run.incident.Incident;
import io.isoproof.run.incident.Incident.Anomalies;
import io.isoproof.run.schedule.Keywords;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The texts of one incident.
 *
 * @param number from 1
 * @param namesClusters whether the run has several clusters
 * @param originMillis the wall time from which its times count. Null if no run recorded the history
 */
public record IncidentRow(
    int number, Incident incident, boolean namesClusters, @Nullable Long originMillis) {
  private static final DateTimeFormatter CLOCK_FORMAT =
      DateTimeFormatter.ofPattern("HH:mm:ss 'UTC'", Locale.ROOT).withZone(ZoneOffset.UTC);

  public static final String CAVEAT =
      "A fault at the time of the writes is a correlation, not a proven cause. To test that, repeat the run with --set faults=none.";

  /** Returns a phrase for each type, such as {@code lost-write: 148 appends (n1: 148)}. */
  public List<String> listAnomalies() {
    return incident.anomalies().stream().map(IncidentRow::formatAnomalies).toList();
  }

  private static String formatAnomalies(Anomalies anomalies) {
    String nodes = AnomalyTotal.formatLargestCounts(anomalies.countsByNode());
    return anomalies.type()
        + ": "
        + AnomalyTotal.formatAmount(anomalies.type(), anomalies.count(), anomalies.exact())
        + (nodes.isEmpty() ? "" : " (" + nodes + ")");
  }

  /** Returns when the writes started, and the time of day at which to search the nodes' logs. */
  public String formatPeriod() {
    Long startMillis = incident.startMillis();
    Long endMillis = incident.endMillis();
    return startMillis == null || endMillis == null
        ? "at an unrecorded time"
        : "between "
            + formatSeconds(startMillis)
            + " and "
            + formatSeconds(endMillis)
            + (originMillis == null
                ? ""
                : " (from "
                    + CLOCK_FORMAT.format(Instant.ofEpochMilli(originMillis + startMillis))
                    + ")");
  }

  /** Returns how the writes relate to the faults. A history that no run recorded has none. */
  public String formatFault() {
    Incident.Fault fault = incident.fault();
    if (fault == null) {
      boolean isRun = incident.cluster() != null;
      return switch (incident.kind()) {
        case CONTINUOUS -> isRun ? "continuously, also without a fault" : "continuously";
        case SWEEP -> isRun ? "after the workload" : "";
        case BURST, FAULT -> isRun ? "with no fault at that time" : "";
      };
    }
    Long endMillis = fault.endMillis();
    return "%s %s (%s), from %s%s"
        .formatted(
            Keywords.formatKeyword(fault.writes()),
            fault.id() == null ? "an unplanned stop" : "fault " + fault.id(),
            fault.description(),
            formatSeconds(fault.startMillis()),
            endMillis == null ? " on" : " to " + formatSeconds(endMillis));
  }

  /** Returns the incident in plain text. Each line but the first starts with {@code indent}. */
  String formatText(String indent) {
    return formatWithoutProof(indent)
        + incident.proofs().stream()
            .findFirst()
            .map(path -> "\n" + indent + "Proof: " + path)
            .orElse("");
  }

  /** As {@link #formatText}, for a check that writes no proof files. */
  String formatWithoutProof(String indent) {
    List<String> lines = new ArrayList<>();
    lines.add(
        (incident.known() ? "Known incident " : "Incident ")
            + number
            + (namesClusters ? " in " + incident.cluster() : "")
            + ": "
            + listAnomalies().getFirst());
    String fault = formatFault();
    lines.add("Written " + formatPeriod() + (fault.isEmpty() ? "" : ", " + fault));
    if (incident.anomalies().size() > 1) {
      lines.add(
          "Also "
              + Formats.joinNames(
                  incident.anomalies().stream()
                      .skip(1)
                      .map(
                          other ->
                              "%s (%s%s)"
                                  .formatted(
                                      other.type(),
                                      other.exact() ? "" : "at least ",
                                      Formats.formatCount(other.count())))
                      .toList()));
    }
    return String.join("\n" + indent, lines);
  }

  private static String formatSeconds(long millis) {
    return String.format(Locale.ROOT, "%,.1f s", millis / 1e3);
  }
}
