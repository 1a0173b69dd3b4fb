package io.isoproof.report.explain;

import static io.isoproof.report.Formats.formatCount;

import io.isoproof.proof.explain.Explanation;
import io.isoproof.proof.explain.Sentence;
import io.isoproof.report.explain.BugMoments.NearbyFault;
import io.isoproof.run.schedule.Keywords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Formats the timelines of a proof's keys, with the nearby faults among their transactions. */
final class TimelineText {
  private static final String COLUMNS = "%-24s  %-5s  %10s  %-6s  %-13s  %-12s  %s";

  private record Row(long timeMicros, String text) {}

  private TimelineText() {}

  static String formatTimelines(
      List<KeyTimeline> timelines,
      boolean isComplete,
      Explanation explanation,
      List<NearbyFault> faults) {
    Map<String, String> labelsById = new HashMap<>();
    explanation
        .transactions()
        .forEach(labelled -> labelsById.put(labelled.transaction().id(), labelled.label()));
    StringBuilder text =
        new StringBuilder(
            "Each key's transactions, by their start on the clients' wall clocks.\nThe final sweep's reads are not listed if they repeat a node's result, or were recorded as a digest.\nFor a key without a row, a query shows 'no row', and a read by key [].\n");
    if (!isComplete) {
      text.append(
          "Only the parts of the history near the proof's transactions were searched. After 'isoproof fetch', 'isoproof explain' searches all of it.\n");
    }
    for (KeyTimeline timeline : timelines) {
      text.append("\nKey ").append(timeline.key());
      if (timeline.omittedCount() > 0) {
        text.append(
            ", without the %s transactions that are farthest from the proof's"
                .formatted(formatCount(timeline.omittedCount())));
      }
      text.append('\n')
          .append(
              COLUMNS.formatted("Start", "Proof", "Latency", "Node", "Outcome", "ID", "Operations"))
          .append('\n');
      listRows(timeline, labelsById, faults)
          .forEach(row -> text.append(Sentence.replaceControlCharacters(row.text)).append('\n'));
    }
    return text.toString();
  }

  private static List<Row> listRows(
      KeyTimeline timeline, Map<String, String> labelsById, List<NearbyFault> faults) {
    List<Row> rows = new ArrayList<>();
    for (KeyTimeline.Entry entry : timeline.entries()) {
      rows.add(
          new Row(
              entry.startMicros(),
              COLUMNS.formatted(
                  WallClock.formatStart(entry.startMicros()),
                  labelsById.getOrDefault(entry.id(), ""),
                  WallClock.formatLatency(entry.latencyMicros()),
                  Objects.requireNonNullElse(entry.node(), "-"),
                  Keywords.formatKeyword(entry.outcome()),
                  entry.id(),
                  entry.operations()
                      + (entry.sweep() ? " (final sweep)" : "")
                      + (entry.error() == null ? "" : " (" + entry.error() + ")"))));
    }
    for (NearbyFault fault : faults) {
      rows.add(createFaultRow(fault, fault.startMillis(), "starts"));
      if (fault.endMillis() != null) {
        rows.add(createFaultRow(fault, fault.endMillis(), "ends"));
      }
    }
    rows.sort(Comparator.comparing(Row::timeMicros, Long::compareUnsigned));
    return rows;
  }

  private static Row createFaultRow(NearbyFault fault, long timeMillis, String event) {
    return new Row(
        timeMillis * 1000,
        "%s  -- %s %s: %s"
            .formatted(
                WallClock.formatMillis(timeMillis), fault.name(), event, fault.description()));
  }
}
