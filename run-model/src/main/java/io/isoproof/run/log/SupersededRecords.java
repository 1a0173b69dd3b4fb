package io.isoproof.run.log;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the encoded records that later ones replace, which are most of a long log. */
final class SupersededRecords {
  private static final String SAMPLE_PREFIX = formatPrefix(MetricsSample.class);
  private static final String PHASE_PREFIX = formatPrefix(ControlRecord.PhaseStarted.class);
  private static final String FAULT_PREFIX = formatPrefix(FaultRecord.class) + "\"id\":";

  private SupersededRecords() {}

  private static String formatPrefix(Class<? extends ControlRecord> type) {
    return "{\"type\":\"" + type.getSimpleName() + "\",";
  }

  /** Keeps only the last sample of each phase and the last record of each fault, and the rest. */
  static List<String> selectLatestRecords(List<String> records) {
    List<String> latestRecords = new ArrayList<>();
    Set<String> faultIds = new HashSet<>();
    boolean hasSample = false;
    for (String json : records.reversed()) {
      boolean isSuperseded = false;
      if (json.startsWith(SAMPLE_PREFIX)) {
        isSuperseded = hasSample;
        hasSample = true;
      } else if (json.startsWith(PHASE_PREFIX)) {
        hasSample = false;
      } else if (json.startsWith(FAULT_PREFIX)) {
        int idIndex = FAULT_PREFIX.length();
        isSuperseded = !faultIds.add(json.substring(idIndex, json.indexOf(',', idIndex)));
      }
      if (!isSuperseded) {
        latestRecords.add(json);
      }
    }
    return latestRecords.reversed();
  }
}
