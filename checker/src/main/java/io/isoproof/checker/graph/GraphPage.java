package io.isoproof.checker.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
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
  /** Queued edges live long enough to reach the old generation, so their arrays are reused. */
  private static final int CHUNK_LENGTH = 512;

  private final long baseVertex;
  private final Queue<long[]> spareChunks;
  private final LongAdder totalPendingCount;
  private final Map<Long, GraphPage> changedPages;
  private final AtomicInteger pendingCount = new AtomicInteger();

  /**
   * Set while a thread adds to {@link #lastChunk}. Others use {@link #overflow}, and do not wait.
   */
  private final AtomicBoolean adding = new AtomicBoolean();

  private final Queue<long[]> overflow = new ConcurrentLinkedQueue<>();

  /** The queued additions, with the first {@link #lastChunkSize} of {@link #lastChunk}. */
  private List<long[]> fullChunks = List.of();

  private long[] lastChunk = LongArrays.EMPTY_ARRAY;
  private int lastChunkSize;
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
      Queue<long[]> spareChunks,
      LongAdder totalPendingCount,
      Map<Long, GraphPage> changedPages) {
    this.changedPages = changedPages;
    this.totalPendingCount = totalPendingCount;
    this.baseVertex = baseVertex;
    this.spareChunks = spareChunks;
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
    for (int offset = 0, length; offset < count; offset += length) {
      if (lastChunkSize == lastChunk.length) {
        extendChunks(count - offset);
      }
      length = Math.min(count - offset, lastChunk.length - lastChunkSize);
      System.arraycopy(edges, offset, lastChunk, lastChunkSize, length);
      lastChunkSize += length;
    }
  }

  /** The first chunk starts small, because many pages get only a few late edges. */
  private void extendChunks(int edgeCount) {
    if (lastChunk.length < CHUNK_LENGTH) {
      lastChunk =
          Arrays.copyOf(lastChunk, Math.min(CHUNK_LENGTH, 2 * lastChunk.length + edgeCount));
      return;
    }
    fullChunks = fullChunks.isEmpty() ? new ArrayList<>() : fullChunks;
    fullChunks.add(lastChunk);
    lastChunk = Objects.requireNonNullElseGet(spareChunks.poll(), () -> new long[CHUNK_LENGTH]);
    lastChunkSize = 0;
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

  /** Returns the queued changes, which the caller must apply. It overwrites {@code additions}. */
  synchronized Changes drainChanges(LongArrayList additions) {
    additions.clear();
    additions.ensureCapacity(getPendingCount());
    fullChunks.forEach(chunk -> additions.addElements(additions.size(), chunk));
    additions.addElements(additions.size(), lastChunk, 0, lastChunkSize);
    spareChunks.addAll(fullChunks);
    fullChunks = List.of();
    lastChunk = LongArrays.EMPTY_ARRAY;
    lastChunkSize = 0;
    Changes changes =
        new Changes(additions, Objects.requireNonNullElseGet(removals, LongArrayList::new));
    for (long[] edges = overflow.poll(); edges != null; edges = overflow.poll()) {
      changes.additions().addElements(changes.additions().size(), edges);
    }
    int count = changes.additions().size() + changes.removals().size();
    addPendingCount(-count);
    removals = null;
    drainedCount += count;
    return changes;
  }

  /** Returns the number of edges that the next build loads besides the queued ones. */
  long countStoredEdges() {
    return adjacency.edges().size()
        + (deferredChanges == null ? 0 : deferredChanges.countChanges());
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
