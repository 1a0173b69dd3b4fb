package io.isoproof.checker.inference.archive;

import io.isoproof.checker.graph.DistantEdgeBuffer;
import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.SweepKinds;
import io.isoproof.checker.inference.finishing.KeyFinalizer;
import io.isoproof.checker.inference.finishing.KeyFinalizer.Finalization;
import io.isoproof.checker.inference.grouping.GroupedBlock;
import io.isoproof.checker.inference.grouping.OperationHeader;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.ListSum;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Moves the state of idle keys off-heap and back, without loss.
 *
 * <p>A key has two records, which are appended to two logs. Its {@link KeySummary} stays in memory
 * if possible, because the final sweep reads it. Only the slow path reads its details, so they are
 * the first to go to scratch files.
 *
 * <p>One thread owns an instance, and may use it for the records of any other.
 */
public final class KeyArchive {
  public static final long NOT_RECORDED = 0;

  /** Each read follows the records of all earlier late readers. A key with more is restored. */
  private static final int MAX_LATE_READER_COUNT = 16;

  private final InferenceContext context;
  private final EdgeBuffer edges;
  private final DistantEdgeBuffer sweepEdges;
  private final KeyFinalizer finalizer;
  private final ArchiveAllocators allocators;
  private final BumpAllocator detailsAllocator;
  private final VarintWriter writer = new VarintWriter();
  private final VarintReader reader = new VarintReader();
  private final KeyDetailsCodec detailsCodec = new KeyDetailsCodec(writer, reader);
  private final KeySummary summary;
  private final RangeTotals totals = new RangeTotals();
  private long readCount;

  public KeyArchive(
      InferenceContext context,
      EdgeBuffer edges,
      DistantEdgeBuffer sweepEdges,
      ArchiveAllocators allocators) {
    this.context = context;
    this.edges = edges;
    this.sweepEdges = sweepEdges;
    this.allocators = allocators;
    detailsAllocator = allocators.createDetailsAllocator();
    finalizer = new KeyFinalizer(context, edges);
    summary = new KeySummary(writer, context.graph().getReadAhead());
  }

  /** Returns the number of reads that were recorded without restoring their key. */
  public long getReadCount() {
    return readCount;
  }

  /** See {@link KeyFinalizer#getUnreadAppendCount}. */
  public long getUnreadAppendCount() {
    return finalizer.getUnreadAppendCount();
  }

  /** See {@link KeyFinalizer#getUnreadIndeterminateCount}. */
  public long getUnreadIndeterminateCount() {
    return finalizer.getUnreadIndeterminateCount();
  }

  /**
   * Returns the {@link ArchiveHandle} of a copy of {@code state}.
   *
   * @param isTemporary whether the key is still in use. It is then not finalized, and its records
   *     are kept apart, where their space is reused
   */
  public long archiveKey(KeyState state, boolean isTemporary) {
    Finalization finalization =
        isTemporary ? KeyFinalizer.classifyKey(state) : finalizer.finalizeKey(state);
    summary.placement = choosePlacement(state, isTemporary, finalization);
    if (finalization == Finalization.EXPECTS_READ) {
      summary.length = KeyFinalizer.computeExpectedLength(state);
      summary.lastWriter = Append.getRank(state.getAppendAt(summary.length - 1));
      summary.acceptsReads = true;
    } else {
      summary.length = state.length;
      summary.lastWriter = state.lastWriter;
      summary.acceptsReads = finalization == Finalization.COMPLETE && !state.hasPartialWriter();
    }
    BumpAllocator allocator = allocators.getSummaryAllocator(state.key, summary.placement);
    detailsCodec.writeDetails(state, summary.length);
    summary.detailsAddress =
        summary.placement == RecordPlacement.RETIRED
            ? writer.storeRecord(detailsAllocator, 1)
            : writer.storeRecord(allocator, ArchiveHandle.ALIGNMENT);
    long handle = ArchiveHandle.pack(summary.storeSummary(state.elements, allocator), finalization);
    return state.sweepReader == KeyState.NONE ? handle : ArchiveHandle.markSwept(handle);
  }

  /**
   * Records the operations {@code [from, to)} without restoring their key, if each of their
   * transactions only read the expected list, and returns the key's new handle. Otherwise it
   * changes nothing, and returns {@link #NOT_RECORDED}.
   */
  public long tryRecordReads(long key, long handle, GroupedBlock block, int from, int to) {
    summary.loadSummary(handle);
    for (int operation = from; operation < to; operation++) {
      if (summary.lateReaders.size() + operation - from == MAX_LATE_READER_COUNT
          || !isExpectedRead(block, operation)
          || (operation > from && block.getRank(operation) == block.getRank(operation - 1))) {
        return NOT_RECORDED;
      }
    }
    for (int operation = from; operation < to; operation++) {
      handle =
          recordExpectedRead(
              key,
              handle,
              block.getRank(operation),
              OperationHeader.isSweep(block.getHeader(operation)));
    }
    return handle;
  }

  /**
   * Returns this thread's part of the archived keys' totals. The sums have the keys that are {@link
   * ArchiveHandle#isSummed}.
   */
  public RangeTotals getTotals() {
    return totals;
  }

