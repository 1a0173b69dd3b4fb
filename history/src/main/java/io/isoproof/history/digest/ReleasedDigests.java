package io.isoproof.history.digest;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Decodes the {@code RangesDigested} records of stored histories. Such a digest is the sum of a
 * range's non-empty lists, without the keys that a transaction of the sweep read. A range without
 * one has the sum 0.
 */
public final class ReleasedDigests {
  private static final String RECORD_PREFIX = "{\"type\":\"RangesDigested\"";

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"range", "node", "high", "low"})
  record Entry(int range, int node, long high, long low) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Contents(List<Entry> digests) {
    static final ObjectReader READER = new ObjectMapper().readerFor(Contents.class);

    Contents {
      digests = List.copyOf(digests);
    }
  }

  private ReleasedDigests() {}

  /** Returns the control records that hold such digests, as JSON. */
  public static List<String> selectRecords(HistorySource history) {
    return history.getControlRecords().stream()
        .map(ControlRecord::json)
        .filter(json -> json.startsWith(RECORD_PREFIX))
        .toList();
  }

  /**
   * Describes the first range whose digest differs from its recorded reads.
   *
   * @param sumsByRange by the first key of a range, the sum that its digest should have
   */
  public static Optional<String> explainMismatch(
      HistorySource history, Map<Long, ListSum> sumsByRange) {
    Map<Long, ListDigest> digests = readDigests(history);
    for (long firstKey : sumsByRange.keySet()) {
      digests.putIfAbsent(firstKey, new ListDigest(firstKey, 0, 0, List.of()));
    }
    return digests.values().stream()
        .filter(
            digest ->
                !sumsByRange.getOrDefault(digest.firstKey(), new ListSum()).matchesDigest(digest))
        .findFirst()
        .map(
            digest ->
                ("The final sweep's digest of the keys %d to %d differs from their recorded reads, and their lists were not read again."
                        + " A lost write would go unnoticed; inspect the database or repeat the run.")
                    .formatted(
                        digest.firstKey(),
                        KeyRanges.getLastKey(KeyRanges.findRange(digest.firstKey()))));
  }

  /** Returns the last recorded digest of each range, ordered by the range's first key. */
  public static Map<Long, ListDigest> readDigests(HistorySource history) {
    Map<Long, ListDigest> digests = new TreeMap<>();
    for (String json : selectRecords(history)) {
      try {
        for (Entry entry : Contents.READER.<Contents>readValue(json).digests()) {
          long firstKey = KeyRanges.getFirstKey(entry.range());
          digests.put(firstKey, new ListDigest(firstKey, entry.high(), entry.low(), List.of()));
        }
      } catch (JsonProcessingException e) {
        throw new HistoryFormatException(
            "invalid digests of the final sweep: " + e.getOriginalMessage(), e);
      }
    }
    return digests;
  }
}
