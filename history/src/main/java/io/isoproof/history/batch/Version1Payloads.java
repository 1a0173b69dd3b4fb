package io.isoproof.history.batch;

import io.isoproof.history.Outcome;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ByteReader;

/** Reads the payloads in stored logs of version 1, which has a row of varints for each event. */
final class Version1Payloads {
  static final int VERSION = 1;

  private static final int OUTCOME_MASK = 3;
  private static final int HAS_NODE = 1 << 2;
  private static final int HAS_ERROR = 1 << 3;
  private static final int HAS_DATABASE_TRANSACTION_ID = 1 << 4;
  private static final int HAS_WALL_TIMES = 1 << 5;
  private static final int MAX_COMPLETION_FLAGS = (1 << 6) - 1;

  private Version1Payloads() {}

  /** Replaces the contents of {@code target} with what follows the version and the weight. */
  static void readEvents(ByteReader reader, int stream, BatchColumns target) {
    target.clear();
    Request request = new Request();
    int invocationCount = BatchFormat.readInvocationCount(reader);
    target.firstInvocation = invocationCount == 0 ? 0 : BatchFormat.readInvocationNumber(reader);
    for (int index = 0; index < invocationCount; index++) {
      request.readOperations(reader);
      target.invocations.addRequest(request);
    }
    for (int remaining = reader.readCount("completion count"); remaining > 0; remaining--) {
      Completion completion = readCompletion(reader, stream);
      request.readOperations(reader);
      request.readResults(reader);
      target.completions.addCompletion(completion, request);
    }
    for (int remaining = reader.readCount("cancellation count"); remaining > 0; remaining--) {
      target.cancellations.add(BatchFormat.readInvocationNumber(reader));
    }
    target.readRecords(reader, stream);
  }

  private static Completion readCompletion(ByteReader reader, int stream) {
    long invocation = BatchFormat.readInvocationNumber(reader);
    int flags = reader.readBoundedInt("completion flags", MAX_COMPLETION_FLAGS);
    int outcomeCode = flags & OUTCOME_MASK;
    ByteReader.checkBound("outcome", outcomeCode, TransactionBlock.INDETERMINATE);
    return new Completion(
        invocation,
        Outcome.fromCode(outcomeCode),
        reader.readSigned(),
        readTiming(reader, stream, (flags & HAS_WALL_TIMES) != 0),
        (flags & HAS_NODE) == 0 ? null : reader.readString(),
        (flags & HAS_ERROR) == 0 ? null : reader.readString(),
        (flags & HAS_DATABASE_TRANSACTION_ID) == 0 ? null : reader.readString());
  }

  private static Timing readTiming(ByteReader reader, int stream, boolean hasWallTimes) {
    long startStamp = reader.readSigned();
    long endStamp = startStamp + reader.readSigned();
    return hasWallTimes
        ? new Timing(stream, startStamp, endStamp, reader.readSigned(), reader.readSigned())
        : Timing.ofEpochMicros(stream, startStamp, endStamp);
  }
}
