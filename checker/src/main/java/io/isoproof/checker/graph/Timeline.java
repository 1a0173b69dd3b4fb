package io.isoproof.checker.graph;

import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The real-time intervals of all transactions, in the pages of the dependency graph. Any thread may
 * add a block; the pipeline's thread calls {@link #growTo} before that and {@link #publish} after.
 */
public final class Timeline {
  /** The sweep's many small blocks share the last pages, which {@link #publish} packs once. */
  private static final int MAX_UNPACKED_PAGE_COUNT = 16;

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
    TimePage page = TimePage.EMPTY;
    int version;

    /** Whether {@link #intervals} has replaced rows that {@link #page} lacks. */
    boolean isReplaced;

    /** The least old or new end, if rows were replaced since the last {@link #publish}. */
    long minReplacedEnd = Timing.NO_END;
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
    writeBlock(block, baseRank, builder, false);
  }

  /** Replaces the times of a block that was added before. */
  public void replaceBlock(TransactionBlock block, long baseRank, TimePageBuilder builder) {
    writeBlock(block, baseRank, builder, true);
  }

  /**
   * Sets the times of a block of a finished history, in the pages where it has any. All other rows
   * have no times.
   */
  public void addSparseBlock(TransactionBlock block, long baseRank, TimePageBuilder builder) {
    for (int blockRow = 0, count; blockRow < block.getRowCount(); blockRow += count) {
      int pageIndex = graph.getPageIndex(baseRank + blockRow);
      int pageRow = graph.getRow(baseRank + blockRow);
      count = Math.min(block.getRowCount() - blockRow, graph.getPageSize() - pageRow);
      if (hasTimes(block, blockRow, blockRow + count)) {
        PageSlot slot = slots.get(pageIndex);
        synchronized (slot) {
          Intervals intervals = slot.rowCount == 0 ? fillUntimedRows(pageIndex) : openPage(slot, 0);
          copyRows(block, blockRow, intervals, pageRow, count);
          packPage(slot, intervals, builder);
        }
      }
    }
  }

  private static boolean hasTimes(TransactionBlock block, int fromRow, int toRow) {
    for (int row = fromRow; row < toRow; row++) {
      if (block.getEarliestStarts()[row] != Timing.NO_START
          || block.getLatestEnds()[row] != Timing.NO_END) {
        return true;
      }
    }
    return false;
  }

  private Intervals fillUntimedRows(int pageIndex) {
    PageSlot slot = slots.get(pageIndex);
    slot.rowCount =
        (int)
            Math.min(
                graph.getPageSize(), transactionCount - (long) pageIndex * graph.getPageSize());
    Intervals intervals = reserveRows(slot, slot.rowCount);
    Arrays.fill(intervals.starts, Timing.NO_START);
    Arrays.fill(intervals.ends, TimePageBuilder.NOT_OK);
    return intervals;
  }

  /** Frees the memory of all pages. The timeline must not be used afterwards. */
  public void releasePages(TimePageBuilder builder) {
    slots.forEach(slot -> builder.releasePage(slot.page));
    slots.clear();
  }

  /** Makes all added blocks visible to queries. */
  public void publish(TimePageBuilder builder) {
    suffixMinEnds = new long[slots.size()];
    long minEnd = Timing.NO_END;
    long minReplacedEnd = Timing.NO_END;
    for (int index = slots.size() - 1; index >= 0; index--) {
      PageSlot slot = slots.get(index);
      if (slot.intervals != null) {
        packPage(slot, slot.intervals, builder);
      }
      minEnd = Math.min(minEnd, slot.page.minEnd());
      suffixMinEnds[index] = minEnd;
      slot.version += minReplacedEnd < slot.page.maxStart() ? 1 : 0;
      minReplacedEnd = Math.min(minReplacedEnd, slot.minReplacedEnd);
      slot.minReplacedEnd = Timing.NO_END;
    }
  }

  public TimePage getPage(int pageIndex) {
    return pageIndex < slots.size() ? slots.get(pageIndex).page : TimePage.EMPTY;
  }

  /**
   * Returns a number that increases when replaced times affect the real-time edges within a page,
   * or those into it from later pages.
   */
  public int getVersion(int pageIndex) {
    return pageIndex < slots.size() ? slots.get(pageIndex).version : 0;
  }

  /** Returns the number of leading pages that gain no more rows. */
  public int getFullPageCount() {
    return graph.getPageIndex(transactionCount);
  }

  /** Returns the least end of an ok transaction in the page at {@code pageIndex} or a later one. */
  public long getMinEndFrom(int pageIndex) {
    return pageIndex < suffixMinEnds.length ? suffixMinEnds[pageIndex] : Timing.NO_END;
  }

  /** Returns the least end of an ok transaction in the row group of {@code rank} or a later one. */
  public long getMinEndFromGroup(long rank) {
    int pageIndex = graph.getPageIndex(rank);
    return Math.min(
        getPage(pageIndex).getMinEndFrom(graph.getRow(rank) / TimePage.GROUP_SIZE),
        getMinEndFrom(pageIndex + 1));
  }

  /** Returns the earliest start of a vertex. An auxiliary vertex follows nothing. */
  public long getStart(long vertex) {
    return getValue(
        getPage(graph.getPageIndex(vertex)).starts(), graph.getRow(vertex), Timing.NO_START);
  }

  /** Returns the latest end of a transaction whose outcome is ok. */
  public long getEnd(long rank) {
    return getValue(getPage(graph.getPageIndex(rank)).ends(), graph.getRow(rank), Timing.NO_END);
  }

  /**
   * Copies the ends of {@code count} rows of one page from {@code rank} on, as far as it has any.
   */
  public void copyEnds(long rank, int count, long[] target) {
    PackedColumn ends = getPage(graph.getPageIndex(rank)).ends();
    int row = Math.min(graph.getRow(rank), ends.size());
    ends.copyRange(row, Math.min(row + count, ends.size()), target, 0);
  }

  /** Returns bits for the rows from {@code rank} to the end of its group, set for outcome ok. */
  public long getOkMask(long rank) {
    int row = graph.getRow(rank);
    return getValue(getPage(graph.getPageIndex(rank)).okMasks(), row / TimePage.GROUP_SIZE, 0)
        >>> (row % TimePage.GROUP_SIZE);
  }

  /**
   * Returns bits for the row group that starts at {@code firstRank}, set for the ok transactions
   * that start after the end of one with a higher rank.
   */
  public long selectInvertedRows(long firstRank) {
    int pageIndex = graph.getPageIndex(firstRank);
    int firstRow = graph.getRow(firstRank);
    TimePage page = getPage(pageIndex);
    long minEnd =
        Math.min(
            page.getMinEndFrom(firstRow / TimePage.GROUP_SIZE + 1), getMinEndFrom(pageIndex + 1));
    long invertedRows = 0;
    for (long rows = getOkMask(firstRank); rows != 0; ) {
      int offset = Long.SIZE - 1 - Long.numberOfLeadingZeros(rows);
      rows ^= 1L << offset;
      invertedRows |= (minEnd < page.starts().get(firstRow + offset) ? 1L : 0L) << offset;
      minEnd = Math.min(minEnd, page.ends().get(firstRow + offset));
    }
    return invertedRows;
  }

  /** Returns whether {@code rank} is an ok transaction with times, so that it has an end. */
  public boolean hasEnd(long rank) {
    return (getOkMask(rank) & 1) != 0;
  }

  /** Returns the ascending indexes of the pages that have rows. */
  int[] listTimedPages() {
    return IntStream.range(0, slots.size()).filter(page -> slots.get(page).rowCount > 0).toArray();
  }

  /** Returns false if the check needs no real-time order, so that no block is added. */
  public boolean isUsed() {
    return transactionCount > 0;
  }

  public long getTransactionCount() {
    return transactionCount;
  }

  private static long getValue(PackedColumn column, int index, long defaultValue) {
    return index < column.size() ? column.get(index) : defaultValue;
  }

  private void writeBlock(
      TransactionBlock block, long baseRank, TimePageBuilder builder, boolean replace) {
    boolean defersPacking = graph.getPageIndex(baseRank) >= slots.size() - MAX_UNPACKED_PAGE_COUNT;
    for (int blockRow = 0; blockRow < block.getRowCount(); ) {
      int pageRow = graph.getRow(baseRank + blockRow);
      int count = Math.min(block.getRowCount() - blockRow, graph.getPageSize() - pageRow);
      PageSlot slot = slots.get(graph.getPageIndex(baseRank + blockRow));
      synchronized (slot) {
        Intervals intervals = openPage(slot, pageRow + count);
        copyRows(block, blockRow, intervals, pageRow, count);
        slot.rowCount += replace ? 0 : count;
        slot.isReplaced |= replace;
        if (replace ? !defersPacking : slot.rowCount == graph.getPageSize()) {
          packPage(slot, intervals, builder);
        }
      }
      blockRow += count;
    }
  }

  /** Returns the unpacked rows of a page, with room for at least {@code rowCount}. */
  private Intervals openPage(PageSlot slot, int rowCount) {
    return slot.intervals == null && slot.rowCount == graph.getPageSize()
        ? unpackPage(slot)
        : reserveRows(slot, rowCount);
  }

  private Intervals unpackPage(PageSlot slot) {
    Intervals intervals = reserveRows(slot, slot.rowCount);
    slot.page.starts().copyValues(intervals.starts, 0);
    slot.page.ends().copyValues(intervals.ends, 0);
    for (int group = 0; group < slot.page.okMasks().size(); group++) {
      int firstRow = group * TimePage.GROUP_SIZE;
      long rowMask = -1L >>> -Math.min(TimePage.GROUP_SIZE, slot.rowCount - firstRow);
      for (long rows = ~slot.page.okMasks().get(group) & rowMask; rows != 0; rows &= rows - 1) {
        intervals.ends[firstRow + Long.numberOfTrailingZeros(rows)] = TimePageBuilder.NOT_OK;
      }
    }
    return intervals;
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
      if (block.getSweepKind(blockRow + index) == SweepKind.PINNED) {
        target.ends[pageRow + index] = TimePageBuilder.NOT_OK;
      }
    }
  }

  private void packPage(PageSlot slot, Intervals intervals, TimePageBuilder builder) {
    long oldMinEnd = slot.page.minEnd();
    builder.releasePage(slot.page);
    slot.page = builder.buildPage(intervals.starts, intervals.ends, slot.rowCount);
    if (slot.isReplaced) {
      slot.isReplaced = false;
      slot.version++;
      slot.minReplacedEnd = Math.min(slot.minReplacedEnd, Math.min(oldMinEnd, slot.page.minEnd()));
    }
    if (slot.rowCount == graph.getPageSize()) {
      slot.intervals = null;
      spareIntervals.add(intervals);
    }
  }
}
