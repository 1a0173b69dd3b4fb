package io.isoproof.history.batch;

import io.isoproof.history.Outcome;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ByteReader;

/** Parses untrusted payloads. One thread owns an instance. */
public final class BatchDecoder {
  private final Request request = new Request();

  /**
   * Passes the events of {@code batch} to {@code visitor}.
   *
   * @throws io.isoproof.history.HistoryFormatException if the payload is malformed
   */
  public void decodeBatch(Batch batch, BatchVisitor visitor) {
    ByteReader.checkBound("batch sequence", batch.sequence(), Batch.MAX_SEQUENCE);
    ByteReader.checkBound("payload length", batch.payload().length, Batch.MAX_PAYLOAD_BYTES);
    ByteReader reader = ByteReader.ofChecksummed(batch.payload());
    readHeader(reader);
    readInvocations(reader, visitor);
    for (int remaining = reader.readCount("completion count"); remaining > 0; remaining--) {
      readCompletion(reader, batch.stream(), visitor);
    }
    for (int remaining = reader.readCount("cancellation count"); remaining > 0; remaining--) {
      visitor.visitCancellation(readInvocationNumber(reader));
    }
    for (int remaining = reader.readCount("clock sample count"); remaining > 0; remaining--) {
      visitor.visitClockSample(ClockSampleCodec.readSample(reader, batch.stream()));
    }
    for (int remaining = reader.readCount("handover count"); remaining > 0; remaining--) {
      visitor.visitHandover(ClockSampleCodec.readHandover(reader, batch.stream()));
    }
    for (int remaining = reader.readCount("control record count"); remaining > 0; remaining--) {
      visitor.visitControlRecord(reader.readString());
    }
    reader.requireEnd();
  }

  /** Checks the version, and returns the number of bytes that sweep completions occupy. */
  static int readHeader(ByteReader reader) {
    reader.readVersion("batch", BatchFormat.VERSION);
    return reader.readCount("sweep byte count");
  }

  private void readInvocations(ByteReader reader, BatchVisitor visitor) {
    int invocationCount = reader.readCount("invocation count");
    long firstInvocation = invocationCount == 0 ? 0 : readInvocationNumber(reader);
    for (int index = 0; index < invocationCount; index++) {
      int requestStart = reader.getPosition();
      request.readOperations(reader);
      visitor.visitInvocation(firstInvocation + index, request, requestStart, reader.getPosition());
    }
  }

  private void readCompletion(ByteReader reader, int stream, BatchVisitor visitor) {
    long invocation = readInvocationNumber(reader);
    int flags = reader.readBoundedInt("completion flags", BatchFormat.MAX_COMPLETION_FLAGS);
    int outcomeCode = flags & BatchFormat.OUTCOME_MASK;
    ByteReader.checkBound("outcome", outcomeCode, TransactionBlock.INDETERMINATE);
    Completion completion =
        new Completion(
            invocation,
            Outcome.fromCode(outcomeCode),
            reader.readSigned(),
            readTiming(reader, stream, (flags & BatchFormat.HAS_WALL_TIMES) != 0),
            (flags & BatchFormat.HAS_NODE) == 0 ? null : reader.readString(),
            (flags & BatchFormat.HAS_ERROR) == 0 ? null : reader.readString(),
            (flags & BatchFormat.HAS_DATABASE_TRANSACTION_ID) == 0 ? null : reader.readString());
    int requestStart = reader.getPosition();
    request.readOperations(reader);
    int requestEnd = reader.getPosition();
    request.readResults(reader);
    visitor.visitCompletion(completion, request, requestStart, requestEnd);
  }

  private static Timing readTiming(ByteReader reader, int stream, boolean hasWallTimes) {
    long startStamp = reader.readSigned();
    long endStamp = startStamp + reader.readSigned();
    return hasWallTimes
        ? new Timing(stream, startStamp, endStamp, reader.readSigned(), reader.readSigned())
        : Timing.ofEpochMicros(stream, startStamp, endStamp);
  }

  static long readInvocationNumber(ByteReader reader) {
    return reader.readBoundedLong("invocation number", Batch.MAX_SEQUENCE);
  }
}
