package io.isoproof.checker.graph;

import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The real-time intervals of all transactions, in the pages of the dependency graph. Any thread may
 * add a block; the pipeline's thread calls {@link #growTo} before that and {@link #publish} after.
 */
public final class Timeline {
  private final DependencyGraph graph;
  private final List<PageSlot> slots = new ArrayList<>();
  private final Queue<Intervals> spareIntervals = new ConcurrentLinkedQueue<>();
  private long[] suffixMinEnds = LongArrays.EMPTY_ARRAY;
  private long transactionCount;

  /** The unpacked rows of a page that is not yet full. */
  private static final class Intervals {
    long[] starts = LongArrays.EMPTY_ARRAY;
    long[] ends = LongArrays.EMPTY_ARRAY;
  }

  /** One page. Its monitor guards it while blocks are added. */
  private static final class PageSlot {
    @Nullable Intervals intervals;
    int rowCount;
    long minEnd = Timing.NO_END;
    TimePage page = TimePage.EMPTY;
  }

  public Timeline(DependencyGraph graph) {
    this.graph = graph;
  }

  public void growTo(long newTransactionCount) {
    transactionCount = newTransactionCount;
    while ((long) slots.size() << graph.getPageShift() < transactionCount) {
      slots.add(new PageSlot());
    }
  }

  public void addBlock(TransactionBlock block, long baseRank, TimePageBuilder builder) {
    for (int blockRow = 0; blockRow < block.getRowCount(); ) {
      int pageRow = graph.getRow(baseRank + blockRow);
      int count = Math.min(block.getRowCount() - blockRow, graph.getPageSize() - pageRow);
      PageSlot slot = slots.get(graph.getPageIndex(baseRank + blockRow));
      synchronized (slot) {
        Intervals intervals = reserveRows(slot, pageRow + count);
        copyRows(block, blockRow, intervals, pageRow, count);
        slot.rowCount += count;
        if (slot.rowCount == graph.getPageSize()) {
          packPage(slot, intervals, builder);
          slot.intervals = null;
          spareIntervals.add(intervals);
        }
      }
      blockRow += count;
    }
  }

  /** Makes all added blocks visible to queries. */
  public void publish(TimePageBuilder builder) {
    suffixMinEnds = new long[slots.size()];
    long minEnd = Timing.NO_END;
    for (int index = slots.size() - 1; index >= 0; index--) {
      PageSlot slot = slots.get(index);
      if (slot.intervals != null) {
        packPage(slot, slot.intervals, builder);
      }
      minEnd = Math.min(minEnd, slot.minEnd);
      suffixMinEnds[index] = minEnd;
    }
  }

  public TimePage getPage(int pageIndex) {
    return pageIndex < slots.size() ? slots.get(pageIndex).page : TimePage.EMPTY;
  }

  /** Returns the number of leading pages that will never change. */
  public int getFullPageCount() {
    return graph.getPageIndex(transactionCount);
  }

  /** Returns the least end of an ok transaction in the page at {@code pageIndex} or a later one. */
  public long getMinEndFrom(int pageIndex) {
    return pageIndex < suffixMinEnds.length ? suffixMinEnds[pageIndex] : Timing.NO_END;
  }

  /** Returns the earliest start of a vertex. An auxiliary vertex follows nothing. */
  public long getStart(long vertex) {
    return vertex < transactionCount
        ? slots.get(graph.getPageIndex(vertex)).page.starts().get(graph.getRow(vertex))
        : Timing.NO_START;
  }

  /** Returns the latest end of a transaction whose outcome is ok. */
  public long getEnd(long rank) {
    return getPage(graph.getPageIndex(rank)).ends().get(graph.getRow(rank));
  }

  /** Returns bits for the rows from {@code rank} to the end of its group, set for outcome ok. */
  public long getOkMask(long rank) {
    int row = graph.getRow(rank);
    return getPage(graph.getPageIndex(rank)).okMasks().get(row / TimePage.GROUP_SIZE)
        >>> (row % TimePage.GROUP_SIZE);
  }

  /** Returns false if the check needs no real-time order, so that no block is added. */
  public boolean isUsed() {
    return transactionCount > 0;
  }

  private Intervals reserveRows(PageSlot slot, int rowCount) {
    if (slot.intervals == null) {
      slot.intervals = Objects.requireNonNullElseGet(spareIntervals.poll(), Intervals::new);
    }
    Intervals intervals = slot.intervals;
    intervals.starts = LongArrays.grow(intervals.starts, rowCount);
    intervals.ends = LongArrays.grow(intervals.ends, rowCount);
    return intervals;
  }

  private static void copyRows(
      TransactionBlock block, int blockRow, Intervals target, int pageRow, int count) {
    System.arraycopy(block.getEarliestStarts(), blockRow, target.starts, pageRow, count);
    byte[] outcomes = block.getOutcomes();
    long[] ends = block.getLatestEnds();
    for (int index = 0; index < count; index++) {
      long notOk = ((long) TransactionBlock.OK - outcomes[blockRow + index]) >> 63;
      target.ends[pageRow + index] =
          (ends[blockRow + index] & ~notOk) | (TimePageBuilder.NOT_OK & notOk);
    }
  }

  private static void packPage(PageSlot slot, Intervals intervals, TimePageBuilder builder) {
    builder.releasePage(slot.page);
    slot.page = builder.buildPage(intervals.starts, intervals.ends, slot.rowCount);
    slot.minEnd = slot.page.getMinEndFrom(0);
  }
}
