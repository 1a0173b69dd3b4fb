package io.isoproof.history.storage;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The framing of a recorder's log: a sequence of records, optionally followed by zero bytes. A
 * record is a big-endian header (payload length, stream, sequence, payload checksum, header
 * checksum) and a payload, which the framing does not interpret.
 */
public final class LogFormat {
  public static final int HEADER_BYTES = 24;

  /** The limit on the length of a log file. */
  public static final int MAX_FILE_BYTES = 128 << 20;

  private static final int STREAM_OFFSET = 4;
  private static final int SEQUENCE_OFFSET = 8;
  private static final int PAYLOAD_CHECKSUM_OFFSET = 16;
  private static final int HEADER_CHECKSUM_OFFSET = 20;

  /** What a scan found besides valid records. */
  public enum Condition {
    /** Only zero bytes follow the last record. */
    CLEAN,
    /**
     * Invalid bytes follow the last record. An interrupted write leaves that, and so does
     * corruption of the final record.
     */
    TORN_TAIL,
    /** A valid record follows invalid bytes. */
    CORRUPT
  }

  /**
   * The result of {@link #scanLog}.
   *
   * @param batches every valid record, including those after invalid bytes
   * @param validLength the length of the longest prefix that consists of valid records
   * @param validBatchCount the number of records in that prefix
   */
  public record Scan(
      List<Batch> batches, int validLength, int validBatchCount, Condition condition) {}

  private LogFormat() {}

  public static int getRecordLength(Batch batch) {
    return HEADER_BYTES + batch.payload().length;
  }

  /** Puts one record into {@code target}, which needs {@link #getRecordLength} bytes remaining. */
  public static void putRecord(ByteBuffer target, Batch batch) {
    byte[] payload = batch.payload();
    ByteReader.checkBound("payload length", payload.length, Batch.MAX_PAYLOAD_BYTES);
    byte[] header = new byte[HEADER_BYTES];
    ByteBuffer.wrap(header)
        .putInt(payload.length)
        .putInt(batch.stream())
        .putLong(batch.sequence())
        .putInt(Checksums.computeChecksum(payload, 0, payload.length))
        .putInt(Checksums.computeChecksum(header, 0, HEADER_CHECKSUM_OFFSET));
    target.put(header).put(payload);
  }

  /** Parses the contents of a log file, in linear time. It accepts any bytes. */
  public static Scan scanLog(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int contentLength = getLengthWithoutTrailingZeros(bytes);
    List<Batch> batches = new ArrayList<>();
    int validLength = 0;
    int validBatchCount = 0;
    int position = 0;
    while (position < contentLength) {
      if (!hasValidHeader(bytes, position)) {
        position++;
        continue;
      }
      int start = position + HEADER_BYTES;
      int end = start + buffer.getInt(position);
      if (buffer.getInt(position + PAYLOAD_CHECKSUM_OFFSET)
          == Checksums.computeChecksum(bytes, start, end - start)) {
        int stream = buffer.getInt(position + STREAM_OFFSET);
        long sequence = buffer.getLong(position + SEQUENCE_OFFSET);
        batches.add(new Batch(stream, sequence, Arrays.copyOfRange(bytes, start, end)));
        if (position == validLength) {
          validLength = end;
          validBatchCount++;
        }
      }
      position = end;
    }
    Condition tail = validLength < contentLength ? Condition.TORN_TAIL : Condition.CLEAN;
    Condition condition = validBatchCount < batches.size() ? Condition.CORRUPT : tail;
    return new Scan(batches, validLength, validBatchCount, condition);
  }

  private static boolean hasValidHeader(byte[] bytes, int position) {
    int available = bytes.length - position - HEADER_BYTES;
    if (available < 0) {
      return false;
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int length = buffer.getInt(position);
    return length >= 0
        && length <= Math.min(available, Batch.MAX_PAYLOAD_BYTES)
        && buffer.getInt(position + HEADER_CHECKSUM_OFFSET)
            == Checksums.computeChecksum(bytes, position, HEADER_CHECKSUM_OFFSET);
  }

  private static int getLengthWithoutTrailingZeros(byte[] bytes) {
    int length = bytes.length;
    while (length > 0 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }
}
