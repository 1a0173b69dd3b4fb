package io.isoproof.history.jepsen;

import io.isoproof.history.HistorySource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * The nemesis operations that an export has yet to write, in order. As in Jepsen, each start and
 * each stop is a pair of {@code :info} operations. One thread owns an instance.
 */
final class NemesisOperations {
  private record Entry(long wallMicros, String function, ExportedFault fault) {}

  private final HistorySource history;
  private final JepsenFormat format;
  private final long originMicros;
  private final Deque<Entry> entries;

  /** Keeps the faults that overlap the time range of {@code filter}. */
  NemesisOperations(
      HistorySource history,
      JepsenFormat format,
      List<ExportedFault> faults,
      ExportFilter filter,
      long originMicros) {
    this.history = history;
    this.format = format;
    this.originMicros = originMicros;
    List<Entry> selected = new ArrayList<>();
    for (ExportedFault fault : faults) {
      Long healedMicros = fault.healedMicros();
      long endMicros = healedMicros == null ? Long.MAX_VALUE / 1000 : healedMicros - originMicros;
      if (history.getTransactionCount() > 0
          && filter.overlapsTimes(fault.requestedMicros() - originMicros, endMicros)) {
        selected.add(new Entry(fault.requestedMicros(), "start", fault));
        selected.add(new Entry(fault.confirmedMicros(), "start", fault));
        if (healedMicros != null) {
          selected.addAll(Collections.nCopies(2, new Entry(healedMicros, "stop", fault)));
        }
      }
    }
    selected.sort(Comparator.comparingLong(Entry::wallMicros));
    entries = new ArrayDeque<>(selected);
  }

  boolean hasOperationUpTo(long wallMicros) {
    return !entries.isEmpty() && entries.getFirst().wallMicros() <= wallMicros;
  }

  /** Removes the next operation, and returns its text in UTF-8. */
  byte[] takeOperation(long index) {
    Entry entry = entries.removeFirst();
    OperationWriter writer = new OperationWriter(history, format, Map.of());
    writer.beginOperation(index, "info", entry.function());
    writer.writeKeyword("process", "nemesis");
    writer.writeInteger("time", Math.max(0, entry.wallMicros() - originMicros) * 1000);
    writer.writeString("value", entry.fault().description());
    writer.writeInteger("fault", entry.fault().id());
    writer.endOperation();
    return writer.takeText();
  }
}
