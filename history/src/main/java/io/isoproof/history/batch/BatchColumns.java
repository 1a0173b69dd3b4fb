package io.isoproof.history.batch;

import io.isoproof.history.ClockSample;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.codec.PackedColumns;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The events of one batch, unpacked into reusable buffers. One thread owns an instance, and only
 * this package modifies it.
 */
public final class BatchColumns {
  public final RequestColumns invocations = new RequestColumns();
  public final CompletionColumns completions = new CompletionColumns();
  public final LongArrayList cancellations = new LongArrayList();
  public final List<ClockSample> clockSamples = new ArrayList<>();
  public final List<Handover> handovers = new ArrayList<>();
  public final List<String> controlRecords = new ArrayList<>();
  long firstInvocation;
  private long controlCharacterCount;

  BatchColumns() {}

  /** Returns the number of the first invocation, if there is one. */
  public long getFirstInvocation() {
    return firstInvocation;
  }

  public boolean hasOperations() {
    return invocations.getRequestCount() + completions.getRowCount() + cancellations.size() > 0;
  }

  /** Returns the nominal size in bytes, which does not depend on how well the values pack. */
  public long getUnpackedSize() {
    long eventCount =
        (long) invocations.getRequestCount()
            + completions.getRowCount()
            + cancellations.size()
            + clockSamples.size()
            + handovers.size()
            + controlRecords.size();
    long valueCount =
        (long) invocations.keys.size()
            + completions.requests.keys.size()
            + completions.elements.size();
    return BatchFormat.EVENT_BYTES * eventCount
        + BatchFormat.VALUE_BYTES * valueCount
        + completions.getCharacterCount()
        + controlCharacterCount;
  }

  void addControlRecord(String json) {
    controlRecords.add(json);
    controlCharacterCount += json.length();
  }

  void clear() {
    invocations.clear();
    completions.clear();
    cancellations.clear();
    clockSamples.clear();
    handovers.clear();
    controlRecords.clear();
    controlCharacterCount = 0;
  }

  /** Writes what follows the payload's version and weight. */
  void writeTo(ByteWriter writer) {
    writer.writeUnsigned(invocations.getRequestCount());
    if (invocations.getRequestCount() > 0) {
      writer.writeUnsigned(firstInvocation);
    }
    invocations.writeTo(writer);
    completions.writeTo(writer);
    writer.writeUnsigned(cancellations.size());
    PackedColumns.writeColumn(writer, cancellations);
    writer.writeUnsigned(clockSamples.size());
    clockSamples.forEach(sample -> ClockSampleCodec.writeSample(writer, sample));
    writer.writeUnsigned(handovers.size());
    handovers.forEach(handover -> ClockSampleCodec.writeHandover(writer, handover));
    writer.writeUnsigned(controlRecords.size());
    controlRecords.forEach(writer::writeString);
  }

  /** Replaces the contents with what {@link #writeTo} wrote. */
  void readFrom(ByteReader reader, int stream) {
    int invocationCount = BatchFormat.readInvocationCount(reader);
    firstInvocation = invocationCount == 0 ? 0 : BatchFormat.readInvocationNumber(reader);
    invocations.readFrom(reader, invocationCount);
    completions.readFrom(reader);
    int cancellationCount =
        reader.readBoundedInt("cancellation count", BatchFormat.MAX_EVENT_COUNT);
    PackedColumns.readBoundedColumn(
        reader, cancellationCount, cancellations, "invocation number", Batch.MAX_SEQUENCE);
    readRecords(reader, stream);
  }

  /** Reads the clock samples, handovers and control records, which end a payload of any version. */
  void readRecords(ByteReader reader, int stream) {
    clockSamples.clear();
    for (int remaining = reader.readCount("clock sample count"); remaining > 0; remaining--) {
      clockSamples.add(ClockSampleCodec.readSample(reader, stream));
    }
    handovers.clear();
    for (int remaining = reader.readCount("handover count"); remaining > 0; remaining--) {
      handovers.add(ClockSampleCodec.readHandover(reader, stream));
    }
    controlRecords.clear();
    controlCharacterCount = 0;
    for (int remaining = reader.readCount("control record count"); remaining > 0; remaining--) {
      addControlRecord(reader.readString());
    }
  }
}
