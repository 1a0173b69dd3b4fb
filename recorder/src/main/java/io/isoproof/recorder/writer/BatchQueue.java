package io.isoproof.recorder.writer;

import io.isoproof.history.batch.InvocationCounts;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The retained suffix of a stream, indexed by sequence number. Owned by the writer's thread. */
final class BatchQueue {
  /** The approximate memory that a batch occupies besides its payload. */
  private static final int OVERHEAD_BYTES = 48;

  @SuppressWarnings("ArrayRecordComponent") // Payloads are neither modified nor compared.
  private record Entry(byte[] payload, InvocationCounts invocationCounts, long startOffset) {}

  private final Map<Long, Entry> entries = new HashMap<>();
  private long firstSequence;
  private long endSequence;
  private long endOffset;

  void add(byte[] payload, InvocationCounts invocationCounts) {
    entries.put(endSequence++, new Entry(payload, invocationCounts, endOffset));
    endOffset += payload.length + OVERHEAD_BYTES;
  }

  void removeFirst() {
    entries.remove(firstSequence++);
  }

  long getFirstSequence() {
    return firstSequence;
  }

  /** Returns the sequence number that the next batch will get. */
  long getEndSequence() {
    return endSequence;
  }

  InvocationCounts getInvocationCounts(long sequence) {
    return getEntry(sequence).invocationCounts();
  }

  byte[] getPayload(long sequence) {
    return getEntry(sequence).payload();
  }

  /** Returns the size of the retained batches in the sequence range [{@code from}, {@code to}). */
  long countBytes(long from, long to) {
    return getOffset(to) - getOffset(from);
  }

  private long getOffset(long sequence) {
    long retainedSequence = Math.max(sequence, firstSequence);
    return retainedSequence >= endSequence ? endOffset : getEntry(retainedSequence).startOffset();
  }

  private Entry getEntry(long sequence) {
    return Objects.requireNonNull(entries.get(sequence));
  }
}
