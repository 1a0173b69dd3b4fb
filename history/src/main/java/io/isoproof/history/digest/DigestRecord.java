package io.isoproof.history.digest;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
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
  private static final String DIGEST_FIELD = ",\"digest\":";

  /** The fields before {@code digest}. */
  @JsonIgnoreProperties("type")
  record Header(String transaction, @Nullable Map<Integer, Long> batchCounts) {}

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

  /**
   * Decodes a record. Every node repeats a digest, so {@code digestsByJson} keeps each one, and
   * equal digests are one object.
   */
  static DigestRecord decodeJson(String json, Map<String, ListDigest> digestsByJson) {
    int fieldStart = json.indexOf(DIGEST_FIELD);
    if (fieldStart < 0) {
      throw new HistoryFormatException("invalid digest of the final sweep: it has no field digest");
    }
    String digestJson = json.substring(fieldStart);
    try {
      ListDigest known = digestsByJson.get(digestJson);
      if (known != null) {
        Header header = MAPPER.readValue(json.substring(0, fieldStart) + "}", Header.class);
        return new DigestRecord(header.transaction(), header.batchCounts(), known);
      }
      DigestRecord record = MAPPER.readValue(json, DigestRecord.class);
      if (digestJson.indexOf('}') == digestJson.length() - "}}".length()) {
        digestsByJson.put(digestJson, record.digest()); // No other field follows it.
      }
      return record;
    } catch (JsonProcessingException e) {
      throw new HistoryFormatException(
          "invalid digest of the final sweep: " + e.getOriginalMessage(), e);
    }
  }
}
