package io.isoproof.history.batch;

import io.isoproof.history.ClockSample;
import io.isoproof.history.SweepKind;
import io.isoproof.history.codec.ByteWriter;

/**
 * Collects the events of one stream and cuts them into payloads. Arguments are copied. Not
 * thread-safe: a process's workers share one instance under a lock.
 */
public final class BatchEncoder {
  // Sweep reads share no prefixes, so they weigh more in a decoded block than other reads.
  private static final int SWEEP_OPERATION_WEIGHT = 48;
  private static final int SWEEP_ELEMENT_WEIGHT = 16;

  private final BatchColumns columns = new BatchColumns();
  private final ByteWriter payload = new ByteWriter();
  private long sweepWeight;

  /** Returns a payload that holds one control record. */
  public static byte[] encodeControlRecord(String json) {
    BatchEncoder encoder = new BatchEncoder();
    encoder.addControlRecord(json);
    return encoder.finishBatch();
  }

  /** Adds an invocation, and returns its number in the stream: 0, 1, 2 and so on. */
  public long addInvocation(Request request) {
    columns.invocations.addRequest(request);
    return columns.firstInvocation + getInvocationCount() - 1;
  }

  /**
   * Adds the completion of an invocation. A worker must add its completions in execution order.
   *
   * @param request the invocation's request, with the results that its reads have
   */
  public void addCompletion(Completion completion, Request request) {
    int firstElement = columns.completions.elements.size();
    columns.completions.addCompletion(completion, request);
    if (request.getSweepKind() != SweepKind.NONE) {
      sweepWeight +=
          (long) SWEEP_OPERATION_WEIGHT * request.getOperationCount()
              + (long) SWEEP_ELEMENT_WEIGHT * (columns.completions.elements.size() - firstElement);
    }
  }

  /** Completes an invocation that never reached the database, and so is no transaction. */
  public void addCancellation(long invocation) {
    columns.cancellations.add(invocation);
  }

  /** Adds a sample. Workers add theirs through a {@link ClockSampler}. */
  public void addClockSample(ClockSample sample) {
    columns.clockSamples.add(sample);
  }

  public void addHandover(Handover handover) {
    columns.handovers.add(handover);
  }

  public void addControlRecord(String json) {
    columns.addControlRecord(json);
  }

  /** Sets the number of the next batch's first invocation, to encode from mid-stream. */
  public void setNextInvocation(long invocation) {
    if (getInvocationCount() > 0) {
      throw new IllegalStateException(
          "the batch already has " + getInvocationCount() + " invocations");
    }
    columns.firstInvocation = invocation;
  }

  /** Returns the number of invocations since the last {@link #finishBatch}. */
  public int getInvocationCount() {
    return columns.invocations.getRequestCount();
  }

  /** Returns whether the batch has an invocation, a completion or a cancellation. */
  public boolean hasOperations() {
    return columns.hasOperations();
  }

  /** Returns the unpacked size of the events since the last {@link #finishBatch}; 0 for none. */
  public long getByteCount() {
    return columns.getUnpackedSize();
  }

  /**
   * Returns the payload of the events added since the last call.
   *
   * @throws io.isoproof.history.HistoryFormatException if their unpacked size exceeds the limit
   */
  public byte[] finishBatch() {
    long unpackedSize = columns.getUnpackedSize();
    payload.clear();
    payload.writeByte(BatchFormat.VERSION);
    payload.writeUnsigned((unpackedSize + sweepWeight) / BatchFormat.WEIGHT_UNIT_BYTES);
    columns.writeTo(payload);
    columns.firstInvocation += getInvocationCount();
    columns.clear();
    sweepWeight = 0;
    BatchFormat.checkUnpackedSize(unpackedSize);
    return payload.toChecksummedArray();
  }
}
