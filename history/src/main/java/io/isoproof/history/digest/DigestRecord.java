package io.isoproof.history.digest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistoryFormatException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The control record, in a worker's stream, that gives the result of a range's transaction. That is
 * a committed {@link io.isoproof.history.SweepKind#PINNED} transaction without micro-operations.
 *
 * @param transaction the transaction's ID
 * @param batchCounts {@link ExpectedDigests#batchCounts}, or null if they are those of the stream's
 *     previous record
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonInclude(JsonInclude.Include.NON_NULL)
public record DigestRecord(
    String transaction, @Nullable Map<Integer, Long> batchCounts, ListDigest digest) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String PREFIX = "{\"type\":\"DigestRecord\"";

  public static boolean isDigestRecord(ControlRecord record) {
    return record.json().startsWith(PREFIX);
  }

  public String encodeJson() {
    try {
      return MAPPER.writeValueAsString(this);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("cannot encode the digest of transaction " + transaction, e);
    }
  }

  static DigestRecord decodeJson(String json) {
    try {
      return MAPPER.readValue(json, DigestRecord.class);
    } catch (JsonProcessingException e) {
      throw new HistoryFormatException(
          "invalid digest of the final sweep: " + e.getOriginalMessage(), e);
    }
  }
}
