package io.isoproof.history.batch;

import io.isoproof.history.ClockSample;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Collects the events of one stream and cuts them into payloads. Arguments are copied. Not
 * thread-safe: a process's workers share one instance under a lock.
 */
public final class BatchEncoder {
  private final EventList invocations = new EventList();
  private final EventList completions = new EventList();
  private final EventList cancellations = new EventList();
  private final EventList clockSamples = new EventList();
  private final EventList handovers = new EventList();
  private final EventList controlRecords = new EventList();
  private final EventList[] eventLists = {
    invocations, completions, cancellations, clockSamples, handovers, controlRecords
  };
  private final ByteWriter payload = new ByteWriter();
  private long nextInvocation;
  private int sweepBytes;

  /** The encoded events of one type. */
  private static final class EventList {
    final ByteWriter writer = new ByteWriter();
    int count;

    ByteWriter beginEvent() {
      count++;
      return writer;
    }
  }

  /** Returns a payload that holds one control record. */
  public static byte[] encodeControlRecord(String json) {
    BatchEncoder encoder = new BatchEncoder();
    encoder.addControlRecord(json);
    return encoder.finishBatch();
  }

  /** Adds an invocation, and returns its number in the stream: 0, 1, 2 and so on. */
  public long addInvocation(Request request) {
    request.writeOperations(invocations.beginEvent());
    return nextInvocation++;
  }

  /**
   * Adds the completion of an invocation. A worker must add its completions in execution order.
   *
   * @param request the invocation's request, with the results that its reads have
   */
  public void addCompletion(Completion completion, Request request) {
    Timing timing = completion.timing();
    long duration = timing.endStamp() - timing.startStamp();
    boolean hasWallTimes =
        timing.wallStartMicros() != timing.startStamp() || timing.latencyMicros() != duration;
    ByteWriter writer = completions.beginEvent();
    writer.writeUnsigned(completion.invocation());
    writer.writeByte(getFlags(completion) | (hasWallTimes ? BatchFormat.HAS_WALL_TIMES : 0));
    writer.writeSigned(completion.process());
    writer.writeSigned(timing.startStamp());
    writer.writeSigned(duration);
    if (hasWallTimes) {
      writer.writeSigned(timing.wallStartMicros());
      writer.writeSigned(timing.latencyMicros());
    }
    writeIfPresent(writer, completion.node());
    writeIfPresent(writer, completion.error());
    writeIfPresent(writer, completion.databaseTransactionId());
    int requestStart = writer.getSize();
    request.writeOperations(writer);
    request.writeResults(writer);
    sweepBytes += request.getSweepKind() != SweepKind.NONE ? writer.getSize() - requestStart : 0;
  }

  /** Completes an invocation that never reached the database, and so is no transaction. */
  public void addCancellation(long invocation) {
    cancellations.beginEvent().writeUnsigned(invocation);
  }

  /** Adds a sample. Workers add theirs through a {@link ClockSampler}. */
  public void addClockSample(ClockSample sample) {
    ClockSampleCodec.writeSample(clockSamples.beginEvent(), sample);
  }

  public void addHandover(Handover handover) {
    ClockSampleCodec.writeHandover(handovers.beginEvent(), handover);
  }

  public void addControlRecord(String json) {
    controlRecords.beginEvent().writeString(json);
  }

  /** Sets the number of the next batch's first invocation, to encode from mid-stream. */
  public void setNextInvocation(long invocation) {
    if (invocations.count > 0) {
      throw new IllegalStateException(
          "the batch already has " + invocations.count + " invocations");
    }
    nextInvocation = invocation;
  }

  /** Returns the number of invocations since the last {@link #finishBatch}. */
  public int getInvocationCount() {
    return invocations.count;
  }

  /** Returns whether the batch has an invocation, a completion or a cancellation. */
  public boolean hasOperations() {
    return invocations.count + completions.count + cancellations.count > 0;
  }

  /** Returns the size of the events since the last {@link #finishBatch}; 0 if there is none. */
  public int getByteCount() {
    int byteCount = 0;
    for (EventList events : eventLists) {
      byteCount += events.writer.getSize();
    }
    return byteCount;
  }

  /** Returns the payload of the events added since the last call. */
  public byte[] finishBatch() {
    payload.clear();
    payload.writeByte(BatchFormat.VERSION);
    payload.writeUnsigned(sweepBytes);
    sweepBytes = 0;
    for (EventList events : eventLists) {
      payload.writeUnsigned(events.count);
      if (events.equals(invocations) && events.count > 0) {
        payload.writeUnsigned(nextInvocation - events.count);
      }
      payload.writeBytes(events.writer);
      events.writer.clear();
      events.count = 0;
    }
    return payload.toChecksummedArray();
  }

  private static int getFlags(Completion completion) {
    return completion.outcome().getCode()
        | (completion.node() == null ? 0 : BatchFormat.HAS_NODE)
        | (completion.error() == null ? 0 : BatchFormat.HAS_ERROR)
        | (completion.databaseTransactionId() == null
            ? 0
            : BatchFormat.HAS_DATABASE_TRANSACTION_ID);
  }

  private static void writeIfPresent(ByteWriter writer, @Nullable String value) {
    if (value != null) {
      writer.writeString(value);
    }
  }
}
