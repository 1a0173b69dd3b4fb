package io.isoproof.checker.inference;

import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.NativeMemory;
import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import io.isoproof.history.TransactionBlock;

/**
 * Moves the state of idle keys off-heap and back, without loss.
 *
 * <p>A key has two records. The summary is all that a later read of the whole list needs, and stays
 * in memory if possible, because the final sweep reads summaries in no particular order. The
 * details are the first to go to scratch files. A summary begins with slots for such late readers.
 *
 * <p>One thread owns an instance, and may use it for the records of any other.
 */
final class KeyArchive {
  /** One slot for the read after retirement and one for the sweep. */
  private static final int READER_SLOT_COUNT = 2;

  private static final int SUMMARY_FIELD_COUNT = 3;
  private static final int READER_SLOT_BYTES = 5;
  private static final long READER_SLOT_MASK = (1L << (READER_SLOT_BYTES * Byte.SIZE)) - 1;

  private final BumpAllocator summaryAllocator;
  private final BumpAllocator bulkAllocator;
  private final VarintWriter writer = new VarintWriter();
  private final VarintReader reader = new VarintReader();
  private final KeyDetailsCodec detailsCodec = new KeyDetailsCodec(writer, reader);

  KeyArchive(BumpAllocator summaryAllocator, BumpAllocator bulkAllocator) {
    this.summaryAllocator = summaryAllocator;
    this.bulkAllocator = bulkAllocator;
  }

  /** Returns whether {@link KeyFinisher} has anything to do for an archived key. */
  static boolean needsFinishing(long handle) {
    return (handle & 1) != 0;
  }

  /** Returns a non-zero handle to a copy of {@code state}. */
  long archiveKey(KeyState state) {
    boolean needsFinishing = KeyFinisher.needsFinishing(state);
    detailsCodec.writeDetails(state);
    long detailsAddress = writer.storeRecord(getDetailsAllocator(needsFinishing), 0);
    writer.beginRecord(state.length + SUMMARY_FIELD_COUNT);
    writer.writeUnsigned(
        (long) state.length << 1 | (state.isResolved() && !state.hasPartialWriter() ? 1 : 0));
    for (int index = 0; index < state.length; index++) {
      writer.writeSigned(state.orderValues[index]);
    }
    writer.writeSigned(state.lastWriter);
    writer.writeUnsigned(detailsAddress);
    return writer.storeRecord(summaryAllocator, READER_SLOT_COUNT * READER_SLOT_BYTES) << 1
        | (needsFinishing ? 1 : 0);
  }

  /**
   * Records a read without restoring its key, if it returned exactly the archived version order,
   * that is no anomaly, and a slot is free. Returns false, and changes nothing, otherwise.
   */
  boolean tryRecordRead(long handle, GroupedBlock block, int operation, EdgeBuffer edges) {
    long address = handle >>> 1;
    long slotsEnd = address + READER_SLOT_COUNT * READER_SLOT_BYTES;
    long slot = address;
    while (slot < slotsEnd && (NativeMemory.getLong(slot) & READER_SLOT_MASK) != 0) {
      slot += READER_SLOT_BYTES;
    }
    int header = block.headers[operation];
    reader.setAddress(slotsEnd);
    if (slot == slotsEnd
        || !OperationHeader.isRead(header)
        || !matchesOrder(block.elements, block.arguments[operation])) {
      return false;
    }
    long rank = block.getRank(operation);
    long slotValue = (rank + 1) << 1 | (OperationHeader.isSweep(header) ? 1 : 0);
    NativeMemory.putLong(slot, NativeMemory.getLong(slot) | slotValue);
    long lastWriter = reader.readSigned();
    if (lastWriter != KeyState.NONE) {
      edges.addEdge(lastWriter, rank, EdgeKind.WRITE_READ);
    }
    return true;
  }

  /**
   * Decodes an archived key into {@code state}. With {@code release}, the handle becomes invalid.
   */
  void restoreKey(long key, long handle, KeyState state, boolean release) {
    long address = handle >>> 1;
    state.reset(key);
    reader.setAddress(address + READER_SLOT_COUNT * READER_SLOT_BYTES);
    for (int remaining = reader.readCount() >>> 1; remaining > 0; remaining--) {
      long value = reader.readSigned();
      state.extendOrder(state.elements.internElement(value), value);
    }
    state.lastWriter = reader.readSigned();
    long detailsAddress = reader.readUnsigned();
    long summaryEnd = reader.getAddress();
    reader.setAddress(detailsAddress);
    detailsCodec.readDetails(state);

    restoreLateReaders(address, state);
    if (release) {
      summaryAllocator.releaseRange(address, summaryEnd - address);
      getDetailsAllocator(needsFinishing(handle))
          .releaseRange(detailsAddress, reader.getAddress() - detailsAddress);
    }
  }

  private BumpAllocator getDetailsAllocator(boolean needsFinishing) {
    return needsFinishing ? summaryAllocator : bulkAllocator;
  }

  private boolean matchesOrder(long[] pool, long range) {
    int offset = TransactionBlock.getReadOffset(range);
    int length = TransactionBlock.getReadLength(range);
    if (reader.readUnsigned() != ((long) length << 1 | 1)) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      if (reader.readSigned() != pool[offset + index]) {
        return false;
      }
    }
    return true;
  }

  private static void restoreLateReaders(long address, KeyState state) {
    for (int slot = 0; slot < READER_SLOT_COUNT; slot++) {
      long slotValue =
          NativeMemory.getLong(address + (long) slot * READER_SLOT_BYTES) & READER_SLOT_MASK;
      if (slotValue != 0) {
        long rank = (slotValue >>> 1) - 1;
        if ((slotValue & 1) != 0) {
          state.markSweepRead(rank, state.length);
        }
        state.tailReaders.add(rank);
        state.endRank = rank + 1;
      }
    }
  }
}
