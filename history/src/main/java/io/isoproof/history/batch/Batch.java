package io.isoproof.history.batch;

import io.isoproof.history.codec.ByteReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One numbered entry of a stream. The payload comes from {@link BatchEncoder} and is never
 * modified. Methods that read it throw {@link io.isoproof.history.HistoryFormatException} if it is
 * malformed.
 *
 * @param stream at least 0 for a worker process, and {@code -epoch} for a coordinator
 * @param sequence the position in the stream, from 0
 */
@SuppressWarnings("ArrayRecordComponent") // Payloads are not copied; equals compares contents.
public record Batch(int stream, long sequence, byte[] payload) {
  /** The limit on the length of a payload. */
  public static final int MAX_PAYLOAD_BYTES = 32 << 20;

  /** The limit on a sequence number or invocation number. */
  public static final long MAX_SEQUENCE = 1L << 48;

  /** Returns the number of invocations, from the payload's header. */
  public int getInvocationCount() {
    return BatchFormat.readInvocationCount(openAtInvocations());
  }

  /** Returns the number that follows the last invocation's, or 0 if the batch has none. */
  public long getInvocationEnd() {
    ByteReader reader = openAtInvocations();
    int invocationCount = BatchFormat.readInvocationCount(reader);
    return invocationCount == 0 ? 0 : BatchFormat.readInvocationNumber(reader) + invocationCount;
  }

  /**
   * Returns how much this batch counts toward the size at which a log is closed. That follows the
   * size of a decoded block, and not how well the values pack.
   */
  public long getWeight() {
    return payload.length + BatchFormat.readAddedWeight(openAtWeight());
  }

  /** Checks the checksum and the structure. */
  public void validate() {
    new BatchDecoder().decodeColumns(this);
  }

  /** Returns the JSON control records, in order. */
  public List<String> readControlRecords() {
    return new BatchDecoder().decodeColumns(this).controlRecords;
  }

  private ByteReader openAtWeight() {
    ByteReader reader = new ByteReader(payload, 0, payload.length);
    BatchFormat.readVersion(reader);
    return reader;
  }

  private ByteReader openAtInvocations() {
    ByteReader reader = openAtWeight();
    BatchFormat.readAddedWeight(reader);
    return reader;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Batch batch
        && stream == batch.stream
        && sequence == batch.sequence
        && Arrays.equals(payload, batch.payload);
  }

  @Override
  public int hashCode() {
    return Objects.hash(stream, sequence, Arrays.hashCode(payload));
  }

  @Override
  public String toString() {
    return "batch " + sequence + " of stream " + stream + " (" + payload.length + " bytes)";
  }
}
