package io.isoproof.history.jepsen;

import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;

/**
 * The scratch encoding of a block's columns as variable-length integers. It never outlives the
 * process, so it has no version and no checksum.
 */
final class BlockCodec {
  private BlockCodec() {}

  /** Writes what {@link #readColumns} reads, and then what {@link #readWallTimes} reads. */
  static void writeBlock(TransactionBlock block, ByteWriter writer) {
    int rowCount = block.getRowCount();
    writer.writeUnsigned(rowCount);
    writer.writeUnsigned(block.getOperationCount());
    writer.writeUnsigned(block.getKeyCount());
    writer.writeUnsigned(block.getElementCount());
    writeRows(block, writer);
    writeOperations(block, writer);
    writeDeltas(block.getProcesses(), rowCount, writer);
    writeDeltas(block.getEarliestStarts(), rowCount, writer);
    writeDeltas(block.getLatestEnds(), rowCount, writer);
    writeDeltas(block.getKeys(), block.getKeyCount(), writer);
    writeDeltas(block.getElements(), block.getElementCount(), writer);
    writeDeltas(block.getWallStartMicros(), rowCount, writer);
    writeDeltas(block.getLatencyMicros(), rowCount, writer);
  }

  static void readColumns(ByteReader reader, TransactionBlock block) {
    int rowCount = reader.readCount("row count");
    block.resize(
        rowCount,
        reader.readCount("operation count"),
        reader.readCount("key count"),
        reader.readCount("element count"));
    readRows(reader, block);
    readOperations(reader, block);
    readDeltas(reader, block.getProcesses(), rowCount);
    readDeltas(reader, block.getEarliestStarts(), rowCount);
    readDeltas(reader, block.getLatestEnds(), rowCount);
    readDeltas(reader, block.getKeys(), block.getKeyCount());
    readDeltas(reader, block.getElements(), block.getElementCount());
  }

  static void readWallTimes(ByteReader reader, TransactionBlock block) {
    readDeltas(reader, block.getWallStartMicros(), block.getRowCount());
    readDeltas(reader, block.getLatencyMicros(), block.getRowCount());
  }

  private static void writeRows(TransactionBlock block, ByteWriter writer) {
    int[] offsets = block.getOperationOffsets();
    for (int row = 0; row < block.getRowCount(); row++) {
      long operationCount = (long) offsets[row + 1] - offsets[row];
      writer.writeUnsigned(
          operationCount << 4 | block.getSweepKinds()[row] << 2 | block.getOutcomes()[row]);
    }
  }

  private static void readRows(ByteReader reader, TransactionBlock block) {
    int[] offsets = block.getOperationOffsets();
    offsets[0] = 0;
    for (int row = 0; row < block.getRowCount(); row++) {
      long header = reader.readUnsigned();
      block.getOutcomes()[row] = (byte) (header & 3);
      block.getSweepKinds()[row] = (byte) ((header >>> 2) & 3);
      offsets[row + 1] = offsets[row] + (int) (header >>> 4);
    }
  }

  private static void writeOperations(TransactionBlock block, ByteWriter writer) {
    for (int operation = 0; operation < block.getOperationCount(); operation++) {
      byte kind = block.getKinds()[operation];
      long argument = block.getArguments()[operation];
      writer.writeUnsigned(
          (long) block.getKeyIndexes()[operation] << 4
              | block.getQueryKinds()[operation] << 2
              | kind);
      if (kind == TransactionBlock.APPEND) {
        writer.writeSigned(argument);
      } else if (kind == TransactionBlock.READ) {
        writer.writeUnsigned(TransactionBlock.getReadOffset(argument));
        writer.writeUnsigned(TransactionBlock.getReadLength(argument));
      }
    }
  }

  private static void readOperations(ByteReader reader, TransactionBlock block) {
    for (int operation = 0; operation < block.getOperationCount(); operation++) {
      long header = reader.readUnsigned();
      byte kind = (byte) (header & 3);
      block.getKinds()[operation] = kind;
      block.getQueryKinds()[operation] = (byte) ((header >>> 2) & 3);
      block.getKeyIndexes()[operation] = (int) (header >>> 4);
      block.getArguments()[operation] =
          switch (kind) {
            case TransactionBlock.APPEND -> reader.readSigned();
            case TransactionBlock.READ ->
                TransactionBlock.packRead((int) reader.readUnsigned(), (int) reader.readUnsigned());
            default -> 0;
          };
    }
  }

  private static void writeDeltas(long[] column, int count, ByteWriter writer) {
    long previous = 0;
    for (int index = 0; index < count; index++) {
      writer.writeSigned(column[index] - previous);
      previous = column[index];
    }
  }

  private static void readDeltas(ByteReader reader, long[] column, int count) {
    long value = 0;
    for (int index = 0; index < count; index++) {
      value += reader.readSigned();
      column[index] = value;
    }
  }
}
