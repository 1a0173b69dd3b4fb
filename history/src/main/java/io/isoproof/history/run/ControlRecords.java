package io.isoproof.history.run;

import io.isoproof.history.ControlRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A history's control records, ordered by the magnitude of their stream's ID. Thread-safe. */
final class ControlRecords {
  private final Map<Long, List<ControlRecord>> recordsByMagnitude = new TreeMap<>();
  private @Nullable List<ControlRecord> snapshot;

  /** Adds {@code records}, which continue their streams. */
  synchronized void addRecords(List<ControlRecord> records) {
    for (ControlRecord record : records) {
      recordsByMagnitude
          .computeIfAbsent(Math.abs((long) record.stream()), _ -> new ArrayList<>())
          .add(record);
      snapshot = null;
    }
  }

  synchronized List<ControlRecord> listRecords() {
    if (snapshot == null) {
      List<ControlRecord> records = new ArrayList<>();
      recordsByMagnitude.values().forEach(records::addAll);
      snapshot = Collections.unmodifiableList(records);
    }
    return snapshot;
  }
}
