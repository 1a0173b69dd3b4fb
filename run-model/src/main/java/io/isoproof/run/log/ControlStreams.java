package io.isoproof.run.log;

import io.isoproof.history.HistorySource;
import io.isoproof.history.digest.DigestRecord;
import io.isoproof.recorder.protocol.StreamIds;
import io.isoproof.run.log.ControlRecord.ActivityRecorded;
import io.isoproof.run.log.ControlRecord.CoordinatorStarted;
import io.isoproof.workload.WorkerCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Decodes the control records of a history. An instance decodes each only once. Thread-safe. */
public final class ControlStreams {
  private final Map<String, ControlRecord> recordsByJson = new ConcurrentHashMap<>();
  private final CountsDecoder countsDecoder = new CountsDecoder();

  /** Returns the coordinators' records, by epoch and position, and then the workers'. */
  public static List<ControlRecord> readRecords(HistorySource history) {
    return new ControlStreams().decodeRecords(history);
  }

  /** As {@link #readRecords}. For a growing history, it decodes only the new records. */
  public List<ControlRecord> decodeRecords(HistorySource history) {
    Map<Integer, List<String>> streams = new HashMap<>();
    Map<Integer, List<io.isoproof.history.ControlRecord>> countsByStream = new HashMap<>();
    List<ControlRecord> activities = new ArrayList<>();
    for (var record : history.getControlRecords()) {
      if (StreamIds.isControl(record.stream())) {
        streams.computeIfAbsent(record.stream(), _ -> new ArrayList<>()).add(record.json());
      } else if (WorkerCounts.isCountsRecord(record.json())) {
        countsByStream.computeIfAbsent(record.stream(), _ -> new ArrayList<>()).add(record);
      } else if (!DigestRecord.isDigestRecord(record)) {
        activities.add(
            new ActivityRecorded(record.stream(), WorkerActivity.decodeJson(record.json())));
      }
    }
    SortedMap<Integer, List<String>> streamsByEpoch = new TreeMap<>();
    for (List<String> stream : streams.values()) {
      if (stream.getFirst().contains(CoordinatorStarted.class.getSimpleName())
          && ControlRecord.decodeJson(stream.getFirst()) instanceof CoordinatorStarted start) {
        streamsByEpoch.put(start.epoch(), stream);
      } else if (isExportedRecord(stream.getFirst())) {
        streamsByEpoch.put(0, stream.stream().takeWhile(ControlStreams::isExportedRecord).toList());
      }
    }
    return Stream.concat(
            streamsByEpoch.values().stream().flatMap(List::stream).toList().parallelStream()
                .map(json -> recordsByJson.computeIfAbsent(json, ControlRecord::decodeJson)),
            Stream.concat(
                countsDecoder.decodeStreams(countsByStream.values()).stream(), activities.stream()))
        .toList();
  }

  /** Returns whether an export carries {@code json} instead of its run's log. */
  private static boolean isExportedRecord(String json) {
    return json.contains(ControlRecord.DurabilityUndecided.class.getSimpleName())
        || json.contains(ControlRecord.AnomalyAnnounced.class.getSimpleName());
  }
}