  /** Call this for each change of a key's index entry, while the records of both exist. */
  public void updateTotals(long key, long oldEntry, long newEntry) {
    if (!context.settings().expectsDigests()) {
      return;
    }
    if (ArchiveHandle.isSummed(oldEntry) && !ArchiveHandle.isSummed(newEntry)) {
      addSummary(key, oldEntry, totals.getSum(key), -1);
    } else if (ArchiveHandle.isSummed(newEntry) && !ArchiveHandle.isSummed(oldEntry)) {
      addSummary(key, newEntry, totals.getSum(key), 1);
    }
    totals.addUnsweptCount(
        key,
        (ArchiveHandle.isUnswept(newEntry) ? 1 : 0) - (ArchiveHandle.isUnswept(oldEntry) ? 1 : 0));
  }

  /** Adds the summary's list to {@code sum} with {@code sign}, without decoding the details. */
  public void addSummary(long key, long handle, ListSum sum, int sign) {
    summary.loadSummary(handle);
    sum.addList(key, summary.getValues(), summary.length, sign);
  }

  /** Decodes an archived key into an empty {@code state}, and leaves it archived. */
  public void loadKey(long handle, KeyState state) {
    context.graph().limitMappedPages();
    summary.loadSummary(handle);
    context.graph().getReadAhead().recordAccess(summary.detailsAddress);
    reader.setAddress(summary.detailsAddress);
    detailsCodec.readDetails(state, summary.getValues(), summary.length);
    LongArrayList lateReaders = summary.lateReaders;
    int sweepOffset = ArchiveHandle.getSweepOffset(handle);
    if (sweepOffset != ArchiveHandle.NO_SWEEP_READER) {
      lateReaders.add(KeySummary.packReader(context.firstSweepRank().get() + sweepOffset, true));
    }
    lateReaders.unstableSort(null);
    for (int index = 0; index < lateReaders.size(); index++) {
      long lateReader = lateReaders.getLong(index);
      restoreLateReader(
          state, KeySummary.getReaderRank(lateReader), KeySummary.isSweepReader(lateReader));
    }
  }

  /** Decodes an archived key into an empty {@code state}, and invalidates {@code handle}. */
  public void restoreKey(long handle, KeyState state) {
    loadKey(handle, state);
    revertFinalization(handle, state);
    BumpAllocator allocator = allocators.getSummaryAllocator(state.key, summary.placement);
    long summaryBytes = alignSize(summary.getEndAddress() - summary.getAddress());
    long detailsBytes = reader.getAddress() - summary.detailsAddress;
    if (summary.placement != RecordPlacement.RETIRED) {
      allocator.recycleRange(summary.getAddress(), summaryBytes);
      allocator.recycleRange(summary.detailsAddress, alignSize(detailsBytes));
    } else {
      allocator.releaseRange(summary.getAddress(), summaryBytes);
      detailsAllocator.releaseRange(summary.detailsAddress, detailsBytes);
    }
  }

  /** Removes the edges that a loaded {@code state} was given when it was archived. */
  public void revertFinalization(long handle, KeyState state) {
    finalizer.revertFinalization(state, ArchiveHandle.getFinalization(handle));
  }

  /** Without digests, the sweep reads every key, so the end of the history favors none. */
  private RecordPlacement choosePlacement(
      KeyState state, boolean isTemporary, Finalization finalization) {
    if (isTemporary) {
      return RecordPlacement.TEMPORARY;
    }
    return context.settings().expectsDigests()
            && (finalization != Finalization.COMPLETE || state.isIrregular())
        ? RecordPlacement.WORK_LIST
        : RecordPlacement.RETIRED;
  }

  private static long alignSize(long byteCount) {
    return Math.ceilDiv(byteCount, ArchiveHandle.ALIGNMENT) * ArchiveHandle.ALIGNMENT;
  }

  private boolean isExpectedRead(GroupedBlock block, int operation) {
    if (!summary.acceptsReads || !OperationHeader.isRead(block.getHeader(operation))) {
      return false;
    }
    long range = block.getReadRange(operation);
    int length = TransactionBlock.getReadLength(range);
    return !OperationHeader.hasMissingRow(block.getHeader(operation), length)
        && summary.matchesList(block.elements, TransactionBlock.getReadOffset(range), length);
  }

  /** Records a read of the loaded summary's list, and returns the key's new handle. */
  private long recordExpectedRead(long key, long handle, long rank, boolean isSweep) {
    readCount++;
    boolean isPinned = context.graph().getSweepKinds().isPinned(rank);
    if (isPinned && ArchiveHandle.isSwept(handle)) {
      return handle;
    }
    if (summary.lastWriter != KeyState.NONE && !isPinned) {
      if (isSweep) {
        sweepEdges.addEdge(summary.lastWriter, rank, EdgeKind.WRITE_READ);
      } else {
        edges.addEdge(summary.lastWriter, rank, EdgeKind.WRITE_READ);
      }
    }
    long newHandle = ArchiveHandle.markComplete(handle);
    long sweepOffset = rank - context.firstSweepRank().get();
    if (isSweep && ArchiveHandle.canAddSweepOffset(handle, sweepOffset)) {
      return ArchiveHandle.addSweepOffset(newHandle, sweepOffset);
    }
    long address =
        summary.storeLateReader(
            ArchiveHandle.getAddress(handle),
            KeySummary.packReader(rank, isSweep),
            allocators.getSummaryAllocator(key, RecordPlacement.RETIRED));
    return ArchiveHandle.replaceAddress(
        isSweep ? ArchiveHandle.markSwept(newHandle) : newHandle, address);
  }

  private void restoreLateReader(KeyState state, long rank, boolean isSweep) {
    if (state.length < summary.length) {
      KeyFinalizer.applyExpectedRead(state, rank, isSweep);
    }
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
