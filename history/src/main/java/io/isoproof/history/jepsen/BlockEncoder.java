package io.isoproof.history.jepsen;

import io.isoproof.history.Outcome;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.TransactionBlockBuilder;
import io.isoproof.history.codec.ByteWriter;

/**
 * Stores a chunk's transactions as one block: the columns of {@link BlockCodec}, and then each
 * row's ID, node and error for {@link DecodedTransactions}. One thread owns an instance.
 */
final class BlockEncoder {
  /** Nodes and errors are for display only, so longer ones are truncated. */
  private static final int MAX_DISPLAY_BYTES = 256;

  private static final long NANOS_PER_MICRO = 1000;

  private final boolean stampsAreTimes;
  private final BlockStore store;
  private final TransactionBlockBuilder builder = new TransactionBlockBuilder();
  private final TransactionBlock block = new TransactionBlock();
  private final ByteWriter writer = new ByteWriter();
  private int maxWordCount;

  BlockEncoder(boolean stampsAreTimes, BlockStore store) {
    this.stampsAreTimes = stampsAreTimes;
    this.store = store;
  }

  void storeBlock(Chunk chunk) {
    for (Operation last : chunk.transactions) {
      addTransaction(last);
    }
    store.recordWordCount(maxWordCount);
    builder.buildInto(block);
    writer.clear();
    BlockCodec.writeBlock(block, writer);
    writeDisplayFields(chunk);
    store.writeBlock(chunk.sequence, block.getRowCount(), writer.toByteArray());
  }

  private void addTransaction(Operation last) {
    Operation invocation = last.invocation;
    Outcome outcome = last.outcome;
    // A client that fails may report only some of the micro-operations that it sent.
    boolean isOk = outcome == Outcome.OK;
    Operation source =
        !isOk && invocation != null && last.microOperationCount < invocation.microOperationCount
            ? invocation
            : last;
    builder.beginTransaction(
        outcome == null ? Outcome.INDETERMINATE : outcome,
        source.qualifiedProcess,
        last.sweepKind,
        invocation == null ? Timing.NO_START : getStartStamp(invocation, last),
        outcome == null
            ? Timing.NO_END
            : getEndStamp(invocation == null ? last : invocation, last));
    if (invocation != null && invocation.time >= 0) {
      boolean hasLatency = outcome != null && last.time >= invocation.time;
      builder.setWallTimes(
          invocation.time / NANOS_PER_MICRO,
          hasLatency ? (last.time - invocation.time) / NANOS_PER_MICRO : Timing.UNKNOWN);
    }
    addMicroOperations(source, isOk);
  }

  /** {@code :time} can go backwards, and a transaction must not precede itself. */
  private long getStartStamp(Operation first, Operation last) {
    return stampsAreTimes ? Math.min(first.time, last.time) : first.ordinal;
  }

  private long getEndStamp(Operation first, Operation last) {
    return stampsAreTimes ? Math.max(first.time, last.time) : last.ordinal;
  }

  private void addMicroOperations(Operation operation, boolean hasResults) {
    long[] words = operation.words.elements();
    int end = operation.wordEnd;
    maxWordCount = Math.max(maxWordCount, end - operation.wordStart);
    for (int index = 0, word = operation.wordStart;
        word < end;
        index++, word = operation.skipMicroOperation(word)) {
      if (words[word + 1] == Operation.APPEND_MARKER) {
        builder.addAppend(words[word], words[word + 2]);
      } else if (hasResults) {
        builder.addRead(
            words[word], words, word + 2, (int) words[word + 1], operation.getQueryKind(index));
      } else {
        builder.addReadWithoutResult(words[word]);
      }
    }
  }

  private void writeDisplayFields(Chunk chunk) {
    byte[] text = chunk.text.getTerminatedBytes();
    long previousId = 0;
    for (Operation last : chunk.transactions) {
      long id = last.index == Operation.ABSENT ? last.ordinal : last.index;
      writer.writeSigned(id - previousId);
      previousId = id;
      writeText(text, last.nodeStart, last.nodeEnd);
      writeText(text, last.errorStart, last.errorEnd);
    }
  }

  private void writeText(byte[] text, int start, int end) {
    int length = Math.min(end - start, MAX_DISPLAY_BYTES);
    while (length > 0 && isContinuationByte(text[start + length])) {
      length--;
    }
    writer.writeUnsigned(length);
    writer.writeBytes(text, start, length);
  }

  private static boolean isContinuationByte(byte value) {
    return (value & 0xc0) == 0x80;
  }
}
