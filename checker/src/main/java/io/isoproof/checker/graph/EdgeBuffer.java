package io.isoproof.checker.graph;

import java.util.Arrays;

/** Collects new edges by target page, to take a page's lock rarely. One thread owns an instance. */
public final class EdgeBuffer {
  private static final int SLOT_COUNT = 256;
  private static final int SLOT_CAPACITY = 128;
  private static final int FLUSHES_PER_LIMIT = 256;

  private final DependencyGraph graph;
  private final Runnable queueLimiter;
  private int flushCount;
  private final long[][] slots = new long[SLOT_COUNT][];
  private final int[] sizes = new int[SLOT_COUNT];
  private final int[] pageIndexes = new int[SLOT_COUNT];

  public EdgeBuffer(DependencyGraph graph) {
    this(graph, () -> {});
  }

  /** Creates a buffer that runs {@code queueLimiter} regularly while it queues edges. */
  public EdgeBuffer(DependencyGraph graph, Runnable queueLimiter) {
    this.queueLimiter = queueLimiter;
    this.graph = graph;
    Arrays.fill(pageIndexes, -1);
  }

  /** Adds an edge of an {@link EdgeKind}, unless {@code source} equals {@code target}. */
  public void addEdge(long source, long target, int kind) {
    if (source == target) {
      return;
    }
    int pageIndex = graph.getPageIndex(target);
    int slot = pageIndex & (SLOT_COUNT - 1);
    if (pageIndexes[slot] != pageIndex || sizes[slot] == SLOT_CAPACITY) {
      assignSlot(slot, pageIndex);
    }
    slots[slot][sizes[slot]++] = PendingEdge.pack(graph.getRow(target), source, kind);
  }

  /** Removes one copy of an edge that this buffer added, or that another one has flushed. */
  public void removeEdge(long source, long target, int kind) {
    if (source != target) {
      flushSlot(graph.getPageIndex(target) & (SLOT_COUNT - 1));
      graph.removeEdge(source, target, kind);
    }
  }

  /** Queues all buffered edges in their pages. */
  public void flush() {
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      flushSlot(slot);
    }
  }

  private void assignSlot(int slot, int pageIndex) {
    if (slots[slot] == null) {
      slots[slot] = new long[SLOT_CAPACITY];
    }
    flushSlot(slot);
    pageIndexes[slot] = pageIndex;
    if (++flushCount % FLUSHES_PER_LIMIT == 0) {
      queueLimiter.run();
    }
  }

  private void flushSlot(int slot) {
    if (sizes[slot] > 0) {
      graph.getPage(pageIndexes[slot]).queueAdditions(slots[slot], sizes[slot]);
      sizes[slot] = 0;
    }
  }
}
