package io.isoproof.history.batch;

import io.isoproof.history.codec.ByteReader;

/**
 * Parses untrusted payloads. Methods throw {@link io.isoproof.history.HistoryFormatException} if
 * one is malformed. One thread owns an instance.
 */
public final class BatchDecoder {
  private final BatchColumns columns = new BatchColumns();
  private final Request request = new Request();

  /** Returns the events of {@code batch}, in buffers that the next call overwrites. */
  public BatchColumns decodeColumns(Batch batch) {
    ByteReader.checkBound("batch sequence", batch.sequence(), Batch.MAX_SEQUENCE);
    ByteReader.checkBound("payload length", batch.payload().length, Batch.MAX_PAYLOAD_BYTES);
    ByteReader reader = ByteReader.ofChecksummed(batch.payload());
    int version = BatchFormat.readVersion(reader);
    BatchFormat.readAddedWeight(reader);
    if (version == Version1Payloads.VERSION) {
      Version1Payloads.readEvents(reader, batch.stream(), columns);
    } else {
      columns.readFrom(reader, batch.stream());
    }
    reader.requireEnd();
    BatchFormat.checkUnpackedSize(columns.getUnpackedSize());
    return columns;
  }

  /** Passes the events of {@code batch} to {@code visitor}. */
  public void decodeBatch(Batch batch, BatchVisitor visitor) {
    decodeColumns(batch);
    for (int index = 0; index < columns.invocations.getRequestCount(); index++) {
      columns.invocations.copyRequest(index, request);
      visitor.visitInvocation(columns.firstInvocation + index, request);
    }
    columns.completions.visitRows(batch.stream(), request, visitor);
    columns.cancellations.longStream().forEach(visitor::visitCancellation);
    columns.clockSamples.forEach(visitor::visitClockSample);
    columns.handovers.forEach(visitor::visitHandover);
    columns.controlRecords.forEach(visitor::visitControlRecord);
  }
}
