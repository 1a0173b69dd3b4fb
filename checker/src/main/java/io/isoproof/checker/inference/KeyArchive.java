package io.isoproof.checker.inference;

import io.isoproof.checker.graph.DistantEdgeBuffer;
import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.SweepKinds;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.NativeMemory;
import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Moves the state of idle keys off-heap and back, without loss.
 *
 * <p>A key has two records. The summary is all that a later read of the whole list needs, and stays
 * in memory if possible, because the final sweep reads summaries in no particular order. The
 * details are the first to go to scratch files. A summary begins with a slot for one such late
 * reader, and its {@link ArchiveHandle} has another for the sweep.
 *
 * <p>One thread owns an instance, and may use it for the records of any other.
 */
final class KeyArchive {
  static final long NOT_RECORDED = 0;

  private static final int SUMMARY_FIELD_COUNT = 5;
  private static final int READER_SLOT_BYTES = 5;
  private static final long READER_SLOT_MASK = (1L << (READER_SLOT_BYTES * Byte.SIZE)) - 1;

  private final InferenceContext context;
  private final EdgeBuffer edges;
  private final EdgePredictor predictor;
  private final ArchiveAllocators allocators;
  private final VarintWriter writer = new VarintWriter();
  private final VarintReader reader = new VarintReader();
  private final KeyDetailsCodec detailsCodec = new KeyDetailsCodec(writer, reader);
  private final VersionOrderCodec orderCodec = new VersionOrderCodec(writer, reader);

  // The fields of the summary whose header was read last.
  private int length;
  private boolean acceptsLateReaders;
  private long lastWriter;
  private long detailsAddress;

  /** See {@link KeyFinisher#addDecisiveWriters}. */
  private final LongArrayList decisiveWriters = new LongArrayList();

  KeyArchive(InferenceContext context, EdgeBuffer edges, ArchiveAllocators allocators) {
    this.context = context;
    this.edges = edges;
    this.allocators = allocators;
    predictor = new EdgePredictor(edges);
  }

  /** Returns the {@link ArchiveHandle} of a copy of {@code state}. */
  long archiveKey(KeyState state) {
    boolean needsFinishing = KeyFinisher.needsFinishing(state);
    boolean hasPrediction = needsFinishing && predictor.addPredictedEdges(state);
    length = state.length;
    acceptsLateReaders = state.isResolved() && !state.hasPartialWriter() && !hasPrediction;
    lastWriter = state.lastWriter;
    detailsCodec.writeDetails(state);
    detailsAddress =
        writer.storeRecord(allocators.getDetailsAllocator(state.key, needsFinishing), 0);
    decisiveWriters.clear();
    if (needsFinishing && !hasPrediction) {
      KeyFinisher.addDecisiveWriters(state, decisiveWriters);
    }
    writeHeader(needsFinishing);
    orderCodec.writeValues(state.orderValues, length);
    long handle =
        ArchiveHandle.pack(
            writer.storeRecord(allocators.getSummaryAllocator(state.key), READER_SLOT_BYTES),
            needsFinishing);
    return state.sweepReader == KeyState.NONE ? handle : ArchiveHandle.markSwept(handle);
  }

  /**
   * Records a read without restoring its key, if it returned exactly the archived version order,
   * that is no anomaly, and a slot is free. Returns the key's new handle. Otherwise it changes
   * nothing, and returns {@link #NOT_RECORDED}.
   */
  long tryRecordRead(long handle, GroupedBlock block, int operation, DistantEdgeBuffer sweepEdges) {
    int header = block.getHeader(operation);
    if (!OperationHeader.isRead(header)
        || !matchesOrder(handle, block.elements, block.getArgument(operation))) {
      return NOT_RECORDED;
    }
    long rank = block.getRank(operation);
    long newHandle = storeLateReader(handle, rank, OperationHeader.isSweep(header));
    if (newHandle != NOT_RECORDED
        && lastWriter != KeyState.NONE
        && !context.graph().getSweepKinds().isPinned(rank)) {
      if (OperationHeader.isSweep(header)) {
        sweepEdges.addEdge(lastWriter, rank, EdgeKind.WRITE_READ);
      } else {
        edges.addEdge(lastWriter, rank, EdgeKind.WRITE_READ);
      }
    }
    return newHandle;
  }

  /** Returns false if {@link KeyFinisher} would do nothing for an archived key now. */
  boolean isFinishingDue(long handle) {
    if (context.hasSweep() && !ArchiveHandle.isSwept(handle)) {
      return true;
    }
    if (!ArchiveHandle.needsFinishing(handle)) {
      return false;
    }
    readHeader(handle);
    boolean isDue = decisiveWriters.isEmpty();
    for (int index = 0; index < decisiveWriters.size(); index++) {
      isDue |= context.graph().getObservedRanks().contains(decisiveWriters.getLong(index));
    }
    return isDue;
  }

  /** Decodes an archived key into {@code state}, and leaves it archived. */
  void loadKey(long key, long handle, KeyState state) {
    readSummary(key, handle, state);
    readDetails(handle, state);
  }

