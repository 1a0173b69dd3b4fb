package io.isoproof.history.segment;

import io.isoproof.history.batch.Batch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Converts between batches and the contents of a segment file. Methods are thread-safe, and throw
 * {@link io.isoproof.history.HistoryFormatException} on malformed input.
 */
public final class Segments {
  /** The limit on {@link SegmentSummary#payloadBytes}. */
  public static final int MAX_PAYLOAD_BYTES = 128 << 20;

  /** The zstd level of recorded segments; journal/segment-format.md compares the levels. */
  public static final int DEFAULT_COMPRESSION_LEVEL = 1;

  private Segments() {}

  /** Encodes batches in arrival order. The sequence numbers of a stream must be consecutive. */
  public static byte[] encode(List<Batch> batches) {
    return encode(batches, DEFAULT_COMPRESSION_LEVEL);
  }

  /** Like {@link #encode(List)}, at a zstd level, or without compression for level 0. */
  public static byte[] encode(List<Batch> batches, int compressionLevel) {
    return new SegmentEncoder(compressionLevel).encodeSegment(batches);
  }

  /** Returns the batches that were encoded, in their original order. */
  public static List<Batch> decode(byte[] contents) {
    return decode(Segment.ofArray(contents));
  }

  /** Returns the batches that were encoded, in their original order. */
  public static List<Batch> decode(Segment segment) {
    return new SegmentDecoder(segment).decodeBatches();
  }

  /** Verifies every checksum, without decoding the sections. */
  public static void verify(byte[] contents) {
    verify(Segment.ofArray(contents));
  }

  /** Verifies every checksum, without decoding the sections. */
  public static void verify(Segment segment) {
    for (Section section : Section.values()) {
      segment.readSection(section);
    }
  }

  /** Returns the batches that a segment holds, from its summary. */
  public static List<StreamRange> readRanges(byte[] contents) {
    return Segment.ofArray(contents).getSummary().ranges();
  }

  /** Returns the batches that a segment file holds, reading only its summary. */
  public static List<StreamRange> readRanges(Path file) throws IOException {
    return Segment.ofFile(file).getSummary().ranges();
  }
}
