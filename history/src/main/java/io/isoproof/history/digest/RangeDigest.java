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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The {@link RangeSums} entry of a range's keys as one node returned them, without the keys whose
 * lists the final sweep recorded.
 *
 * @param range an index of {@link KeyRanges}
 * @param node the node's index, or {@link #NO_NODE}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"range", "node", "high", "low"})
public record RangeDigest(int range, int node, long high, long low) {
  public static final int NO_NODE = -1;

  private static final String RECORD_PREFIX = "{\"type\":\"RangesDigested\"";

  /** The part of the control record that a check needs. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Contents(List<RangeDigest> digests) {
    static final ObjectReader READER = new ObjectMapper().readerFor(Contents.class);

    Contents {
      digests = List.copyOf(digests);
    }
  }

  public RangeDigest {
    Objects.checkIndex(range, KeyRanges.RANGE_COUNT);
  }

  /** Returns the digest of a range in which it stands for no element. */
  public static RangeDigest createEmpty(int range) {
    return new RangeDigest(range, NO_NODE, 0, 0);
  }

  /** Returns the control records that hold digests, as JSON. */
  public static List<String> selectRecords(HistorySource history) {
    return history.getControlRecords().stream()
        .map(ControlRecord::json)
        .filter(json -> json.startsWith(RECORD_PREFIX))
        .toList();
  }

  /** Returns the last recorded digest of each range. */
  public static Map<Integer, RangeDigest> readDigests(HistorySource history) {
    Map<Integer, RangeDigest> digestsByRange = new HashMap<>();
    for (String json : selectRecords(history)) {
      try {
        Contents.READER
            .<Contents>readValue(json)
            .digests()
            .forEach(digest -> digestsByRange.put(digest.range(), digest));
      } catch (JsonProcessingException e) {
        throw new HistoryFormatException(
            "invalid digests of the final sweep: " + e.getOriginalMessage(), e);
      }
    }
    return digestsByRange;
  }
}