  /** Decodes an archived key into {@code state}, and invalidates {@code handle}. */
  void restoreKey(long key, long handle, KeyState state) {
    long address = ArchiveHandle.getAddress(handle);
    readSummary(key, handle, state);
    long summaryBytes = reader.getAddress() - address;
    readDetails(handle, state);
    releaseRecord(allocators.getSummaryAllocator(key), address, summaryBytes);
    releaseRecord(
        allocators.getDetailsAllocator(key, ArchiveHandle.needsFinishing(handle)),
        detailsAddress,
        reader.getAddress() - detailsAddress);
    if (ArchiveHandle.needsFinishing(handle)) {
      removePredictedEdges(state);
    }
  }

  /** Removes the edges that were predicted when a loaded {@code state} was archived. */
  void removePredictedEdges(KeyState state) {
    predictor.removePredictedEdges(state);
  }

  /** The sweep restores a key once, so reuse would dirty old scratch pages for little gain. */
  private void releaseRecord(BumpAllocator allocator, long address, long byteCount) {
    if (!context.hasSweep()) {
      allocator.recycleRange(address, byteCount);
    } else {
      allocator.releaseRange(address, byteCount);
    }
  }

  private void writeHeader(boolean needsFinishing) {
    writer.beginRecord(length + decisiveWriters.size() + SUMMARY_FIELD_COUNT);
    writer.writeUnsigned((long) length << 1 | (acceptsLateReaders ? 1 : 0));
    writer.writeSigned(lastWriter);
    writer.writeUnsigned(detailsAddress);
    if (needsFinishing) {
      writer.writeUnsigned(decisiveWriters.size());
      decisiveWriters.forEach(writer::writeUnsigned);
    }
  }

  private void readHeader(long handle) {
    context.graph().getReadAhead().recordAccess(ArchiveHandle.getAddress(handle));
    reader.setAddress(ArchiveHandle.getAddress(handle) + READER_SLOT_BYTES);
    int lengthAndFlag = reader.readCount();
    length = lengthAndFlag >>> 1;
    acceptsLateReaders = (lengthAndFlag & 1) != 0;
    lastWriter = reader.readSigned();
    detailsAddress = reader.readUnsigned();
    decisiveWriters.clear();
    if (ArchiveHandle.needsFinishing(handle)) {
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        decisiveWriters.add(reader.readUnsigned());
      }
    }
  }

  private boolean matchesOrder(long handle, long[] pool, long range) {
    readHeader(handle);
    int offset = TransactionBlock.getReadOffset(range);
    return acceptsLateReaders
        && length == TransactionBlock.getReadLength(range)
        && Arrays.equals(orderCodec.readValues(length), 0, length, pool, offset, offset + length);
  }

  private long storeLateReader(long handle, long rank, boolean isSweep) {
    long sweepOffset = rank - context.firstSweepRank().get();
    if (isSweep && ArchiveHandle.canAddSweepOffset(handle, sweepOffset)) {
      return ArchiveHandle.addSweepOffset(handle, sweepOffset);
    }
    long address = ArchiveHandle.getAddress(handle);
    long word = NativeMemory.getLong(address);
    if ((word & READER_SLOT_MASK) != 0) {
      return NOT_RECORDED;
    }
    NativeMemory.putLong(address, word | (rank + 1) << 1 | (isSweep ? 1 : 0));
    return isSweep ? ArchiveHandle.markSwept(handle) : handle;
  }

  private void readSummary(long key, long handle, KeyState state) {
    readHeader(handle);
    state.reset(key);
    state.lastWriter = lastWriter;
    long[] values = orderCodec.readValues(length);
    for (int index = 0; index < length; index++) {
      state.extendOrder(state.elements.internElement(values[index]), values[index]);
    }
  }

  private void readDetails(long handle, KeyState state) {
    context.graph().limitMappedPages();
    context.graph().getReadAhead().recordAccess(detailsAddress);
    reader.setAddress(detailsAddress);
    detailsCodec.readDetails(state);
    int sweepOffset = ArchiveHandle.getSweepOffset(handle);
    if (sweepOffset != ArchiveHandle.NO_SWEEP_READER) {
      restoreLateReader(state, context.firstSweepRank().get() + sweepOffset, true);
    }
    long slot = NativeMemory.getLong(ArchiveHandle.getAddress(handle)) & READER_SLOT_MASK;
    if (slot != 0) {
      restoreLateReader(state, (slot >>> 1) - 1, (slot & 1) != 0);
    }
  }

  private void restoreLateReader(KeyState state, long rank, boolean isSweep) {
    SweepKinds kinds = context.graph().getSweepKinds();
    if (isSweep) {
      state.markSweepRead(rank, state.length, kinds);
      state.sweptLength = state.length;
    }
    if (!kinds.isPinned(rank)) {
      state.tailReaders.add(rank);
    }
    state.endRank = Math.max(state.endRank, rank + 1);
  }
}
