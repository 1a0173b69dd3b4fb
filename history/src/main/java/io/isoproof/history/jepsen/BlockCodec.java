package io.isoproof.history.jepsen;

import static java.lang.foreign.MemorySegment.ofArray;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Copies a block's columns to and from bytes, which never outlive the process. */
final class BlockCodec {
  private BlockCodec() {}

  static void writeBlock(TransactionBlock block, ByteWriter writer) {
    writer.writeUnsigned(block.getRowCount());
    writer.writeUnsigned(block.getOperationCount());
    writer.writeUnsigned(block.getKeyCount());
    writer.writeUnsigned(block.getElementCount());
    for (MemorySegment column : listColumns(block)) {
      byte[] bytes = column.toArray(JAVA_BYTE);
      writer.writeBytes(bytes, 0, bytes.length);
    }
  }

  static void readBlock(ByteReader reader, TransactionBlock block) {
    block.resize(
        reader.readCount("row count"),
        reader.readCount("operation count"),
        reader.readCount("key count"),
        reader.readCount("element count"));
    MemorySegment source = ofArray(reader.getBytes());
    for (MemorySegment column : listColumns(block)) {
      column.copyFrom(source.asSlice(reader.getPosition(), column.byteSize()));
      reader.skipBytes((int) column.byteSize());
    }
  }

  private static List<MemorySegment> listColumns(TransactionBlock block) {
    long rowCount = block.getRowCount();
    long operationCount = block.getOperationCount();
    return List.of(
        ofArray(block.getOutcomes()).asSlice(0, rowCount),
        ofArray(block.getSweepKinds()).asSlice(0, rowCount),
        ofArray(block.getOperationOffsets()).asSlice(0, (rowCount + 1) * Integer.BYTES),
        ofArray(block.getProcesses()).asSlice(0, rowCount * Long.BYTES),
        ofArray(block.getEarliestStarts()).asSlice(0, rowCount * Long.BYTES),
        ofArray(block.getLatestEnds()).asSlice(0, rowCount * Long.BYTES),
        ofArray(block.getWallStartMicros()).asSlice(0, rowCount * Long.BYTES),
        ofArray(block.getLatencyMicros()).asSlice(0, rowCount * Long.BYTES),
        ofArray(block.getKinds()).asSlice(0, operationCount),
        ofArray(block.getKeyIndexes()).asSlice(0, operationCount * Integer.BYTES),
        ofArray(block.getArguments()).asSlice(0, operationCount * Long.BYTES),
        ofArray(block.getKeys()).asSlice(0, (long) block.getKeyCount() * Long.BYTES),
        ofArray(block.getElements()).asSlice(0, (long) block.getElementCount() * Long.BYTES));
  }
}
