package io.isoproof.checker.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The edges into a fixed range of vertices. Any thread may queue changes; one {@link PageBuilder}
 * at a time applies them.
 *
 * <p>A page of the final sweep has millions of edges from ok transactions in earlier pages. They
 * are in distant parts, which a rebuild does not copy and a search from this page on does not read.
 */
public final class GraphPage {
  private final long baseVertex;
  private final Queue<LongArrayList> spareLists;
  private final LongAdder totalPendingCount;
  private final Map<Long, GraphPage> changedPages;
  private final AtomicInteger pendingCount = new AtomicInteger();

  /**
   * Set while a thread adds to {@link #additions}. Others use {@link #overflow}, and do not wait.
   */
  private final AtomicBoolean adding = new AtomicBoolean();

  private final Queue<long[]> overflow = new ConcurrentLinkedQueue<>();
  private @Nullable LongArrayList additions;
  private @Nullable LongArrayList removals;
  private Adjacency adjacency = Adjacency.EMPTY;
  private volatile List<Adjacency> parts = List.of(adjacency);
  private int version;
  private long drainedCount;

  /** The page's current builder holds this. */
  final Lock buildLock = new ReentrantLock();

  /** Guarded by {@link #buildLock}. */
  @Nullable DeferredChanges deferredChanges;

  GraphPage(
      long baseVertex,
      Queue<LongArrayList> spareLists,
      LongAdder totalPendingCount,
      Map<Long, GraphPage> changedPages) {
    this.changedPages = changedPages;
    this.totalPendingCount = totalPendingCount;
    this.baseVertex = baseVertex;
    this.spareLists = spareLists;
  }

  public long getBaseVertex() {
    return baseVertex;
  }

  /** Returns all edges except those in the distant parts. */
  public Adjacency getAdjacency() {
    return adjacency;
  }

  /** Returns {@link #getAdjacency}, followed by the distant parts. */
  public List<Adjacency> getParts() {
    return parts;
  }

  /** Returns a number that increases whenever the adjacency changes. */
  public int getVersion() {
    return version;
  }

  public int getPendingCount() {
    return pendingCount.get();
  }

  /** Between phases, returns the number of changes that were ever queued. */
  public long getChangeCount() {
    return drainedCount + getPendingCount();
  }

  void queueAdditions(long[] edges, int count) {
    addPendingCount(count);
    if (adding.compareAndSet(false, true)) {
      appendAdditions(edges, count);
      adding.set(false);
    } else {
      overflow.add(Arrays.copyOf(edges, count));
    }
  }

  private void addPendingCount(int count) {
    if (pendingCount.getAndAdd(count) == 0) {
      changedPages.put(baseVertex, this);
    }
    totalPendingCount.add(count);
  }

  private synchronized void appendAdditions(long[] edges, int count) {
    if (additions == null) {
      // Spare lists have room for a whole page, which the few late edges would waste.
      LongArrayList spare = drainedCount > 0 ? null : spareLists.poll();
      additions = spare == null ? new LongArrayList() : spare;
    }
    additions.addElements(additions.size(), edges, 0, count);
  }

  synchronized void queueRemoval(long edge) {
    if (removals == null) {
      removals = new LongArrayList();
    }
    removals.add(edge);
    addPendingCount(1);
  }

  /** The {@link PendingEdge}s to add and to remove. */
  record Changes(LongArrayList additions, LongArrayList removals) {}

  /** Returns the queued changes, which the caller must apply. */
  synchronized Changes drainChanges() {
    Changes changes =
        new Changes(
            Objects.requireNonNullElseGet(additions, LongArrayList::new),
            Objects.requireNonNullElseGet(removals, LongArrayList::new));
    for (long[] edges = overflow.poll(); edges != null; edges = overflow.poll()) {
      changes.additions().addElements(changes.additions().size(), edges);
    }
    int count = changes.additions().size() + changes.removals().size();
    addPendingCount(-count);
    additions = null;
    removals = null;
    drainedCount += count;
    return changes;
  }

  /** Returns the number of edges that the next build loads besides the queued ones. */
  long countStoredEdges() {
    return adjacency.edges().size()
        + (deferredChanges == null ? 0 : deferredChanges.countChanges());
  }

  /** Passes a drained list on to a later page, if it was sized for a whole page and no larger. */
  void recycleList(LongArrayList list) {
    if (list.elements().length <= PageBuilder.MAX_RETAINED_EDGES
        && list.size() >= list.elements().length / 2) {
      list.clear();
      spareLists.add(list);
    }
  }

  synchronized void addDistantPart(Adjacency part) {
    parts = Stream.concat(parts.stream(), Stream.of(part)).toList();
    version++;
  }

  /** Replaces the first {@code count} parts. Others may have been added during a build. */
  synchronized void replaceParts(int count, List<Adjacency> newParts) {
    parts = Stream.concat(newParts.stream(), parts.stream().skip(count)).toList();
    adjacency = parts.getFirst();
    version++;
  }
}
